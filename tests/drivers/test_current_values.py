"""currval and lastval give what the session has drawn, however its statements reach the master."""

import pytest

from support.sql import expect_sqlstate


@pytest.fixture
def session(cluster, unique_name):
    """A new connection to a follower, with an empty table that has a serial key."""
    with cluster.nodes[-1].connect() as connection:
        connection.execute(f"CREATE TABLE {unique_name} (id SERIAL PRIMARY KEY, parent_id BIGINT)")
        yield connection


@pytest.mark.parametrize("mode", ["autocommit", "transaction", "pipeline", "script"])
def test_values_are_those_of_the_latest_insert(session, unique_name, mode):
    statements = [f"INSERT INTO {unique_name} DEFAULT VALUES"] + [
        f"INSERT INTO {unique_name} (parent_id) SELECT (SELECT {call})"
        for call in ["lastval()", f"currval(pg_get_serial_sequence('{unique_name}', 'id'))"]]
    if mode == "script":
        statements = ["; ".join(statements)]
    with {"transaction": session.transaction, "pipeline": session.pipeline}.get(mode, session.cursor)():
        for statement in statements:
            session.execute(statement)
    keys, parent_keys = zip(*session.execute(f"TABLE {unique_name} ORDER BY id"))
    assert parent_keys == (None, *keys[:-1])
    assert session.execute(f"SELECT lastval(), currval('{unique_name}_id_seq')").fetchone() == (keys[-1],) * 2


def test_values_belong_to_the_session_and_outlast_a_rollback(connection, session, unique_name):
    with session.transaction(force_rollback=True):
        [row] = session.execute(f"INSERT INTO {unique_name} DEFAULT VALUES RETURNING id")
    with expect_sqlstate("55000"):
        connection.execute(f"SELECT currval('{unique_name}_id_seq')")
    connection.execute(f"INSERT INTO {unique_name} DEFAULT VALUES")
    assert session.execute("SELECT lastval()").fetchone() == row
    session.execute(f"SELECT setval('{unique_name}_id_seq', 5000)")
    assert session.execute(f"SELECT currval('{unique_name}_id_seq')").fetchone() == (5000,)


def test_retry_leaves_no_value_of_another_statement(session, unique_name):
    request = f"INSERT INTO {unique_name} DEFAULT VALUES WITH (request_id = '{unique_name}')"
    for statement in [request, f"INSERT INTO {unique_name} DEFAULT VALUES", request]:
        session.execute(statement)
    with expect_sqlstate("55000"):
        session.execute("SELECT lastval()")


def test_discard_sequences_clears_the_values(session, unique_name):
    session.execute(f"INSERT INTO {unique_name} DEFAULT VALUES")
    session.execute("DISCARD SEQUENCES")
    with expect_sqlstate("55000"):
        session.execute("SELECT lastval()")
