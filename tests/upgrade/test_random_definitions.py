"""Seeded definitions give the same answers before and after an upgrade, an import and an export."""

import contextlib
import json
import os
import sqlite3
from pathlib import Path

import psycopg
import pytest

from support.deployment import run_quorate
from support.random_definitions import (DIALECT_GRAMMAR, PORTABLE_GRAMMAR, Case, make_cases, make_executor,
                                        record_answers)
from support.upgrade_database import extract_fixture

SEEDS = range(int(os.environ.get("QUORATE_DEFINITION_SEED_COUNT", 2)))
CASE_COUNT = 150


@contextlib.contextmanager
def open_executor(source):
    """source is a node, or the path of a SQLite file."""
    if isinstance(source, Path):
        with contextlib.closing(sqlite3.connect(source, isolation_level=None)) as connection:
            connection.execute("PRAGMA synchronous = OFF")
            yield make_executor(connection, sqlite3.Error)
    else:
        with source.connect() as connection:
            yield make_executor(connection, psycopg.Error)


def check_answers(source, cases, *answer_lists):
    """Each case with an answer in the first list must give its answer of one of the lists."""
    with open_executor(source) as execute:
        compared = [(case, case.get_answer(execute), expected)
                    for case, *expected in zip(cases, *answer_lists) if expected[0] is not None]
    assert len(compared) > len(cases) / 3
    differences = [f"{case.definitions}: {answer}, expected one of {expected}"
                   for case, answer, expected in compared if answer is None or answer not in expected]
    assert not differences, "\n".join(differences)


def record_current_answers(deploy, cases):
    deployment = deploy()
    deployment.start_nodes()
    with open_executor(deployment.nodes[0]) as execute:
        return deployment, record_answers(execute, cases)


def check_upgrade(deploy, deployment, cases, earlier_answers):
    """An answer may change only to that of a new schema, as CHANGELOG.md lists."""
    deployment.start_nodes()
    check_answers(deployment.nodes[0], cases, earlier_answers, record_current_answers(deploy, cases)[1])
    deployment.run_command("verify")


@pytest.mark.parametrize("version", [2, 3])
def test_upgrade_of_a_fixture(deploy, version):
    deployment = deploy()
    extract_fixture(f"random_node_{version}", deployment.config_file.parent)
    recorded = json.loads(deployment.config_file.with_name("answers.json").read_text())
    check_upgrade(deploy, deployment, [Case(**case) for case in recorded["cases"]], recorded["answers"])


@pytest.mark.parametrize("seed", SEEDS)
def test_upgrade_from_an_earlier_binary(deploy, seed):
    binary = os.environ.get("QUORATE_EARLIER_BINARY") or pytest.skip("QUORATE_EARLIER_BINARY is not set")
    cases = make_cases(seed + 1, DIALECT_GRAMMAR, CASE_COUNT)
    deployment = deploy()
    deployment.start_nodes(Path(binary))
    with open_executor(deployment.nodes[0]) as execute:
        earlier_answers = record_answers(execute, cases)
    deployment.stop_node(deployment.nodes[0])
    check_upgrade(deploy, deployment, cases, earlier_answers)


@pytest.mark.parametrize("seed", SEEDS)
def test_import(deploy, tmp_path, seed):
    cases = make_cases(seed, PORTABLE_GRAMMAR, CASE_COUNT)
    with open_executor(tmp_path / "app.sqlite") as execute:
        expected_answers = record_answers(execute, cases)
    run_quorate("import", "--input", tmp_path / "app.sqlite", "--output", tmp_path / "backup")
    check_answers(deploy().start_from_backup(tmp_path / "backup"), cases, expected_answers)


@pytest.mark.parametrize("seed", SEEDS)
def test_export_and_its_import(deploy, tmp_path, seed):
    cases = make_cases(seed, DIALECT_GRAMMAR, CASE_COUNT)
    deployment, expected_answers = record_current_answers(deploy, cases)
    output = deployment.run_command("export", "--output", tmp_path / "export.sqlite")
    run_quorate("import", "--input", tmp_path / "export.sqlite", "--output", tmp_path / "backup")
    for number, case in enumerate(cases):
        if f'trigger "case_{number}_trigger" is left out' in output:
            case.probes = case.probes[-1:]  # The rows that it wrote remain.
    check_answers(tmp_path / "export.sqlite", cases, expected_answers)
    check_answers(deploy().start_from_backup(tmp_path / "backup"), cases, expected_answers)
