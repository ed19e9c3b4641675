"""Runs all checks on a history."""

import itertools
from collections import Counter
from typing import Callable, Iterator

from history import effect_checks, lock_checks, order_checks
from history.analysis import Analysis
from history.model import History

_MAX_REPORTED_COUNT = 3
_MAX_MESSAGE_LENGTH = 4000

CHECKS: list[Callable[[Analysis], Iterator[str]]] = [
    effect_checks.check_durability,
    effect_checks.check_atomicity,
    effect_checks.check_at_most_once,
    effect_checks.check_request_id_reuse,
    effect_checks.check_repeated_results,
    effect_checks.check_failed_commands,
    effect_checks.check_error_codes,
    effect_checks.check_committed_results,
    effect_checks.check_jobs,
    effect_checks.check_equal_replicas,
    effect_checks.check_one_master_per_term,
    order_checks.check_serializability,
    order_checks.check_real_time_order,
    order_checks.check_linearizable_reads,
    order_checks.check_read_your_writes,
    order_checks.check_connection_order,
    lock_checks.check_lock_exclusion,
    lock_checks.check_lock_handover,
    lock_checks.check_lock_errors,
]


def find_violations(history: History) -> dict[str, list[str]]:
    """Returns the first few violations of each check that fails, by the check's name."""
    analysis = Analysis(history)
    return {check.__name__: messages for check in CHECKS
            if (messages := list(itertools.islice(check(analysis), _MAX_REPORTED_COUNT)))}


def format_violations(violations: dict[str, list[str]]) -> str:
    return "\n".join(f"{name}: {message[:_MAX_MESSAGE_LENGTH]}"
                     for name, messages in violations.items() for message in messages)


def format_summary(history: History) -> str:
    sqlstates = Counter(attempt.sqlstate for command in history.commands for attempt in command.attempts)
    term_count = len({sample.term for sample in history.statuses if sample.master})
    counts = ", ".join(f"{sqlstate}: {count}" for sqlstate, count in sqlstates.most_common())
    lock_sqlstates = Counter(section.sqlstate for section in history.lock_sections)
    return (f"{len(history.commands)} commands in {term_count} terms; attempts by SQLSTATE: {counts}; "
            f"lock sections by SQLSTATE: {dict(lock_sqlstates)}")
