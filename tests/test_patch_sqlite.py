"""scripts/patch_sqlite.sh, on a minimal stand-in for SQLite that gives one answer to every query."""

import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
# It stands in for patches/sqlite/run_check.c, which every build runs against the real library.
RUN_CHECK = """extern char* answer;
int main(void) { return answer[0] != '1'; }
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
    (tmp_path / "sqlite3.h").touch()
    (tmp_path / "sqlite3.c").write_text(source)
    (tmp_path / "answer.patch").write_text(PATCH)
    (tmp_path / "run_check.c").write_text(RUN_CHECK)
    output = tmp_path / "output.c"
    result = subprocess.run([ROOT / "scripts/patch_sqlite.sh", tmp_path, tmp_path, output],
                            capture_output=True, text=True)
    if expected_output:
        assert result.returncode == 0 and output.read_text() == expected_output
    else:
        assert result.returncode == 1 and "defect of answer.patch" in result.stderr and not output.exists()
