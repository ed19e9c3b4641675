"""Each check passes on a correct history, and fails on one with a planted violation."""

import copy

import pytest

from history.checker import CHECKS, find_violations
from history.model import (CONFLICT, FAILING_JOB_DIVISOR, NO_REPLY, REFUSED, REQUEST_ID_USED, SUCCESS, Action,
                           Attempt, Command, History, LockSection, Observation, Replica, StatusSample, Step,
                           load_history)


class HistoryBuilder:
    """Builds a history on two keys. `lists` is the final state, and results show its prefixes."""

    def __init__(self, *lists):
        self.replica = Replica(list(lists), [sum(elements) for elements in lists], [0, 0], [], [])
        self.history = History(replicas={"a1": self.replica, "b1": self.replica})

    def add_command(self, steps, lengths, interval=(0, 100), client_id=None, sqlstate=SUCCESS, **flags):
        """Commands share a connection if they have the same client_id."""
        command_id = len(self.history.commands) + 1
        command = Command(command_id, client_id or -command_id, steps, **flags)
        self.history.commands.append(command)
        self.add_attempt(command, lengths, interval, sqlstate, command.client_id)
        return command

    def add_attempt(self, command, lengths, interval, sqlstate=SUCCESS, connection_id=0):
        observations = [Observation(step.key, length, sum(self.replica.lists[step.key][:length]))
                        for step, length in zip(command.steps, lengths)]
        command.attempts.append(Attempt("a1", connection_id, *interval, sqlstate, "", observations))


def make_append(key, element, action=Action.APPEND):
    return Step(action, key, element)


def make_read(key):
    return Step(Action.READ, key)


def build_correct_history():
    builder = HistoryBuilder([1, 2, 3], [4, FAILING_JOB_DIVISOR, 8])
    first = builder.add_command([make_append(0, 1)], [], (0, 1), sqlstate=NO_REPLY, has_request_id=True)
    builder.add_attempt(first, [1], (2, 3))
    builder.add_attempt(first, [1], (50, 51))
    builder.add_command([make_append(0, 20, Action.APPEND_IF_EVEN)], [1], (4, 5), sqlstate=REFUSED)
    # The write's outcome is unknown, so it may commit after the connection's next read.
    builder.add_command([make_append(0, 2)], [], (6, 7), client_id=1, sqlstate="40003")
    builder.add_command([make_read(0)], [1], (8, 9), client_id=1)
    block = builder.add_command([make_read(1), make_append(0, 3, Action.APPEND_WITH_UNIQUE_JOB)], [],
                                (10, 11), sqlstate=NO_REPLY, is_interactive=True, has_request_id=True)
    builder.add_attempt(block, [], (12, 13), REQUEST_ID_USED)
    builder.add_command([make_append(1, 21)], [], sqlstate=CONFLICT, is_interactive=True)
    builder.add_command([make_read(1)], [], sqlstate=CONFLICT).attempts[0].message = "snapshot too old"
    builder.add_command([make_append(1, 22)], [], sqlstate=NO_REPLY)
    for length, element in enumerate(builder.replica.lists[1], start=1):
        builder.add_command([make_append(1, element, Action.APPEND_WITH_JOB)], [length], (20 + length, 30), 2)
    # Another client's session read may be stale.
    builder.add_command([make_read(0), make_read(1)], [0, 0], (40, 41), is_session_read=True)
    builder.replica.summary_lengths = [3, 0]
    builder.replica.job_elements = [8, 4]
    builder.replica.failed_job_elements = [FAILING_JOB_DIVISOR]
    builder.history.statuses = [StatusSample("a1", "master", 1, "a1"),
                                StatusSample("b1", "follower", 1, "a1"),
                                StatusSample("b1", "master", 2, "b1")]
    builder.history.lock_sections = [
        LockSection("a1", 0, False, 1, 2, value=0, increments=True),
        LockSection("a1", 0, False, 3, value=1, sqlstate=CONFLICT, message="its locks were lost"),
        LockSection("a1", 0, True, 4, 9, value=1), LockSection("b1", 0, True, 5, 6, value=1),
        LockSection("b1", 1, False, 5, 6)]
    return builder


