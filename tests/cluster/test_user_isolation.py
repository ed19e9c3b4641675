"""A user reaches only its own jobs and recorded results, and only with the privileges that it has now."""

import contextlib

import psycopg
import pytest

from support.sql import expect_sqlstate
from support.waiting import wait_until


@pytest.fixture
def log_in(cluster, connection):
    """A function that creates a user with a role, and connects as it at the node of `connection`."""
    with contextlib.ExitStack() as stack:
        def create_user(name, role, password="secret"):
            connection.execute(f"CREATE USER {name} PASSWORD '{password}' ROLE {role}")
            user = cluster.nodes[-1].connect(user=name, password=password)
            stack.callback(user.close)
            return user

        yield create_user


def get_job_state(connection, job_id):
    return connection.execute("SELECT job_state(%s)", [job_id]).fetchone()[0]


def enqueue_failing_job(admin, user, procedure):
    admin.execute(f"CREATE OR REPLACE PROCEDURE {procedure}(token TEXT) AS $$ SELECT fail(:token) $$")
    [(job_id,)] = user.execute(f"SELECT enqueue('{procedure}', 'private')")
    wait_until(lambda: get_job_state(user, job_id) == "failed", "the job fails")
    return job_id


def apply_change(connection, statement):
    connection.execute(statement)
    connection.execute("SELECT 1")  # Waits until the node has applied the change.


@pytest.mark.parametrize("is_same_name", [False, True])
def test_user_reaches_only_its_own_jobs(connection, unique_name, log_in, is_same_name):
    job_id = enqueue_failing_job(connection, log_in(unique_name, "read_write"), unique_name)
    if is_same_name:
        connection.execute(f"DROP USER {unique_name}")
    other = log_in(unique_name if is_same_name else f"{unique_name}_other", "read_write", "other")
    own_job_id = enqueue_failing_job(connection, other, unique_name)
    assert other.execute("SELECT id FROM quorate_jobs").fetchall() == [(own_job_id,)]
    assert other.execute("SELECT id FROM quorate_jobs WHERE id = %s", [job_id]).fetchall() == []
    assert get_job_state(other, job_id) is None
    for function in "retry_job", "delete_job":
        with expect_sqlstate("42501"):
            other.execute(f"SELECT {function}(%s)", [job_id])
    assert connection.execute("SELECT count(*) FROM quorate_jobs WHERE id IN (%s, %s)",
                              [job_id, own_job_id]).fetchone() == (2,)
    assert other.execute("SELECT delete_job(%s)", [own_job_id]).fetchone() == (True,)


def test_job_of_a_dropped_user_does_not_run_as_its_successor(connection, table, log_in):
    job_id = enqueue_failing_job(connection, log_in(table, "read_write"), table)
    connection.execute(f"""DROP USER {table}; CREATE USER {table} ROLE admin; SELECT retry_job({job_id});
        CREATE OR REPLACE PROCEDURE {table}(token TEXT) AS $$ INSERT INTO {table} VALUES (1, :token) $$""")
    wait_until(lambda: get_job_state(connection, job_id) != "pending", "the job has run")
    [(error,)] = connection.execute("SELECT error FROM quorate_jobs WHERE id = %s", [job_id])
    assert error.startswith("28000") and connection.execute(f"TABLE {table}").fetchall() == []


def test_request_id_of_a_dropped_user_stays_used_without_its_result(connection, table, log_in):
    request = f"INSERT INTO {table} (value) VALUES ('a') RETURNING id WITH (request_id = '{{}}')"
    for number in 1, 2, 3:
        user = log_in(table, "read_write", f"secret {number}")
        for earlier_number in range(1, number):
            with expect_sqlstate("22023"):
                user.execute(request.format(earlier_number))
        assert [user.execute(request.format(number)).fetchall() for _ in range(2)] == [[(number,)]] * 2
        connection.execute(f"DROP USER {table}")


@pytest.mark.parametrize("opening", ["BEGIN", "BEGIN READ ONLY"])
@pytest.mark.parametrize("role, grant, revocation", [
    ("none", "GRANT SELECT ON {0} TO {0}", "REVOKE SELECT ON {0} FROM {0}"),
    ("none", "GRANT SELECT (value) ON {0} TO {0}", "REVOKE SELECT (value) ON {0} FROM {0}"),
    ("none", "CREATE ROLE {0}_staff; GRANT {0}_staff TO {0}; GRANT ALL ON {0} TO {0}_staff",
     "DROP ROLE {0}_staff"),
    ("read_only", "", "ALTER TABLE {0} RENAME TO {0}_renamed; REVOKE ALL ON {0}_renamed FROM {0}"),
    ("admin", "", "ALTER USER {0} ROLE none")], ids=["table", "column", "membership", "renamed", "role"])
