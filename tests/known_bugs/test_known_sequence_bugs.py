"""The README's known issues of sequences. Each test states the right behavior, and fails."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


def test_concurrent_inserts_do_not_exhaust_a_small_sequence(cluster, connection, unique_name):
    def copy_rows(_):
        with cluster.nodes[0].connect() as client:
            for _ in range(3):
                with client.cursor().copy(f"COPY {unique_name} (name) FROM STDIN") as copy:
                    copy.write("a\n" * 1000)

    connection.execute(f"CREATE TABLE {unique_name} (id SMALLSERIAL PRIMARY KEY, name TEXT)")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(copy_rows, range(8)))
    assert connection.execute(f"SELECT count(*) FROM {unique_name}").fetchone() == (24_000,)


def test_batch_and_block_that_update_one_row_get_keys_in_commit_order(cluster, connection, unique_name):
    ledger = f"{unique_name}_ledger"
    connection.execute(f"CREATE TABLE {unique_name} AS SELECT 0 AS balance")
    connection.execute(f"CREATE TABLE {ledger} (id BIGSERIAL PRIMARY KEY, balance INT)")
    deposit = (f"UPDATE {unique_name} SET balance = balance + 1; "
               f"INSERT INTO {ledger} (balance) SELECT balance FROM {unique_name}")
    with ThreadPoolExecutor() as executor, connection.transaction():
        connection.execute(deposit)
        wait([executor.submit(cluster.nodes[0].query, deposit)], timeout=0.5)
    assert connection.execute(f"SELECT balance FROM {ledger} ORDER BY id").fetchall() == [(1,), (2,)]
