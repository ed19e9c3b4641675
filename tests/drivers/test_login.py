"""Passwords, TLS, startup settings, and the ways in which the server ends a connection."""

import contextlib
import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import expect_sqlstate
from support.waiting import wait_until


def check_login_is_refused(node, expected_message, **parameters):
    with pytest.raises(psycopg.OperationalError, match=expected_message):
        node.connect(**parameters)


@contextlib.contextmanager
def expect_final_error(connection, expected_sqlstate):
    """Expects an error between statements, during or after the block. libpq reports it as a notice."""
    sqlstates = []
    connection.add_notice_handler(lambda notice: sqlstates.append(notice.sqlstate))
    yield
    connection.pgconn.is_busy()  # Parses the input that arrived with the last reply.
    if not sqlstates:
        assert select.select([connection.fileno()], [], [], 60)[0]
        connection.pgconn.consume_input()
        connection.pgconn.is_busy()
    connection.close()
    assert sqlstates == [expected_sqlstate]


def test_changed_or_dropped_password_stops_working_at_every_node(cluster, unique_name):
    master, far_node = cluster.wait_for_master(), cluster.nodes[-1]
    first_password = "fi\u00adrst \u2168"  # SASLprep changes both special characters.
    master.query(f"CREATE USER {unique_name} PASSWORD '{first_password}'")
    far_node.connect(user=unique_name, password=first_password).close()
    master.query(f"ALTER USER {unique_name} PASSWORD 'second'")
    check_login_is_refused(far_node, "authentication failed", user=unique_name, password=first_password)
    far_node.connect(user=unique_name, password="second").close()
    master.query(f"DROP USER {unique_name}")
    check_login_is_refused(far_node, "authentication failed", user=unique_name, password="second")


def test_verifier_made_by_the_client_is_accepted(cluster, connection, unique_name):
    verifier = connection.pgconn.encrypt_password(b"secret", unique_name.encode()).decode()
    connection.execute(f"CREATE USER {unique_name} PASSWORD '{verifier}'")
    with cluster.nodes[0].connect(user=unique_name, password="secret") as client:
        assert client.execute("SELECT current_user").fetchone() == (unique_name,)


def test_md5_hash_is_not_taken_for_the_password(cluster, connection, unique_name):
    md5_hash = connection.pgconn.encrypt_password(b"secret", unique_name.encode(), b"md5").decode()
    with expect_sqlstate("0A000"):
        connection.execute(f"CREATE USER {unique_name} ENCRYPTED PASSWORD '{md5_hash}'")
    connection.execute(f"CREATE USER {unique_name} PASSWORD '{md5_hash}0'")
    with expect_sqlstate("0A000"):
        connection.execute(f"ALTER USER {unique_name} PASSWORD '{md5_hash}'")
    cluster.nodes[0].connect(user=unique_name, password=md5_hash + "0").close()


def test_bad_startup_parameters_are_named(cluster):
    check_login_is_refused(cluster.nodes[0], 'database "other" does not exist', dbname="other")
    check_login_is_refused(cluster.nodes[0], "quorate.priority", options="-c quorate.priority=urgent")
    check_login_is_refused(cluster.nodes[0], "does not support SSL", sslmode="require")


def test_reset_restores_the_startup_value(cluster):
    with cluster.nodes[0].connect(options="-c quorate.priority=low") as connection:
        connection.execute("SET quorate.priority = high; RESET ALL")
        assert connection.execute("SHOW quorate.priority").fetchone() == ("low",)


def test_idle_block_is_ended(connection, table):
    connection.execute("SET idle_in_transaction_session_timeout = 100")
    with expect_final_error(connection, "25P03"):
        connection.execute(f"BEGIN; INSERT INTO {table} VALUES (1, 'a')")


def test_tls_with_channel_binding_carries_large_messages(start_cluster):
    cluster = start_cluster("--tls", "--layout", "1")
    text = "x" * 5_000_000

    def echo_text(_):
        with cluster.nodes[0].connect(sslmode="verify-full", sslrootcert=str(cluster.tls_certificate_file),
                                      channel_binding="require") as connection:
            return connection.execute("SELECT %s", [text]).fetchone()[0] == text

    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(echo_text, range(8)))


