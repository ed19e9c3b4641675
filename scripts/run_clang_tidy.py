#!/usr/bin/python3
"""Runs clang-tidy on the files of a build directory, except those that have passed with the same inputs."""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "quorate/clang-tidy"
CLANG_TIDY = ["clang-tidy-19", "--quiet", "--extra-arg=-Wno-unknown-warning-option"]


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def list_dependencies(database_file: Path, job_count: int) -> dict[str, list[str]]:
    """Returns the files that each source file includes. It omits a source file that does not preprocess."""
    command = ["clang-scan-deps-19", f"--compilation-database={database_file}", "--format=experimental-full"]
    output = subprocess.run([*command, "-j", str(job_count)], stdout=subprocess.PIPE, text=True).stdout
    scans = [unit["commands"][0] for unit in json.loads(output)["translation-units"]]
    return {scan["input-file"]: scan["file-deps"] for scan in scans}


def make_cache_key(command: str, dependencies: list[str], tool_version: str) -> str:
    """The key is the same in every checkout. It covers comments, which can suppress a finding."""
    hashes = [(path, hash_file(path)) for path in [*dependencies, str(ROOT_DIRECTORY / ".clang-tidy")]]
    inputs = repr((CLANG_TIDY, tool_version, command, hashes)).replace(str(ROOT_DIRECTORY), "")
    return hashlib.sha256(inputs.encode()).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    database_file = options.build_directory / "compile_commands.json"
    dependencies = list_dependencies(database_file, options.jobs)
    tool_version = subprocess.check_output([CLANG_TIDY[0], "--version"], text=True)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def check_file(entry: dict[str, str]) -> bool:
        path = entry["file"]
        cache_key = make_cache_key(entry["command"], dependencies.get(path, []), tool_version)
        marker_file = CACHE_DIRECTORY / cache_key
        if path in dependencies and marker_file.exists():
            return True
        command = [*CLANG_TIDY, "-p", options.build_directory, path]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode == 0:
            marker_file.touch()
        else:
            print(result.stdout + result.stderr, flush=True)
        return result.returncode == 0

    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(check_file, json.loads(database_file.read_text())))
    print(f"clang-tidy: {results.count(False)} of {len(results)} files have findings")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