PLANTED_VIOLATIONS = []


def expect_failure_of(check_name):
    """Registers a function that returns the builder of a history that violates the check."""
    return lambda build: PLANTED_VIOLATIONS.append(pytest.param(check_name, build, id=build.__name__))


def extend_correct_history(*arguments, **options):
    builder = build_correct_history()
    builder.add_command(*arguments, **options)
    return builder


@expect_failure_of("check_durability")
def lose_acknowledged_write():
    return extend_correct_history([make_append(0, 30)], [4])


@expect_failure_of("check_durability")
def lose_block_whose_request_id_is_used():
    return extend_correct_history([make_append(0, 30)], [], sqlstate=REQUEST_ID_USED, is_interactive=True)


@expect_failure_of("check_atomicity")
def commit_half_of_a_command():
    builder = HistoryBuilder([1], [])
    builder.add_command([make_append(0, 1), make_append(1, 2)], [], sqlstate=NO_REPLY)
    return builder


@expect_failure_of("check_atomicity")
def lose_counter_update():
    builder = build_correct_history()
    builder.replica.totals[0] -= 1
    return builder


@expect_failure_of("check_at_most_once")
def append_twice():
    builder = HistoryBuilder([1, 1], [])
    builder.add_command([make_append(0, 1)], [2])
    return builder


@expect_failure_of("check_request_id_reuse")
def commit_two_commands_with_one_request_id():
    builder = HistoryBuilder([1], [2])
    builder.add_command([make_append(0, 1)], [1], rival_id=2)
    builder.add_command([make_append(1, 2)], [1], rival_id=1)
    return builder


@expect_failure_of("check_request_id_reuse")
def report_unused_request_id_as_used():
    builder = HistoryBuilder([], [])
    builder.add_command([make_append(0, 1)], [], sqlstate=REQUEST_ID_USED, rival_id=2)
    builder.add_command([make_append(1, 2)], [], sqlstate=NO_REPLY, rival_id=1)
    return builder


@expect_failure_of("check_repeated_results")
def answer_retry_with_another_result():
    builder = build_correct_history()
    builder.add_attempt(builder.history.commands[0], [2], (60, 61))
    return builder


@expect_failure_of("check_failed_commands")
def commit_busy_command():
    builder = HistoryBuilder([1], [])
    builder.add_command([make_append(0, 1)], [], sqlstate="53000")
    return builder


@expect_failure_of("check_failed_commands")
def commit_delayed_duplicate_of_refused_command():
    builder = HistoryBuilder([1], [])
    command = builder.add_command([make_append(0, 1)], [], sqlstate=NO_REPLY, has_request_id=True)
    builder.add_attempt(command, [0], (1, 2), REFUSED)
    return builder


@expect_failure_of("check_failed_commands")
def invent_element():
    return HistoryBuilder([1], [])


@expect_failure_of("check_error_codes")
def report_conflict_for_single_statement():
    return extend_correct_history([make_append(0, 30)], [], sqlstate=CONFLICT)


@expect_failure_of("check_error_codes")
def report_conflict_for_read():
    return extend_correct_history([make_read(0)], [], sqlstate=CONFLICT, is_interactive=True)


@expect_failure_of("check_error_codes")
def cancel_snapshot_of_single_statement_write():
    builder = extend_correct_history([make_append(0, 30)], [], sqlstate=CONFLICT)
    builder.history.commands[-1].attempts[0].message = "snapshot too old"
    return builder


@expect_failure_of("check_committed_results")
def read_uncommitted_element():
    return extend_correct_history([make_read(0)], [4])


@expect_failure_of("check_committed_results")
def return_wrong_position():
    builder = HistoryBuilder([1], [])
    builder.add_command([make_append(0, 1)], [0])
    return builder


def replace_job_elements(elements):
    builder = build_correct_history()
    builder.replica.job_elements = elements
    return builder


@expect_failure_of("check_jobs")
def lose_job():
    return replace_job_elements([8])