def test_stopping_node_tells_its_clients(start_cluster):
    cluster = start_cluster("--layout", "1")
    with expect_final_error(cluster.nodes[0].connect(), "57P01"):
        cluster.control(f"stop {cluster.nodes[0].name}")


def test_node_without_a_quorum_refuses_logins_and_keeps_connections(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    options = "-c quorate.read_consistency=session"
    with cluster.nodes[0].connect(options=options) as connection:
        for node in cluster.nodes[1:]:
            cluster.control(f"kill {node.name}")
        assert connection.execute("SELECT 1").fetchone() == (1,)
        check_login_is_refused(cluster.nodes[0], "no master with a quorum", options=options)
        # Until then a write is sent to the master, and so gets 40003.
        wait_until(lambda: cluster.nodes[0].get_status()["master"] is None, "the node has no master")
        with expect_sqlstate("57P03"):
            connection.execute("CREATE TABLE t (id INTEGER)")


# PostgreSQL tests a password for prohibited and bidirectional characters before it normalizes it.
@pytest.mark.parametrize("password", ["a\u0341", "\u05d0\u2122\u05d1", "\u05d0\u00a0\u2800\u05d1", "\u00ad"])
def test_password_is_normalized_as_in_libpq(cluster, connection, unique_name, password):
    connection.execute(f"CREATE USER {unique_name} PASSWORD '{password}'")
    cluster.nodes[0].connect(user=unique_name, password=password).close()


def test_user_changes_the_password_of_current_user(cluster, connection, unique_name):
    connection.execute(f"CREATE USER {unique_name} PASSWORD 'old'")
    with cluster.nodes[0].connect(user=unique_name, password="old") as user:
        user.execute("ALTER USER CURRENT_USER PASSWORD 'new'")
        with expect_sqlstate("42501"):
            user.execute("ALTER USER CURRENT_USER SUPERUSER")
    cluster.nodes[0].connect(user=unique_name, password="new").close()


@pytest.mark.parametrize("statement", [
    "DO $$ BEGIN IF false THEN CREATE ROLE clerk LOGIN PASSWORD 'hidden'; END IF; END $$",
    "DO 'BEGIN ALTER /* the */ USER admin WITH PASSWORD ''hidden''; END'",
    "DO $$ BEGIN EXECUTE format('ALTER ROLE %I PASSWORD %L', 'admin', 'hidden'); END $$",
    "DO $$ DECLARE q TEXT := format('ALTER ROLE admin PASSWORD %L', 'hidden'); BEGIN EXECUTE q; END $$",
    "DO $$ DECLARE q TEXT := 'ALTER ROLE admin PASSWORD ''' || 'hidden'''; BEGIN EXECUTE q; END $$",
    "DO $$ DECLARE q TEXT := 'ALTER USER a PASSWORD ' || quote_literal('hidden'); BEGIN EXECUTE q; END $$",
    "DO LANGUAGE plpgsql $$ BEGIN EXECUTE 'ALTER ROLE admin PASSWORD ' || quote_literal('hidden'); END $$",
    "CREATE FUNCTION clear() RETURNS INT LANGUAGE sql AS $$ ALTER USER admin PASSWORD 'hidden' $$"])
def test_nested_password_enters_neither_the_log_nor_the_activity(cluster, connection, statement):
    master = cluster.wait_for_master()
    connection.execute("DO $$ BEGIN IF false THEN ALTER TABLE t ALTER role DROP DEFAULT, ADD password TEXT; "
                       "END IF; END $$")  # It has no password.
    commit_index = connection.execute("SHOW quorate.commit_index").fetchone()
    with expect_sqlstate("0A000"):
        connection.execute(statement)
    assert "hidden" not in str(master.query("SELECT query FROM pg_stat_activity"))
    assert connection.execute("SHOW quorate.commit_index").fetchone() == commit_index


@pytest.mark.parametrize("statement", [
    "CREATE TRIGGER {0}_t BEFORE DELETE ON {0} BEGIN SELECT fail('cannot create user without password'); END",
    "CREATE TYPE {0}_action AS ENUM ('log in', 'alter user password')",
    "CREATE VIEW {0}_labels AS SELECT 'Create user: the password isn''t set' AS label",
    "DO $$ BEGIN INSERT INTO {0} (id, value) VALUES (1, 'Create user and reset password'); END $$"])
def test_message_that_mentions_a_password_is_accepted(connection, table, statement):
    connection.execute(statement.format(table))
