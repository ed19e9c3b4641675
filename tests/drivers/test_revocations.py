"""A statement that takes a privilege away does so, or fails, and a dump carries it."""

import subprocess

import pytest

from support.postgres import PROGRAM_DIRECTORY
from support.sql import expect_sqlstate


@pytest.fixture
def log_in(cluster, connection, unique_name):
    """A function that creates the user unique_name with a role, and connects as it."""
    connections = []

    def create_user(role):
        connection.execute(f"CREATE USER {unique_name} PASSWORD 'secret' ROLE {role}")
        connections.append(cluster.nodes[-1].connect(user=unique_name, password="secret"))
        return connections[-1]

    yield create_user
    for user in connections:
        user.close()


@pytest.mark.parametrize("role, privilege", [("read_only", "SELECT"), ("read_write", "UPDATE")])
def test_column_cannot_be_revoked_while_the_role_allows_its_table(connection, table, log_in, role, privilege):
    log_in(role)
    connection.execute(f"CREATE TABLE {table}_other (id INT); REVOKE ALL ON {table}_other FROM {table}")
    revocation = f"REVOKE {privilege} (value) ON {table} FROM {table}"
    with expect_sqlstate("0LP01"):
        connection.execute(revocation)
    connection.execute(f"""REVOKE {privilege} ON {table} FROM {table};
                           GRANT {privilege} (id, value) ON {table} TO {table}; {revocation}""")
    assert connection.execute(f"""SELECT has_column_privilege('{table}', '{table}', name, '{privilege}')
                                  FROM unnest(ARRAY['id', 'value']) name""").fetchall() == [(True,), (False,)]


def test_revocation_holds_for_a_later_role(connection, table, log_in):
    user = log_in("none")
    connection.execute(f"REVOKE SELECT ON {table} FROM {table}; ALTER USER {table} ROLE read_only")
    with expect_sqlstate("42501"):
        user.execute(f"TABLE {table}")


@pytest.mark.parametrize("grant", ["SELECT", "SELECT (id)"])
@pytest.mark.parametrize("new_owner", ["{}_next", "admin", "CURRENT_USER"])
def test_former_owner_loses_its_grants(connection, table, log_in, grant, new_owner):
    user = log_in("none")
    connection.execute(f"""CREATE ROLE {table}_next; REVOKE ALL ON {table} FROM {table}_next;
                           ALTER TABLE {table} OWNER TO {table}; GRANT {grant} ON {table} TO {table}""")
    with expect_sqlstate("42704"):
        connection.execute(f"ALTER TABLE {table} OWNER TO {table}_missing")
    user.execute(f"SELECT id FROM {table}")
    connection.execute(f"ALTER TABLE {table} OWNER TO {new_owner.format(table)}")
    with expect_sqlstate("42501"):
        user.execute(f"SELECT id FROM {table}")
    [(may_delete,)] = connection.execute(f"SELECT has_table_privilege('{table}_next', '{table}', 'DELETE')")
    assert may_delete == new_owner.endswith("_next")


def test_defaults_of_a_schema_take_nothing_from_the_general_ones(connection, unique_name, log_in):
    user = log_in("none")
    connection.execute(f"""CREATE SCHEMA {unique_name} AUTHORIZATION {unique_name};
        ALTER DEFAULT PRIVILEGES IN SCHEMA {unique_name} REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
        CREATE FUNCTION {unique_name}.get_one() RETURNS INT LANGUAGE sql RETURN 1""")
    assert user.execute(f"SELECT {unique_name}.get_one()").fetchone() == (1,)


def test_temporary_tables_cannot_be_revoked(cluster, connection):
    with expect_sqlstate("0A000"):
        connection.execute(f"REVOKE TEMPORARY ON DATABASE {cluster.name} FROM PUBLIC")


def test_dropped_user_fetches_no_more_rows(connection, table, log_in):
    user = log_in("read_only")
    user.execute("DECLARE numbers CURSOR WITH HOLD FOR SELECT generate_series(1, 2)")
    assert user.execute("FETCH numbers").fetchall() == [(1,)]
    connection.execute(f"DROP USER {table}")
    connection.execute("SELECT 1")
    with expect_sqlstate("28000"):
        user.execute("FETCH numbers")


def test_dump_carries_revocations(start_cluster):
    source, target = (start_cluster("--layout", "1").nodes[0] for _ in range(2))
    for node in source, target:
        node.query("""CREATE USER reports ROLE read_only; CREATE USER billing ROLE read_write;
                      CREATE ROLE guest""")
    source.query("""
        CREATE TABLE salaries (name TEXT, cents INT); CREATE TABLE notes (body TEXT); CREATE SEQUENCE numbers;
        CREATE SCHEMA audit; CREATE TYPE mood AS ENUM ('sad');
        REVOKE SELECT ON salaries FROM reports; GRANT SELECT (name) ON salaries TO reports;
        REVOKE DELETE, UPDATE ON notes FROM billing; GRANT SELECT ON notes TO billing;
        REVOKE ALL ON numbers FROM billing; REVOKE USAGE ON SCHEMA audit FROM reports;
        REVOKE USAGE ON TYPE mood FROM PUBLIC;
        ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC""")
    dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", source.connection_string])
    subprocess.run([PROGRAM_DIRECTORY / "psql", "--quiet", "--set=ON_ERROR_STOP=1", target.connection_string],
                   input=dump, check=True)
    assert b"REVOKE ALL ON TYPE public.mood FROM PUBLIC" in dump
    for node in source, target:
        node.query("CREATE FUNCTION get_one() RETURNS INT LANGUAGE sql RETURN 1")
        assert node.query("""
            SELECT has_column_privilege('reports', 'salaries', 'name', 'SELECT'),
                   has_table_privilege('reports', 'notes', 'SELECT'),
                   has_table_privilege('billing', 'notes', 'INSERT')""") == [(True,) * 3]
        assert node.query("""
            SELECT has_column_privilege('reports', 'salaries', 'cents', 'SELECT'),
                   has_table_privilege('billing', 'notes', 'DELETE, UPDATE'),
                   has_sequence_privilege('billing', 'numbers', 'USAGE'),
                   has_schema_privilege('reports', 'audit', 'USAGE'),
                   has_function_privilege('guest', 'get_one()', 'EXECUTE')""") == [(False,) * 5]
