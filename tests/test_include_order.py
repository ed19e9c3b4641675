"""Includes run one way: in the order of the directories in the top CMakeLists.txt."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
DIRECTORIES = re.search(r"foreach\(directory ([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())[1].split()
# These directories use less than the order allows, so that they can be tested alone.
ALLOWED_DEPENDENCIES = {
    "src/dialect": {"src/base"},
    "src/consensus": {"src/base"},
    "src/transport": {"src/base"},
}


def find_directory(path):
    return max((directory for directory in DIRECTORIES if path.is_relative_to(ROOT / directory)), key=len)


def list_includes():
    """Yields each source file with each of the project's headers that it includes."""
    for top_directory in ("src", "tools", "tests"):
        for source in sorted((ROOT / top_directory).rglob("*")):
            if source.suffix in (".h", ".cc"):
                for name in re.findall(r'^#include "(.*)"', source.read_text(), re.MULTILINE):
                    yield source, ROOT / name if (ROOT / name).exists() else ROOT / "src" / name


def is_allowed(source, header):
    directory, included_directory = find_directory(source), find_directory(header)
    if included_directory == "src/testing" and re.search(r"(^|_)(test|fuzzer|benchmark)", source.stem):
        return True
    earlier_directories = DIRECTORIES[:DIRECTORIES.index(directory)]
    return included_directory in {directory, *ALLOWED_DEPENDENCIES.get(directory, earlier_directories)}


def test_each_directory_includes_only_earlier_ones():
    includes = list(list_includes())
    assert includes
    assert [f"{source} includes {header}" for source, header in includes
            if not is_allowed(source, header)] == []
