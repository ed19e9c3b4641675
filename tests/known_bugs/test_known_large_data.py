"""The known issue of data far larger than memory. The test states the goal, and usually fails."""

import contextlib
import random
import time

import pytest

from support.sql import make_series, receive_outcomes, send_commands

ROW_COUNT = 300_000  # One page each, so 4.5 times the memory limit.
BATCH_ROW_COUNT = 2000
CONNECTION_COUNT = 16
PIPELINE_DEPTH = 100


def measure_update_rate(node, row_count):
    """Returns the commits a second of updates to random rows among the first `row_count`."""
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(node.connect()) for _ in range(CONNECTION_COUNT)]
        commit_count, start_time = 0, time.monotonic()
        while time.monotonic() < start_time + 2:
            for connection in connections:
                send_commands(connection, [f"CALL add_one({random.randint(1, row_count)})"
                                           for _ in range(PIPELINE_DEPTH)])
            for connection in connections:
                outcomes = receive_outcomes(connection, PIPELINE_DEPTH)
                commit_count += sum(outcome.sqlstate is None for outcome in outcomes)
        return commit_count / (time.monotonic() - start_time)


@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue")
def test_write_rate_holds_with_data_far_larger_than_memory(start_cluster):
    node = start_cluster("--layout", "1", "--memory-limit", "256MiB").wait_for_master()
    node.query("""CREATE TABLE items (id INTEGER PRIMARY KEY, total INTEGER, contents BLOB);
                  CREATE PROCEDURE add_one(item_id INTEGER) AS $$
                    UPDATE items SET total = total + 1 WHERE id = :item_id $$""")
    for _ in range(ROW_COUNT // BATCH_ROW_COUNT):
        node.query("INSERT INTO items (total, contents)"
                   f" SELECT 0, zeroblob(3000) FROM ({make_series(BATCH_ROW_COUNT)})")
    cached_rate = measure_update_rate(node, BATCH_ROW_COUNT)
    assert measure_update_rate(node, ROW_COUNT) >= 0.9 * cached_rate > 0
