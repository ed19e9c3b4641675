"""The memory of an upgrade does not depend on the size of the indexes that it rebuilds."""

from support.processes import get_peak_memory_bytes, has_sanitizer
from support.upgrade_database import PREVIOUS_BINARY
from support.waiting import TIMEOUT_SCALE, wait_until

KEY_BYTES = 50_000
ROW_COUNT = 7_000


def test_rebuilt_index_is_not_held_in_memory(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(PREVIOUS_BINARY)
    key = f"printf('%0{KEY_BYTES}d', id)"
    with node.connect() as connection:
        connection.execute(f"CREATE TABLE receipts (id INTEGER); CREATE INDEX by_key ON receipts ({key})")
        for start in range(0, ROW_COUNT, 200):
            values = ", ".join(f"({number})" for number in range(start, start + 200))
            connection.execute(f"INSERT INTO receipts VALUES {values}")
    deployment.stop_node(node)

    process_id = deployment.start_node(node).pid
    wait_until(node.is_healthy, "the upgraded node serves", timeout_s=240 * TIMEOUT_SCALE)
    assert has_sanitizer(process_id) or get_peak_memory_bytes(process_id) < KEY_BYTES * ROW_COUNT
    with node.connect() as connection:
        query = f"SELECT count(*) FROM receipts INDEXED BY by_key WHERE {key} > ''"
        assert connection.execute(query).fetchall() == [(ROW_COUNT,)]
