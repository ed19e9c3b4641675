"""The README's known issues of refused or delayed writes. Each test states the right behavior."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from support.cluster import Cluster
from support.sql import make_series
from support.waiting import wait_until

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


def test_status_waits_for_a_restarted_voter_that_executes_a_long_job(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    master = wait_until(lambda: Cluster.find_master(deployment.nodes), "a master is elected")
    follower = next(node for node in deployment.nodes if node is not master)
    master.query("CREATE TABLE totals (amount INTEGER); CREATE PROCEDURE rebuild() AS $$ "
                 f"INSERT INTO totals SELECT max(i) FROM ({make_series(25_000_000)}) $$")
    master.query("SELECT enqueue('rebuild')")
    wait_until(lambda: master.get_metric("quorate_announcements_total"), "the job is announced", 20)
    deployment.stop_node(follower)
    deployment.start_node(follower)
    wait_until(lambda: master.query("SELECT * FROM totals"), "the job has committed", 20)
    job_index = master.get_status()["applied_index"]
    deployment.run_command("status", "--wait-seconds", 15)
    assert follower.get_status()["applied_index"] >= job_index


def test_retry_compares_the_arguments_of_an_undone_write_by_value(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER PRIMARY KEY)")
    for placeholder in ("%b", "%t"):
        write = f"INSERT INTO {unique_name} VALUES ({placeholder})"
        with connection.transaction():
            connection.execute(f"{write} WITH (request_id = '{unique_name}')", [1])
            with pytest.raises(errors.UniqueViolation), connection.transaction():
                connection.execute(write, [1])


def test_restored_role_applies_to_a_view_that_writes(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "200")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE items (id SERIAL); CREATE USER clerk PASSWORD 'old'; "
                 "CREATE VIEW next_key AS SELECT nextval('items_id_seq')")
    with master.connect() as admin, follower.connect(user="clerk", password="old") as client:
        client.execute("SET quorate.read_consistency = 'session'")
        for key in (1, 2, 3):
            follower.query("ALTER USER clerk ROLE read_only")
            follower.query("SELECT 1")
            admin.execute("ALTER USER clerk ROLE read_write")
            assert client.execute("SELECT * FROM next_key").fetchone() == (key,)
