"""Known issues of sessions and request IDs. Each test states the right behavior, and fails."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_retry_is_described_with_the_types_of_a_replaced_column(connection, unique_name):
    request = f"INSERT INTO {unique_name} VALUES (1, $1) WITH (request_id = '{unique_name}')".encode()
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER, is_paid BOOLEAN)")
    connection.pgconn.exec_params(request, [b"true"])
    connection.execute(f"ALTER TABLE {unique_name} DROP is_paid; ALTER TABLE {unique_name} ADD state TEXT")
    connection.pgconn.prepare(b"retry", request)
    assert connection.pgconn.describe_prepared(b"retry").param_type(0) == psycopg.postgres.types["bool"].oid


# The gauge is sampled. If it still shows the login's read, the link may heal before the query arrives.
@pytest.mark.xfail(reason="known issue", strict=False)
def test_lagging_node_searches_the_new_schema_of_its_user(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", needs_emulation=True)
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE notes AS SELECT 'public' AS schema_name")
    with follower.connect() as connection, ThreadPoolExecutor(1) as pool:
        cluster.control("isolate c1")
        master.query("CREATE SCHEMA admin; CREATE TABLE admin.notes AS SELECT 'admin' AS schema_name")
        cursor = pool.submit(connection.execute, "TABLE notes")
        wait_until(lambda: cursor.done() or follower.get_metric("quorate_waiting_reads"), "the query waits")
        cluster.control("heal")
        assert cursor.result().fetchall() == [("admin",)]
