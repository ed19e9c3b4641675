// Runs the SQL of argv[1] on an empty database. Exits with 0 if it returns rows, and each is 1.

#include <stdio.h>
#include <string.h>

#include "sqlite3.h"

static int check_row(void* row_count, int column_count, char** values, char** names) {
  ++*(int*)row_count;
  return values[0] == NULL || strcmp(values[0], "1") != 0;
}

int main(int argc, char** argv) {
  sqlite3* database = NULL;
  int row_count = 0;
  sqlite3_open(":memory:", &database);
  const int result = sqlite3_exec(database, argv[1], check_row, &row_count, NULL);
  if (result != SQLITE_OK && result != SQLITE_ABORT) fprintf(stderr, "%s\n", sqlite3_errmsg(database));
  return result != SQLITE_OK || row_count == 0;
}