@expect_failure_of("check_jobs")
def run_job_twice():
    return replace_job_elements([8, 4, 4])


@expect_failure_of("check_jobs")
def run_job_of_failed_command():
    return replace_job_elements([8, 4, 22])


@expect_failure_of("check_jobs")
def join_unique_job_that_has_started():
    builder = build_correct_history()
    builder.replica.summary_lengths = [2, 0]
    return builder


@expect_failure_of("check_equal_replicas")
def reorder_jobs_on_one_node():
    builder = build_correct_history()
    builder.history.replicas["b1"] = copy.deepcopy(builder.replica)
    builder.history.replicas["b1"].job_elements.reverse()
    return builder


@expect_failure_of("check_one_master_per_term")
def elect_two_masters():
    builder = build_correct_history()
    builder.history.statuses.append(StatusSample("c1", "master", 2, "c1"))
    return builder


@expect_failure_of("check_serializability")
def commit_write_skew():
    builder = HistoryBuilder([1], [2])
    builder.add_command([make_read(1), make_append(0, 1)], [0, 1], is_interactive=True)
    builder.add_command([make_read(0), make_append(1, 2)], [0, 1], is_interactive=True)
    return builder


@expect_failure_of("check_serializability")
def show_two_orders_to_readers():
    builder = HistoryBuilder([1], [2])
    builder.add_command([make_append(0, 1)], [1])
    builder.add_command([make_append(1, 2)], [1])
    for lengths in ([1, 0], [0, 1]):
        builder.add_command([make_read(0), make_read(1)], lengths, is_session_read=True)
    return builder


@expect_failure_of("check_real_time_order")
def order_later_write_first():
    builder = HistoryBuilder([2, 1], [])
    builder.add_command([make_append(0, 1)], [2], (0, 1))
    builder.add_command([make_append(0, 2)], [1], (2, 3))
    return builder


@expect_failure_of("check_linearizable_reads")
def miss_acknowledged_write():
    return extend_correct_history([make_read(1)], [2], (31, 32))


@expect_failure_of("check_linearizable_reads")
def miss_write_that_another_read_saw():
    builder = HistoryBuilder([1], [])
    builder.add_command([make_append(0, 1)], [], sqlstate=NO_REPLY)
    builder.add_command([make_read(0)], [1], (1, 2))
    builder.add_command([make_read(0)], [0], (3, 4))
    return builder


@expect_failure_of("check_read_your_writes")
def miss_own_write():
    return extend_correct_history([make_read(1)], [2], (31, 32), client_id=2, is_session_read=True)


@expect_failure_of("check_connection_order")
def reorder_pipeline():
    builder = HistoryBuilder([2, 1], [])
    builder.add_command([make_append(0, 1)], [], (0, 10), client_id=1, sqlstate="40003")
    builder.add_command([make_append(0, 2)], [1], (1, 11), client_id=1)
    return builder


def add_lock_section(*fields, **named_fields):
    builder = build_correct_history()
    builder.history.lock_sections.append(LockSection("c1", 0, *fields, **named_fields))
    return builder


@expect_failure_of("check_lock_exclusion")
def overlap_a_shared_lock():
    return add_lock_section(False, 7, 8, value=1)


@expect_failure_of("check_lock_handover")
def miss_the_write_of_a_holder():
    return add_lock_section(False, 10, 11, value=0)


@expect_failure_of("check_lock_errors")
def conflict_under_a_lock():
    return add_lock_section(False, 10, sqlstate=CONFLICT, message="could not serialize access")


def test_correct_history_passes():
    assert find_violations(build_correct_history().history) == {}


@pytest.mark.parametrize("check_name, build", PLANTED_VIOLATIONS)
def test_planted_violation_fails_its_check(check_name, build):
    assert check_name in find_violations(build().history)


def test_every_check_has_a_planted_violation():
    assert {case.values[0] for case in PLANTED_VIOLATIONS} == {check.__name__ for check in CHECKS}


def test_history_survives_a_file(tmp_path):
    history = build_correct_history().history
    history.save(tmp_path / "history.json")
    assert load_history(tmp_path / "history.json") == history
