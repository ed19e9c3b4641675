"""scripts/patch_sqlite.sh, on a minimal stand-in for SQLite that gives one answer to every query."""

import re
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


def run_script(directory, source, patch=PATCH):
    (directory / "sqlite3.h").touch()
    (directory / "sqlite3.c").write_text(source)
    (directory / "answer.patch").write_text(patch)
    (directory / "run_check.c").write_text(RUN_CHECK)
    return subprocess.run([ROOT / "scripts/patch_sqlite.sh", directory, directory, directory / "output.c"],
                          capture_output=True, text=True)


def test_digest_depends_on_the_patches(tmp_path):
    digest_lines = set()
    for answer in ('"1"', '"12"'):
        assert run_script(tmp_path, 'char* answer = "0";\n', PATCH.replace('"1"', answer)).returncode == 0
        patched_line, digest_line = (tmp_path / "output.c").read_text().splitlines()
        assert patched_line == f"char* answer = {answer};" and "quorate_sqlite_digest" in digest_line
        digest_lines.add(digest_line)
    assert len(digest_lines) == 2


@pytest.mark.parametrize("source, patch, expected_message", [
    ('char *answer="1";\n', PATCH, "answer.patch does not apply"),
    ('char* answer = "0";\n', PATCH.replace('"1"', '"2"'), "still has the defect of answer.patch")])
def test_build_stops_unless_each_patch_applies_and_works(tmp_path, source, patch, expected_message):
    result = run_script(tmp_path, source, patch)
    assert result.returncode == 1 and expected_message in result.stderr
    assert not (tmp_path / "output.c").exists()


def test_each_hunk_matches_one_position(tmp_path):
    """An earlier patch moves the lines, and `patch` would then apply a hunk to the nearest match."""
    source_file = tmp_path / "sqlite3.c"
    source_file.write_bytes((ROOT / "build/sqlite/sqlite3.c").read_bytes())
    for patch_file in sorted((ROOT / "patches/sqlite").glob("*.patch")):
        source = source_file.read_text()
        for hunk in re.split(r"^@@ .*\n", patch_file.read_text(), flags=re.MULTILINE)[1:]:
            old_text = "".join(line[1:] + "\n" for line in hunk.splitlines() if not line.startswith("+"))
            assert source.count("\n" + old_text) == 1, f"{patch_file.name} needs more context at {old_text}"
        subprocess.run(["patch", "--quiet", "--fuzz=0", source_file, patch_file], check=True)
