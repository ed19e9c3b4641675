"""The README's known issues of sequences. Each test states the right behavior, and fails."""

from concurrent.futures import ThreadPoolExecutor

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
