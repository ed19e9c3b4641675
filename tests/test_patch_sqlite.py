"""scripts/patch_sqlite.sh, on a minimal stand-in for SQLite that gives one answer to every query."""

import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
HEADER = """typedef void sqlite3, sqlite3_context, sqlite3_value, sqlite3_str;
enum { SQLITE_OK, SQLITE_ABORT };
#define sqlite3_open(name, database)
#define sqlite3_create_function(...)
#define sqlite3_context_db_handle(context) 0
#define sqlite3_str_new(database) 0
#define sqlite3_str_appendf(...)
#define sqlite3_str_appendall(...)
#define sqlite3_value_text(value) ""
#define sqlite3_result_text(...)
#define sqlite3_result_int(...)
#define sqlite3_errmsg(database) ""
#define sqlite3_exec(database, sql, callback, context, error) callback(context, 1, &answer, 0)
extern char* answer;
"""
PATCH = """Check: SELECT 1;

--- a/sqlite3.c
+++ b/sqlite3.c
@@ -1 +1 @@
-char* answer = "0";
+char* answer = "1";
"""


@pytest.mark.parametrize("source, expected_output", [
    ('char* answer = "0";\n', 'char* answer = "1";\n'),
    ('char *answer="1";\n', 'char *answer="1";\n'),
    ('char *answer="0";\n', None),
], ids=["patch applies", "corrected upstream", "defect moved"])
def test_output_is_written_only_without_the_defect(tmp_path, source, expected_output):
    (tmp_path / "sqlite3.h").write_text(HEADER)
    (tmp_path / "sqlite3.c").write_text(source)
    (tmp_path / "answer.patch").write_text(PATCH)
    shutil.copy(ROOT / "patches/sqlite/run_check.c", tmp_path)
    output = tmp_path / "output.c"
    result = subprocess.run([ROOT / "scripts/patch_sqlite.sh", tmp_path, tmp_path, output],
                            capture_output=True, text=True)
    if expected_output:
        assert result.returncode == 0 and output.read_text() == expected_output
    else:
        assert result.returncode == 1 and "defect of answer.patch" in result.stderr and not output.exists()
