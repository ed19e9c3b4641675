"""No result depends on the host's libm, ICU or RE2."""

import os
import subprocess

import pytest

from support.cluster import BINARY

UNARY_FUNCTIONS = "exp log log2 log10 sin cos tan asin acos atan sinh cosh tanh asinh acosh atanh".split()
BINARY_FUNCTIONS = ["pow", "atan2"]
# An untyped column reaches SQLite's own functions.
SCHEMA = """CREATE TABLE inputs (typed FLOAT, untyped, exact NUMERIC); CREATE TABLE outputs (value TEXT);
            INSERT INTO inputs VALUES (0.375, 0.375, 0.00001)"""
CALLS = [call for x in ("typed", "untyped", "exact") for call in (
    *(f"{name}({x} + {int(name == 'acosh')})" for name in UNARY_FUNCTIONS), f"ln({x})",
    *(f"{name}({x}, 0.3)" for name in BINARY_FUNCTIONS))]


@pytest.fixture
def defective_libm(tmp_path, monkeypatch):
    """A library for LD_PRELOAD whose elementary functions all return 0.25."""
    source = "".join(f"double {name}() {{ return 0.25; }}" for name in UNARY_FUNCTIONS + BINARY_FUNCTIONS)
    library = tmp_path / "defective_libm.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-w", "-o", library, "-x", "c", "-"], check=True, text=True,
                   input=source)
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    return library


def test_log_replays_with_another_libm(deploy, defective_libm, monkeypatch):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query(SCHEMA)
    for call in CALLS:
        node.query(f"INSERT INTO outputs SELECT ({call})::text FROM inputs")
    expected_rows = node.query("SELECT value FROM outputs ORDER BY rowid")
    deployment.kill_node(node)
    monkeypatch.setenv("LD_PRELOAD", str(defective_libm))
    deployment.start_nodes()
    assert node.query("SELECT value FROM outputs ORDER BY rowid") == expected_rows
    assert [node.query(f"SELECT ({call})::text FROM inputs")[0] for call in CALLS] == expected_rows


def test_program_loads_neither_icu_nor_re2():
    libraries = subprocess.run([BINARY], env={**os.environ, "LD_TRACE_LOADED_OBJECTS": "1"}, check=True,
                               capture_output=True, text=True).stdout
    assert "libc.so" in libraries
    assert "libicu" not in libraries and "libre2" not in libraries
