// Runs the SQL of argv[1] on an empty database. Exits with 0 if it returns rows, and each is 1.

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

// The SQL function run_sql(text) returns the last column of each row of `text`, and then any error message.
static void run_sql(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3* database = sqlite3_context_db_handle(context);
  sqlite3_str* output = sqlite3_str_new(database);
  const char* text = (const char*)sqlite3_value_text(arguments[0]);
  if (sqlite3_exec(database, text, append_last_column, output, NULL) != SQLITE_OK)
    sqlite3_str_appendall(output, sqlite3_errmsg(database));
  sqlite3_result_text(context, sqlite3_str_finish(output), -1, sqlite3_free);
}

// The SQL function count_call() returns the number of its calls so far.
static void count_call(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  static int call_count = 0;
  sqlite3_result_int(context, ++call_count);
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

int main(int argc, char** argv) {
  sqlite3* database = NULL;
  int row_count = 0;
  sqlite3_open(":memory:", &database);
  sqlite3_create_function(database, "run_sql", 1, SQLITE_UTF8, NULL, run_sql, NULL, NULL);
  sqlite3_create_function(database, "count_progress", 1, SQLITE_UTF8, NULL, count_progress, NULL, NULL);
  const int volatile_flag = 0x30000000;  // From volatile-calls.patch and volatile-offset.patch.
  sqlite3_create_function(database, "count_call", 0, SQLITE_UTF8 | volatile_flag, NULL, count_call, NULL, NULL);
  const int result = sqlite3_exec(database, argv[1], check_row, &row_count, NULL);
  if (result != SQLITE_OK && result != SQLITE_ABORT) fprintf(stderr, "%s\n", sqlite3_errmsg(database));
  return result != SQLITE_OK || row_count == 0;
}
