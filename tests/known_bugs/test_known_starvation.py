"""The README's known issues of waits. Each test states the right behavior, and usually fails."""

import psycopg
import pytest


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
