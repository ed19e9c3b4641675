"""Starts the servers, and runs a range of cases on them."""

import contextlib
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Iterable, Iterator

from differential.oracle import Oracle, Outcome, Verdict, connect_oracle
from differential.report import FAILURES, Group, Report
from differential.schema import list_schema_statements
from differential.shrinker import get_shape, shrink_case
from differential.syntax import Case
from support.deployment import Deployment
from support.postgres import create_database

_MAX_SHRUNK_CASE_COUNT = 25  # For each cause. Later silent differences are only counted.


def load_schema(oracle: Oracle) -> None:
    for session in (oracle.postgres, oracle.quorate):
        for statement in list_schema_statements(session.is_postgres):
            session.run_script(statement)


@contextlib.contextmanager
def start_oracle(postgres_connection_string: str, binary: Path) -> Iterator[Oracle]:
    """Loads the schema into a new PostgreSQL database and into a new cluster of one node."""
    with contextlib.ExitStack() as stack:
        deployment = stack.enter_context(Deployment(Path(stack.enter_context(tempfile.TemporaryDirectory()))))
        deployment.start_nodes(binary)
        oracle = stack.enter_context(connect_oracle(create_database(postgres_connection_string),
                                                    deployment.nodes[0].connection_string))
        load_schema(oracle)
        try:
            yield oracle
        except ConnectionError as error:
            error.add_note(deployment.nodes[0].read_log()[-2000:])
            raise


def run_cases(cases: Iterable[Case], oracle: Oracle, baseline: Oracle | None = None) -> Report:
    """A case that only Quorate refuses is a regression if baseline gives PostgreSQL's answer."""
    def judge_case(case: Case) -> Verdict:
        try:
            verdict = oracle.judge_case(case)
        except (ConnectionError, RuntimeError) as error:
            error.add_note(f"while running: {case}")
            raise
        if (baseline and verdict.outcome == Outcome.QUORATE_REFUSES
                and baseline.judge_case(case).outcome == Outcome.AGREE):
            return Verdict(Outcome.REGRESSION, verdict.cause)
        return verdict

    report = Report()
    cause_counts: Counter[tuple[Outcome, str]] = Counter()
    for case in cases:
        verdict, shape = judge_case(case), ""
        outcome = verdict.outcome
        report.outcome_counts[outcome] += 1
        report.statement_count += len(case.statements)
        cause_counts[outcome, verdict.cause] += 1
        if outcome in FAILURES and cause_counts[outcome, verdict.cause] <= _MAX_SHRUNK_CASE_COUNT:
            prefix = replace(case, statements=case.statements[:verdict.statement_index + 1])
            shrunk_case = shrink_case(prefix, lambda candidate: judge_case(candidate).can_explain(verdict))
            # A failure that depends on earlier statements, as through a cached plan, may not repeat.
            if (shrunk_verdict := judge_case(shrunk_case)).outcome == outcome:
                case, verdict = shrunk_case, shrunk_verdict
            if outcome == Outcome.SILENT_DIFFERENCE:
                shape = verdict.group_key or get_shape(case.statements[verdict.statement_index].tree)
        elif outcome in (Outcome.AGREE, Outcome.SILENT_DIFFERENCE):
            continue
        report.add_example(Group(outcome, verdict.cause, shape),
                           f"{case}  -- {verdict.detail}" if verdict.detail else str(case))
    return report
