"""scripts/fetch_sqlite.sh with SQLITE_ARCHIVE, on a minimal stand-in for SQLite's source tree."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[1] / "scripts/fetch_sqlite.sh"
VERSION = re.search(r"(?m)^version=(.*)", SCRIPT.read_text())[1]
SOURCE_ID = re.search(r"(?m)^source_id='(.*)'", SCRIPT.read_text())[1]


def write_archive(directory, version=VERSION, archive_format="gztar", grammar_name="parse.y",
                  source_id=SOURCE_ID):
    tree = directory / "sqlite"
    (tree / "src").mkdir(parents=True)
    (tree / "src" / grammar_name).touch()
    (tree / "VERSION").write_text(f"{version}\n")
    (tree / "header").write_text(f'#define SQLITE_SOURCE_ID "{source_id}"\n')
    (tree / "Makefile").write_text("sqlite3.c:\n\tcp header sqlite3.h\n\tcp options sqlite3.c\n")
    (tree / "configure").write_text('#!/bin/sh\necho "$@" >options\n')
    (tree / "configure").chmod(0o700)
    return shutil.make_archive(directory / "source archive", archive_format, directory, "sqlite")


def run_script(directory, archive):
    """Any use of apt-get fails."""
    (directory / "apt-get").symlink_to("/bin/false")
    environment = {**os.environ, "SQLITE_ARCHIVE": archive, "PATH": f"{directory}:{os.environ['PATH']}"}
    return subprocess.run([SCRIPT, "output"], cwd=directory, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("archive_format", ["gztar", "zip"])
def test_local_archive_needs_no_network(tmp_path, archive_format):
    result = run_script(tmp_path, Path(write_archive(tmp_path, archive_format=archive_format)).name)
    assert result.returncode == 0, result.stderr
    assert SOURCE_ID in (tmp_path / "output/sqlite3.h").read_text()
    assert "--enable-update-limit" in (tmp_path / "output/sqlite3.c").read_text()


def test_version_that_debian_lacks_comes_from_upstream(tmp_path):
    archive = write_archive(tmp_path, archive_format="zip")
    (tmp_path / "curl").write_text(
        f'#!/bin/sh\nwhile [ "$1" != --output ]; do shift; done\ncp "{archive}" "$2"\n')
    (tmp_path / "curl").chmod(0o700)
    result = run_script(tmp_path, "")
    assert result.returncode == 0 and (tmp_path / "output/sqlite3.c").exists(), result.stderr


@pytest.mark.parametrize("make_archive, expected_message", [
    (lambda directory: write_archive(directory, "3.53.3"), "has SQLite 3.53.3"),
    (lambda directory: write_archive(directory, "3.100.0"), "has SQLite 3.100.0"),
    (lambda directory: write_archive(directory, source_id="alt1"), "does not have the source ID"),
    (lambda directory: write_archive(directory, grammar_name="other"), "not SQLite's source tree"),
    (lambda directory: __file__, "cannot unpack"),
    (lambda directory: "missing.tar.gz", "missing.tar.gz: No such file"),
])
def test_unsuitable_archive_is_refused(tmp_path, make_archive, expected_message):
    result = run_script(tmp_path, make_archive(tmp_path))
    assert result.returncode == 1 and expected_message in result.stderr
    assert not (tmp_path / "output").exists()
