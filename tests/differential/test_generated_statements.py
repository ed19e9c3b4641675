"""Runs the differential tester with a fixed seed, and checks that it detects injected faults."""

import contextlib
import os
import re
from dataclasses import replace
from pathlib import Path

import pytest

from differential.cases import SCRIPT_SUBJECTS, SUBJECTS, make_case
from differential.comparison import compare_rows
from differential.oracle import Oracle, Outcome, connect_oracle
from differential.report import FAILURES
from differential.runner import load_schema, run_cases, start_oracle
from differential.session import Codec, Session
from differential.syntax import Case, parse_statement
from support.cluster import BINARY
from support.postgres import create_database

FLOAT4_OID = 700
SEED = 1
CASE_COUNT = 500  # Of each subject.
SCRIPT_CASE_COUNT = 120  # Of each subject whose cases have many statements.


@pytest.fixture(scope="module")
def oracle(postgres_database):
    with start_oracle(postgres_database, BINARY) as started_oracle:
        yield started_oracle


def parse_script(script, **options):
    statements = (replace(parse_statement(text), is_cached=True) for text in script.split("; "))
    return Case(tuple(statements), is_write=True, stops_at_error=False, **options)


@pytest.mark.parametrize("subject", SUBJECTS)
def test_no_answer_differs_silently(oracle, subject):
    case_count = SCRIPT_CASE_COUNT if subject in SCRIPT_SUBJECTS else CASE_COUNT
    cases = [make_case(SEED, index, [subject]) for index in range(case_count)]
    report = run_cases(filter(oracle.can_judge, cases), oracle)
    assert report.count_failures() == 0, report.format_groups()
    # Refusing everything would also avoid silent differences. Most generated JSON operations are unsupported.
    agreement_count = report.outcome_counts[Outcome.AGREE]
    if subject in ("views", "triggers", "references"):  # Most of these have a statement that must fail.
        agreement_count += report.outcome_counts[Outcome.BOTH_REFUSE]
    assert agreement_count > len(cases) / (10 if subject == "json" else 5), report.format_counts()


def test_cascade_overflows_only_in_a_referring_row(oracle):
    script = ("CREATE TABLE a (b BIGINT UNIQUE); "
              "CREATE TABLE c (b SMALLINT REFERENCES a (b) ON UPDATE CASCADE); "
              "INSERT INTO a VALUES (1); INSERT INTO c VALUES ({}); UPDATE a SET b = 100000")
    generated_case = make_case(SEED, 0, ["references"])
    for value, expected_outcome in (("NULL", Outcome.AGREE), ("1", Outcome.BOTH_REFUSE)):
        case = replace(generated_case, statements=parse_script(script.format(value)).statements)
        assert oracle.judge_case(case).outcome == expected_outcome


def test_prepared_char_parameter_is_stripped_for_a_text_column(oracle):
    insert = r"INSERT INTO a VALUES ($1) \bind 'x '"
    script = (f"CREATE TABLE a (b CHAR(8)); {insert}; DROP TABLE a; "
              f"CREATE TABLE a (b TEXT); {insert}; SELECT * FROM a")
    assert oracle.judge_case(parse_script(script)).outcome == Outcome.AGREE


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
@pytest.mark.parametrize("subject",
                         ["plans", "names", "views", "triggers", "calls", "references", "prepared"])
def test_finds_the_bugs_of_release_2843095(postgres_database, subject, monkeypatch):
    # That release has 64 bits in INTEGER and REAL, which would differ in nearly every case.
    monkeypatch.setattr("differential.oracle.compare_answers", lambda expected, actual, sql, is_ordered: (
        None if FLOAT4_OID in expected.column_types else compare_rows(expected, actual, sql, is_ordered)))
    cases = (make_case(SEED, index, [subject]) for index in range(2 * CASE_COUNT))
    with start_oracle(postgres_database, Path(os.environ["QUORATE_PREVIOUS_BINARY"])) as oracle:
        verdicts = (oracle.judge_case(case) for case in cases if not re.search(r"\bf\b|REAL", str(case)))
        causes = ("value", "row count", "command tag", "23503 FOREIGN KEY constraint failed")
        assert any(verdict.cause in causes for verdict in verdicts)


class FaultySession(Session):
    """PostgreSQL, made to give wrong answers by a substitution in each statement."""

    def __init__(self, connection_string, codec, pattern, replacement):
        super().__init__(connection_string, codec)
        self.pattern, self.replacement = pattern, replacement

    def run_statement(self, text, *arguments):
        return super().run_statement(re.sub(self.pattern, self.replacement, text), *arguments)


