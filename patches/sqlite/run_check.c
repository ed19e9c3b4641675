// Runs the SQL of argv[1] on an empty database. Exits with 0 if it returns rows, and each is 1.

#include <math.h>
#include <stdio.h>
#include <string.h>

#include "sqlite3.h"

static int check_row(void* row_count, int column_count, char** values, char** names) {
  ++*(int*)row_count;
  return values[0] == NULL || strcmp(values[0], "1") != 0;
}

static int append_last_column(void* output, int column_count, char** values, char** names) {
  sqlite3_str_appendf(output, "%s;", values[column_count - 1]);
  return 0;
}

static int append_all_columns(void* output, int column_count, char** values, char** names) {
  for (int count = 1; count <= column_count; ++count) append_last_column(output, count, values, names);
  return 0;
}

// The SQL function run_sql(text) returns the last column of each row of `text`, and then any error message.
// run_sql(text, 'all') returns all columns.
static void run_sql(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3* database = sqlite3_context_db_handle(context);
  sqlite3_str* output = sqlite3_str_new(database);
  const char* text = (const char*)sqlite3_value_text(arguments[0]);
  if (sqlite3_exec(database, text, argument_count > 1 ? append_all_columns : append_last_column, output, NULL) != SQLITE_OK)
    sqlite3_str_appendall(output, sqlite3_errmsg(database));
  sqlite3_result_text(context, sqlite3_str_finish(output), -1, sqlite3_free);
}

// The SQL function count_call() returns the number of its calls so far.
static void count_call(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  static int call_count = 0;
  sqlite3_result_int(context, ++call_count);
}

// The SQL function serialize_database() returns the bytes of all pages.
static void serialize_database(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3_int64 size = 0;
  unsigned char* bytes = sqlite3_serialize(sqlite3_context_db_handle(context), "main", &size, 0);
  sqlite3_result_blob64(context, bytes, size, sqlite3_free);
}

static void has_sign_bit(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3_result_int(context, signbit(sqlite3_value_double(arguments[0])) != 0);
}

static int add_progress(void* call_count) {
  ++*(int*)call_count;
  return 0;
}

// The SQL function count_progress(text) runs `text`, and returns the progress handler's calls within its steps.
static void count_progress(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3* database = sqlite3_context_db_handle(context);
  int call_count = 0;
  sqlite3_progress_handler(database, 1000000, add_progress, &call_count);
  sqlite3_exec(database, (const char*)sqlite3_value_text(arguments[0]), NULL, NULL, NULL);
  sqlite3_progress_handler(database, 0, NULL, NULL);
  sqlite3_result_int(context, call_count);
}

// The cast of foreign-key-cast.patch to a key of type ROUNDED, and its bounds.
static void round_key(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3_result_int(context, sqlite3_value_int(arguments[0]) + (argument_count > 1 ? sqlite3_value_int(arguments[1]) : 0));
}

static const char* find_key_cast(const char* child_type, const char* parent_type) {
  return strcmp(parent_type, "ROUNDED") == 0 ? "round_key" : NULL;
}

static const char* find_optional_cast(const char* child_type, const char* parent_type) {
  return strcmp(child_type, "ROUNDED") == 0 ? "round_key" : NULL;
}

int main(int argc, char** argv) {
  sqlite3* database = NULL;
  int row_count = 0;
  sqlite3_open(":memory:", &database);
  sqlite3_create_function(database, "run_sql", -1, SQLITE_UTF8, NULL, run_sql, NULL, NULL);
  sqlite3_create_function(database, "count_progress", 1, SQLITE_UTF8, NULL, count_progress, NULL, NULL);
  sqlite3_create_function(database, "serialize_database", 0, SQLITE_UTF8, NULL, serialize_database, NULL, NULL);
  sqlite3_create_function(database, "round_key", -1, SQLITE_UTF8, NULL, round_key, NULL, NULL);
  sqlite3_set_clientdata(database, "find_key_cast", find_key_cast, NULL);
  sqlite3_set_clientdata(database, "find_optional_cast", find_optional_cast, NULL);
  const int volatile_flag = 0x30000000;  // From volatile-calls.patch and volatile-offset.patch.
  sqlite3_create_function(database, "has_sign_bit", 1, SQLITE_UTF8, NULL, has_sign_bit, NULL, NULL);
  sqlite3_create_function(database, "count_call", 0, SQLITE_UTF8 | volatile_flag, NULL, count_call, NULL, NULL);
  const int result = sqlite3_exec(database, argv[1], check_row, &row_count, NULL);
  if (result != SQLITE_OK && result != SQLITE_ABORT) fprintf(stderr, "%s\n", sqlite3_errmsg(database));
  return result != SQLITE_OK || row_count == 0;
}
