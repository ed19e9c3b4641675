"""Runs the differential tester with a fixed seed, and checks that it detects injected faults."""

import contextlib
import re

import pytest

from differential.cases import SUBJECTS, make_case
from differential.oracle import Oracle, Outcome, connect_oracle
from differential.runner import load_schema, run_cases, start_oracle
from differential.session import Codec, Session
from support.cluster import BINARY
from support.postgres import create_database

SEED = 1
CASE_COUNT = 500  # Of each subject.


@pytest.fixture(scope="module")
def oracle(postgres_database):
    with start_oracle(postgres_database, BINARY) as started_oracle:
        yield started_oracle


@pytest.mark.parametrize("subject", SUBJECTS)
def test_no_answer_differs_silently(oracle, subject):
    cases = [make_case(SEED, index, [subject]) for index in range(CASE_COUNT)]
    report = run_cases(filter(oracle.can_judge, cases), oracle)
    assert report.count_failures() == 0, report.format_groups()
    # Refusing everything would also avoid silent differences. Most generated JSON operations are unsupported.
    min_agreement_count = len(cases) / (10 if subject == "json" else 5)
    assert report.outcome_counts[Outcome.AGREE] > min_agreement_count, report.format_counts()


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