def test_revocation_reaches_an_open_block(connection, table, log_in, opening, role, grant, revocation):
    user = log_in(table, role)
    connection.execute(f"CREATE TABLE {table}_kept (id INT); GRANT SELECT ON {table}_kept TO {table}; "
                       f"{grant.format(table)}")
    user.execute(opening)
    user.execute(f"SELECT value FROM {table}")
    apply_change(connection, f"INSERT INTO {table}_kept VALUES (1); {revocation.format(table)}")
    assert user.execute(f"TABLE {table}_kept").fetchall() == []  # The block keeps its snapshot.
    with expect_sqlstate("42501"):
        user.execute(f"SELECT value FROM {table}")


def test_dropping_a_table_does_not_hide_its_revocation_from_a_block(connection, table, log_in):
    user = log_in(table, "read_only")
    user.execute(f"BEGIN; TABLE {table}")
    apply_change(connection, f"REVOKE ALL ON {table} FROM {table}; DROP TABLE {table}")
    with expect_sqlstate("40001"):
        user.execute(f"TABLE {table}")


def test_block_commits_after_it_has_met_a_revocation(connection, table, log_in):
    user = log_in(table, "read_write")
    connection.execute(f"CREATE TABLE {table}_secrets (id INT)")
    user.execute(f"BEGIN; INSERT INTO {table} VALUES (1, 'a'); SAVEPOINT s")
    apply_change(connection, f"REVOKE ALL ON {table}_secrets FROM {table}")
    with expect_sqlstate("42501"):
        user.execute(f"TABLE {table}_secrets")
    user.execute("ROLLBACK TO s")
    assert user.execute("COMMIT").statusmessage == "COMMIT"
    assert connection.execute(f"TABLE {table}").fetchall() == [(1, "a")]


def test_open_block_of_a_demoted_admin_reaches_no_other_session(connection, unique_name, log_in):
    user = log_in(unique_name, "admin")
    user.execute("BEGIN; SELECT 1")
    apply_change(connection, f"ALTER USER {unique_name} ROLE read_only")
    process_id = connection.info.backend_pid
    assert user.execute("SELECT query FROM pg_stat_activity WHERE pid = %s", [process_id]).fetchall() == [
        ("<insufficient privilege>",)]
    with expect_sqlstate("42501"):
        user.execute("SELECT pg_terminate_backend(%s)", [process_id])


@pytest.mark.parametrize("key", ["SERIAL", "INTEGER PRIMARY KEY AUTOINCREMENT"])
def test_only_the_owner_restarts_a_sequence(connection, unique_name, log_in, key):
    user = log_in(unique_name, "none")
    connection.execute(f"""CREATE TABLE {unique_name} (id {key}); INSERT INTO {unique_name} DEFAULT VALUES;
                           GRANT TRUNCATE ON {unique_name} TO {unique_name}""")
    user.execute(f"TRUNCATE {unique_name}")
    with expect_sqlstate("42501"):
        user.execute(f"TRUNCATE {unique_name} RESTART IDENTITY")
    connection.execute(f"ALTER TABLE {unique_name} OWNER TO {unique_name}")
    user.execute(f"TRUNCATE {unique_name} RESTART IDENTITY")


def test_search_path_skips_a_schema_without_usage(connection, table, log_in):
    user = log_in(table, "none")
    connection.execute(f"""CREATE SCHEMA {table}_draft;
                           CREATE TABLE {table}_draft.{table} AS SELECT 7 AS number;
                           GRANT SELECT ON {table}, {table}_draft.{table} TO {table}""")
    user.execute(f"SET search_path = {table}_draft, public")
    query = f"SELECT current_schema(), (SELECT count(*) FROM {table} WHERE %s)"
    assert user.execute(query, [True]).fetchone() == ("public", 0)
    assert user.execute(f"SELECT id FROM {table} WHERE id = %s", [1]).fetchall() == []
    connection.execute(f"GRANT USAGE ON SCHEMA {table}_draft TO {table}")
    assert user.execute(query, [True]).fetchone() == (f"{table}_draft", 1)


def test_lastval_needs_a_privilege_on_its_sequence(connection, unique_name, log_in):
    user = log_in(unique_name, "none")
    connection.execute(f"CREATE SEQUENCE {unique_name}; GRANT UPDATE ON {unique_name} TO {unique_name}")
    user.execute(f"SELECT nextval('{unique_name}')")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match=unique_name):
        user.execute("SELECT lastval()")
    connection.execute(f"GRANT USAGE ON {unique_name} TO {unique_name}")
    assert user.execute("SELECT lastval()").fetchone() == (1,)
