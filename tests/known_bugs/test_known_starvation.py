"""The README's known issues of waits. Each test states the right behavior, and usually fails."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest


@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue")
def test_far_block_commits_beside_single_increments(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "100")
    master = cluster.wait_for_master_in("a")
    master.query("CREATE TABLE counter AS SELECT 0 AS value")
    is_stopping = threading.Event()

    def try_increment(connection):
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            with connection.transaction():
                value = connection.execute("SELECT value FROM counter").fetchone()[0]
                connection.execute("UPDATE counter SET value = %s", [value + 1])
            return True
        return False

    def increment_until_stopped():
        with master.connect() as connection:
            while not is_stopping.is_set():
                connection.execute("UPDATE counter SET value = value + 1")

    with ThreadPoolExecutor() as pool, cluster.get_node("c1").connect() as far_client:
        pool.submit(increment_until_stopped)
        try:
            assert any(try_increment(far_client) for _ in range(10))
        finally:
            is_stopping.set()


@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue")
def test_lock_timeout_ends_the_wait_for_a_large_copy(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("CREATE TABLE lines (line TEXT)")
    with node.connect(autocommit=False) as loader:
        with loader.cursor().copy("COPY lines FROM STDIN") as copy:
            copy.write(("x" * 1023 + "\n") * 10_000)
        with node.connect(options="-c lock_timeout=100 -c statement_timeout=2000") as writer:
            with pytest.raises(psycopg.errors.LockNotAvailable):
                writer.execute("INSERT INTO lines VALUES ('')")


@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue")
def test_block_writes_a_table_after_it_has_undone_a_large_copy(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("CREATE TABLE lines (line TEXT)")
    with node.connect(autocommit=False) as loader:
        loader.execute("SAVEPOINT before_load")
        with loader.cursor().copy("COPY lines FROM STDIN") as copy:
            copy.write(("x" * 1023 + "\n") * 10_000)
        loader.execute("ROLLBACK TO before_load; INSERT INTO lines VALUES ('')")
    assert node.query("SELECT count(*) FROM lines") == [(1,)]
