"""A connection acts only as the user whose password it gave, with that user's current role."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.protocol import SYNC, Client, make_execution, open_session_socket
from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until


def replace_user(connection, name, password="new"):
    connection.execute(f"DROP USER {name}; CREATE USER {name} PASSWORD '{password}' ROLE admin")
    connection.execute("SELECT 1")  # Waits until the node has applied the change.


@pytest.fixture
def log_in(cluster, connection, unique_name):
    """A function that creates the user unique_name with a role, and returns its connection string."""
    def create_user(role):
        connection.execute(f"CREATE USER {unique_name} PASSWORD 'old' ROLE {role}")
        return make_conninfo(cluster.nodes[-1].connection_string, user=unique_name, password="old")

    return create_user


def test_block_of_a_replaced_user_does_not_commit(connection, table, log_in):
    client = psycopg.connect(log_in("read_write"))
    client.execute(f"INSERT INTO {table} VALUES (1, 'x')")
    replace_user(connection, table)
    with expect_sqlstate("28P01"):
        client.commit()
    assert connection.execute(f"SELECT * FROM {table}").fetchall() == []


@pytest.mark.parametrize("statement", ["CREATE USER {0}_extra PASSWORD 'x'", "SELECT * FROM {0}"])
def test_deferred_statement_does_not_run_as_the_next_user(connection, table, log_in, statement):
    with open_session_socket(log_in("admin")) as session_socket:
        client = Client(session_socket)
        client.send_packet(make_execution("SELECT 1") + SYNC + make_execution(statement.format(table)))
        replace_user(connection, table)
        assert client.send_packet(SYNC, completion_count=1) == [("28P01", b"")]


def test_open_block_of_a_dropped_user_stops_reading(connection, table, log_in):
    client = psycopg.connect(log_in("read_only"))
    client.execute(f"SELECT * FROM {table}")
    connection.execute(f"DROP USER {table}")
    connection.execute("SELECT 1")
    with expect_sqlstate("28000"):
        client.execute(f"SELECT * FROM {table}")


def test_connection_continues_if_its_user_returns_with_the_same_password(connection, table, log_in):
    client = psycopg.connect(log_in("read_write"), autocommit=True)
    replace_user(connection, table, "old")
    assert client.execute(f"INSERT INTO {table} VALUES (1, 'x')").rowcount == 1


def test_login_during_a_replacement_does_not_become_the_new_user(cluster, unique_name):
    master = cluster.wait_for_master()
    master.query(f"CREATE USER {unique_name} PASSWORD 'old' ROLE read_only")
    clients = []
    has_logged_in = threading.Event()

    def repeat_login():
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            while True:
                clients.append(master.connect(user=unique_name, password="old"))
                has_logged_in.set()
                del clients[:-20]

    with ThreadPoolExecutor() as executor:
        logins = executor.submit(repeat_login)
        assert has_logged_in.wait(30)
        master.query(f"DROP USER {unique_name}; CREATE USER {unique_name} PASSWORD 'new' ROLE admin; "
                     f"SELECT count(*) FROM ({make_series(3_000_000)}) s")
        logins.result()
    for client in clients:
        with pytest.raises(psycopg.OperationalError):
            client.execute(f"CREATE TABLE {unique_name} (id INTEGER)")


def test_commands_of_a_read_only_user_stay_off_the_log(connection, table, log_in):
    connection.execute(f"CREATE PROCEDURE {table}() AS $$ SELECT count(*) FROM {table} $$")
    client = psycopg.connect(log_in("read_only"), autocommit=True)

    def get_commit_index():
        connection.execute("SELECT 1")
        return connection.execute("SHOW quorate.commit_index").fetchone()

    commit_index = get_commit_index()
    assert client.execute(f"CALL {table}()").fetchall() == [(0,)]
    with client.transaction():
        assert client.execute(f"CALL {table}()").fetchall() == [(0,)]
    for write in (f"DELETE FROM {table}", f"DELETE FROM {table} WITH (request_id = 'r')",
                  f"ALTER USER {table} PASSWORD 'new'"):
        with expect_sqlstate("42501"):
            client.execute(f"SELECT count(*) FROM {table}; {write}")
    assert get_commit_index() == commit_index
    client.execute(f"ALTER USER {table} PASSWORD 'new'")


def test_granted_role_applies_at_once_on_another_node(cluster, table, log_in):
    client = psycopg.connect(log_in("read_only"), autocommit=True)
    cluster.wait_for_master().query(f"ALTER USER {table} ROLE read_write")
    assert client.execute(f"INSERT INTO {table} VALUES (1, 'x')").rowcount == 1


def test_restored_role_applies_to_a_connection_that_was_idle(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "200")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE notes (id INTEGER); CREATE USER clerk PASSWORD 'old' ROLE read_write")
    with master.connect() as admin, follower.connect(user="clerk", password="old") as client:
        for _ in range(3):
            follower.query("ALTER USER clerk ROLE read_only")
            follower.query("SELECT 1")
            admin.execute("ALTER USER clerk ROLE read_write")
            assert client.execute("INSERT INTO notes VALUES (1)").rowcount == 1


@pytest.mark.parametrize("openings", [[], ["BEGIN"], ["BEGIN", "SAVEPOINT s"]],
                         ids=["query", "block", "savepoint"])
def test_restored_role_applies_to_a_view_that_writes(start_cluster, openings):
    def read_next_key():
        for statement in openings:
            client.execute(statement)
        return client.execute("SELECT * FROM next_key").fetchone()[0]

    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "200")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE items (id SERIAL); CREATE USER clerk PASSWORD 'old'; "
                 "CREATE VIEW next_key AS SELECT nextval('items_id_seq')")
    with master.connect() as admin, follower.connect(user="clerk", password="old") as client:
        client.execute("SET quorate.read_consistency = 'session'")
        for key in (1, 2):
            follower.query("ALTER USER clerk ROLE read_only")
            follower.query("SELECT 1")
            with expect_sqlstate("42501"):
                read_next_key()
            client.execute("ROLLBACK")
            admin.execute("ALTER USER clerk ROLE read_write")
            assert read_next_key() == key
            assert client.execute("COMMIT").statusmessage == "COMMIT"


def test_node_that_is_behind_does_not_accept_a_replaced_password(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE totals (amount BIGINT); INSERT INTO totals VALUES (0); "
                 "CREATE USER clerk PASSWORD 'old'")
    follower.query("SELECT 1")
    process_id = cluster.get_process_id(follower)
    os.kill(process_id, signal.SIGSTOP)
    try:
        for _ in range(20):
            master.query(f"UPDATE totals SET amount = (SELECT count(*) FROM ({make_series(2_000_000)}) s)")
        master.query("ALTER USER clerk PASSWORD 'new'")
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: follower.get_status()["commit_index"] >= master.get_status()["commit_index"],
               "c1 has heard from the master")
    with pytest.raises(psycopg.OperationalError):
        follower.connect(user="clerk", password="old")


def test_refused_reads_do_not_close_the_connection(connection):
    connection.execute("SET statement_timeout = 1")
    connection.execute(f"SET quorate.min_commit_index = {10**12}")
    for _ in range(40):
        result = connection.pgconn.exec_(b"SELECT 1")
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"


def test_node_without_a_quorum_does_not_accept_a_replaced_password(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", needs_emulation=True)
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    follower.query("CREATE USER clerk PASSWORD 'old' ROLE read_only")
    follower.query("SELECT 1")
    cluster.control("isolate c")
    master.query("ALTER USER clerk PASSWORD 'new'")
    with pytest.raises(psycopg.OperationalError, match="no master with a quorum"):
        follower.connect(user="clerk", password="old", options="-c quorate.read_consistency=session")