@pytest.fixture(scope="module")
def connect_faulty_oracle(postgres_database):
    """A function that takes FaultySession's substitution, and returns an oracle that tests that session."""
    reference, faulty = create_database(postgres_database), create_database(postgres_database)
    with contextlib.ExitStack() as stack:
        oracle = stack.enter_context(connect_oracle(reference, faulty))
        load_schema(oracle)
        codec = stack.enter_context(contextlib.closing(Codec(reference)))
        yield lambda *substitution: Oracle(oracle.postgres, stack.enter_context(
            contextlib.closing(FaultySession(faulty, codec, *substitution))))


@pytest.mark.parametrize("subject, pattern, replacement, cause", [
    ("text", r" LIKE ", " ILIKE ", "value"),
    ("numbers", r"round\((\w)\)", r"round(\1::float8)", "result type"),
    ("numbers", r"^SELECT (.* \* \d+\.\d+)$", r'SELECT trim_scale(\1) "?column?"', "text form"),
    ("numbers", r"sqrt\(", "sqrt(1.000000000001 * ", "value"),
    ("numbers", r" ([/%]) (\w+)\b(?![.(])", r" \1 nullif(\2, 0)", "only PostgreSQL refuses, 22012"),
    ("numbers", r" << ", " >> ", "value"),
    ("datetime", r"\btz\b", "(tz AT TIME ZONE 'UTC')::timestamptz", "value"),
    ("filters", r"ORDER BY 1$", "ORDER BY 1 NULLS FIRST", "row order"),
    ("filters", r"AS c0", "AS other", "column name"),
    ("joins", r"FULL JOIN", "LEFT JOIN", "row count"),
    ("sets", r"UNION ALL", "UNION", "row count"),
    ("windows", r" EXCLUDE TIES", "", "value"),
    ("writes", r"^(DELETE FROM \w+ WHERE)(?!.*RETURNING)", r"\1 id > 1 AND", "command tag"),
    ("writes", r"^(UPDATE keyed SET)(?!.*RETURNING)", r"\1 tm = NULL,", "value"),
])
def test_injected_fault_is_detected(connect_faulty_oracle, subject, pattern, replacement, cause):
    oracle = connect_faulty_oracle(pattern, replacement)
    verdicts = (oracle.judge_case(make_case(SEED, index, [subject])) for index in range(10 * CASE_COUNT))
    assert any((verdict.outcome, verdict.cause) == (Outcome.SILENT_DIFFERENCE, cause) for verdict in verdicts)


@pytest.mark.parametrize("case, pattern, replacement", [
    (parse_script("SELECT 1 / 3.0"), "3.0", "3.0 + 1e-19"),
    (parse_script("SELECT 0.1::float8 + 0.2"), r"0.1::float8 \+ 0.2", '0.3::float8 "?column?"'),
    (parse_script("SELECT 1 / 0; SELECT 2"), "2", "3"),
    # The first statement fails, but has an effect.
    (parse_script("DELETE FROM received WHERE 1 / 0 = 1; SELECT id FROM received",
                  undo_script="DELETE FROM received"),
     "^DELETE", "BEGIN; INSERT INTO received (id) VALUES (1); COMMIT; DELETE"),
    (parse_script("SELECT 1 / 0"), "SELECT 1 / 0", "DO $$BEGIN RAISE internal_error; END$$"),
], ids=["division", "double", "second statement", "failed write", "internal error"])
def test_excuse_covers_only_its_reason(connect_faulty_oracle, case, pattern, replacement):
    assert connect_faulty_oracle(pattern, replacement).judge_case(case).outcome in FAILURES


def test_failures_are_shrunk_and_grouped(connect_faulty_oracle):
    oracle = connect_faulty_oracle(r"upper\(", "lower(")
    cases = [make_case(SEED, index, ["text"]) for index in range(2 * CASE_COUNT)]
    report = run_cases([case for case in cases if "upper(" in str(case)], oracle)
    shapes = {group.shape for group in report.examples if group.outcome == Outcome.SILENT_DIFFERENCE}
    assert "SELECT upper(_)" in shapes
    assert len(shapes) < report.count_failures() / 3


def test_answers_do_not_depend_on_the_plan(postgres_database):
    with connect_oracle(create_database(postgres_database), create_database(postgres_database)) as oracle:
        load_schema(oracle)
        oracle.quorate.run_script("SET enable_hashjoin = off; SET enable_hashagg = off; "
                                  "SET enable_seqscan = off; CLUSTER keyed USING keyed_1")
        report = run_cases((make_case(SEED, index, SUBJECTS) for index in range(CASE_COUNT)), oracle)
    assert set(report.outcome_counts) == {Outcome.AGREE, Outcome.BOTH_REFUSE}, report.format_groups(Outcome)
