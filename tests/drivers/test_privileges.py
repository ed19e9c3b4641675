"""GRANT and REVOKE decide what a user may do, on every path by which a statement runs."""

import random

import psycopg
import pytest

from support.sql import expect_sqlstate
from support.waiting import wait_until

SCHEMA = """
    CREATE TABLE accounts (id INT PRIMARY KEY, balance INT); INSERT INTO accounts VALUES (1, 10), (2, 20);
    CREATE TABLE entries (id INT PRIMARY KEY, account_id INT REFERENCES accounts ON DELETE CASCADE);
    INSERT INTO entries VALUES (1, 1);
    CREATE VIEW totals AS SELECT sum(balance) AS total FROM accounts;
    CREATE SEQUENCE numbers;
    CREATE SCHEMA audit; CREATE TABLE audit.events (id INT);
    CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE ROLE staff; GRANT staff TO clerk"""
TABLE_PRIVILEGES = ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "ALL"]
COLUMN_PRIVILEGES = ["SELECT (id)", "SELECT (balance)", "INSERT (id)", "UPDATE (balance)", "ALL (id)"]
PRIVILEGES_BY_OBJECT = {
    "accounts": TABLE_PRIVILEGES + COLUMN_PRIVILEGES,
    "TABLE entries": TABLE_PRIVILEGES, "totals": ["SELECT"],
    "audit.events": ["SELECT"], "ALL TABLES IN SCHEMA public": TABLE_PRIVILEGES[:-1],
    "SEQUENCE numbers": ["USAGE", "SELECT", "UPDATE"], "SCHEMA audit": ["USAGE"]}
STATEMENTS = [
    "SELECT count(*) FROM accounts", "SELECT balance FROM accounts WHERE id = 1", "TABLE totals",
    "SELECT 1 FROM accounts FOR UPDATE", "SELECT (SELECT max(id) FROM entries) FROM totals",
    "WITH accounts AS (SELECT 1) SELECT * FROM accounts", "WITH totals AS (TABLE accounts) TABLE totals",
    "SELECT * FROM totals, LATERAL (SELECT 1 FROM entries WHERE id < total) e", "TABLE audit.events",
    "INSERT INTO accounts VALUES (3, 0)", "INSERT INTO accounts VALUES (3, 0) RETURNING balance",
    "INSERT INTO accounts VALUES (3, 0) RETURNING 1", "INSERT INTO entries VALUES (2, 2)",
    "INSERT INTO entries SELECT id + 5, id FROM accounts",
    "INSERT INTO accounts VALUES (1, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 0",
    "UPDATE accounts SET balance = 0", "UPDATE accounts SET balance = balance + 1",
    "UPDATE accounts SET balance = 0 WHERE id = 1", "DELETE FROM accounts", "DELETE FROM entries RETURNING *",
    "DELETE FROM entries USING accounts WHERE accounts.id = account_id",
    "WITH gone AS (DELETE FROM entries RETURNING 1) SELECT count(*) FROM gone",
    "TRUNCATE entries", "TRUNCATE accounts CASCADE",
    "SELECT id FROM accounts", "SELECT a FROM accounts a", "SELECT id FROM accounts ORDER BY balance",
    "SELECT 1 FROM accounts JOIN (SELECT 1 AS balance) b USING (balance)",
    "SELECT x FROM (accounts a (n, x) CROSS JOIN (SELECT 1) b) j", "INSERT INTO accounts (id) VALUES (3)",
    "MERGE INTO accounts USING (SELECT 3 AS n) s ON id = n WHEN NOT MATCHED THEN INSERT (id) VALUES (n)",
    "SELECT nextval('numbers')", "SELECT setval('numbers', 5)", "SELECT last_value FROM numbers",
]


def is_allowed(connection, statement):
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(statement)
        return True
    except psycopg.errors.InsufficientPrivilege:
        return False


def test_random_grants_allow_what_postgres_allows(postgres_database, start_cluster):
    connection_strings = [postgres_database, start_cluster("--layout", "1").nodes[0].connection_string]
    admins = [psycopg.connect(target, autocommit=True) for target in connection_strings]
    for admin in admins:
        admin.execute(SCHEMA)
    clerks = [psycopg.connect(target, user="clerk", password="secret", autocommit=True)
              for target in connection_strings]
    generator = random.Random(1)
    allowed_statements = set()
    for _ in range(60):
        target, privileges = generator.choice(list(PRIVILEGES_BY_OBJECT.items()))
        verb, preposition = generator.choice([("GRANT", "TO"), ("REVOKE", "FROM")])
        grantee = generator.choice(["clerk", "clerk", "staff", "PUBLIC"])
        change = f"{verb} {generator.choice(privileges)} ON {target} {preposition} {grantee}"
        for admin in admins:
            admin.execute(change)
        expected, actual = ({statement for statement in STATEMENTS if is_allowed(clerk, statement)}
                            for clerk in clerks)
        assert actual == expected, change
        allowed_statements |= actual
        expected, actual = (admin.execute("""
            SELECT grantee::text, table_name::text, privilege_type::text,
                   has_table_privilege('clerk', table_schema || '.' || table_name, 'DELETE')
            FROM information_schema.table_privileges
            WHERE grantee <> 'admin' AND table_schema IN ('public', 'audit')
            ORDER BY 1, 2, 3""").fetchall() for admin in admins)
        assert actual == expected, change
    assert len(allowed_statements) > len(STATEMENTS) * 3 // 4
    for connection in admins + clerks:
        connection.close()


@pytest.fixture
def user(cluster, connection, table):
    """A connection of a new user, who has the name of `table` and no privileges."""
    connection.execute(f"CREATE ROLE {table} LOGIN PASSWORD 'secret'")
    with cluster.nodes[-1].connect(user=table, password="secret") as user_connection:
        yield user_connection


def test_revoke_reaches_prepared_statements_and_procedures(cluster, connection, table, user):
    connection.execute(f"CREATE PROCEDURE {table}_add(id INT) AS $$ INSERT INTO {table} VALUES (:id) $$")
    statements = [f"INSERT INTO {table} (id) VALUES (%s)", f"CALL {table}_add(%s)",
                  f"SELECT value FROM {table} WHERE id = %s"]
    keys = iter(range(1000))
    cluster.nodes[0].query(f"GRANT SELECT, INSERT ON {table} TO {table}")
    for statement in statements * 5:
        user.execute(statement, [next(keys)], prepare=True)
    cluster.nodes[0].query(f"REVOKE ALL ON {table} FROM {table}")
    for statement in statements * 5:
        connection.execute(statement, [next(keys)], prepare=True)  # Caches the plan that both users share.
        with expect_sqlstate("42501"):
            user.execute(statement, [next(keys)], prepare=True)
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (20,)


def test_procedure_needs_execute(connection, table, user):
    connection.execute(f"CREATE PROCEDURE {table}_run() AS $$ SELECT 1 $$")
    user.execute(f"CALL {table}_run()")
    connection.execute(f"REVOKE EXECUTE ON PROCEDURE {table}_run() FROM PUBLIC")
    with expect_sqlstate("42501"):
        user.execute(f"CALL {table}_run()")


def test_job_has_the_privileges_of_its_user(connection, table, user):
    connection.execute(f"CREATE PROCEDURE {table}_add() AS $$ INSERT INTO {table} VALUES (1) $$")
    job_id, = user.execute(f"SELECT enqueue('{table}_add')").fetchone()
    wait_until(lambda: connection.execute("SELECT job_state(%s)", [job_id]).fetchone() == ("failed",),
               "the job to fail")
    connection.execute(f"GRANT INSERT ON {table} TO {table}")
    user.execute("SELECT retry_job(%s)", [job_id])
    wait_until(lambda: connection.execute(f"SELECT id FROM {table}").fetchall() == [(1,)], "the job's row")


@pytest.mark.parametrize("column", ["other INT", "other INT REFERENCES {}"])
def test_copy_and_cursors_need_privileges(connection, table, user, column):
    connection.execute(f"ALTER TABLE {table} ADD {column.format(table)}")
    with expect_sqlstate("42501"), user.cursor().copy(f"COPY {table} (id) FROM STDIN") as copy:
        copy.write_row([1])
    connection.execute(f"GRANT INSERT ON {table} TO {table}")
    with user.cursor().copy(f"COPY {table} (id) FROM STDIN") as copy:
        copy.write_row([1])
    for source in table, f"(TABLE {table})":
        with expect_sqlstate("42501"), user.cursor().copy(f"COPY {source} TO STDOUT") as copy:
            list(copy)
    with expect_sqlstate("42501"), user.transaction():
        user.execute(f"DECLARE rows CURSOR FOR TABLE {table}; FETCH rows")


@pytest.mark.parametrize("statement", [
    "SELECT 1 IN {}", "REPLACE INTO {} VALUES (1)", "INSERT OR REPLACE INTO {} VALUES (1)",
    "UPDATE OR REPLACE {} SET id = 1", "UPDATE {} SET value = '' WHERE rowid = 1", "EXPLAIN TABLE main.{}"])
def test_sqlite_syntax_needs_privileges(connection, table, user, statement):
    connection.execute(f"""CREATE TABLE {table}_keys (id INT PRIMARY KEY);
                           GRANT INSERT, UPDATE ON {table}, {table}_keys TO {table}""")
    with expect_sqlstate("42501"):
        user.execute(statement.format(table if "value" in statement else f"{table}_keys"))


@pytest.mark.parametrize("statement", [
    "GRANT ALL ON {0} TO {0}", "ALTER USER {0} ROLE read_write", "ALTER ROLE {0} SUPERUSER",
    "ALTER TABLE {0} OWNER TO {0}", "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO {0}"])
def test_only_admins_change_privileges(table, user, statement):
    with expect_sqlstate("42501"):
        user.execute(statement.format(table))


def test_revoke_narrows_a_role(connection, table, user):
    connection.execute(f"""
        ALTER USER {table} ROLE read_only; CREATE VIEW {table}_ids AS SELECT id FROM {table};
        REVOKE SELECT ON {table} FROM {table}; ALTER TABLE {table} RENAME TO {table}_2""")
    user.execute(f"TABLE {table}_ids")
    with expect_sqlstate("42501"):
        user.execute(f"TABLE {table}_2")
    with expect_sqlstate("0LP01"):
        connection.execute(f"GRANT INSERT ON {table}_2 TO {table}")
    connection.execute(f"GRANT SELECT ON {table}_2 TO {table}")
    user.execute(f"TABLE {table}_2")


def test_user_without_a_role_has_only_its_grants(cluster, connection, table):
    connection.execute(f"CREATE USER {table} PASSWORD 'secret'")
    with cluster.nodes[0].connect(user=table, password="secret") as user:
        assert not is_allowed(user, f"TABLE {table}")
        connection.execute(f"GRANT SELECT ON {table} TO {table}")
        user.execute(f"TABLE {table}")
        with expect_sqlstate("42501"):
            user.execute(f"DELETE FROM {table}")


def test_new_objects_get_default_privileges_and_owners_get_all(connection, table, user):
    connection.execute(f"""
        CREATE SCHEMA {table} AUTHORIZATION {table}; CREATE TABLE {table}.earlier (id INT);
        ALTER DEFAULT PRIVILEGES IN SCHEMA {table} GRANT SELECT ON TABLES TO {table};
        CREATE TABLE {table}.later (id INT); CREATE TABLE {table}_other (id INT);
        ALTER TABLE {table} OWNER TO {table}""")
    suffixes = [".earlier", ".later", "_other", ""]
    assert [suffix for suffix in suffixes if is_allowed(user, f"TABLE {table}{suffix}")] == [".later", ""]


def test_dropped_user_leaves_no_privileges_and_nologin_holds(cluster, connection, table, user):
    connection.execute(f"""GRANT ALL ON {table} TO {table}; DROP ROLE {table};
                           CREATE ROLE {table} PASSWORD 'secret'""")
    assert not connection.execute(f"SELECT has_table_privilege('{table}', '{table}', 'SELECT')").fetchone()[0]
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        cluster.nodes[0].connect(user=table, password="secret")


def test_default_privileges_apply_to_the_objects_of_their_role(cluster, connection, table, user):
    connection.execute(f"""CREATE USER {table}_migrator PASSWORD 'secret' ROLE admin;
        ALTER DEFAULT PRIVILEGES FOR ROLE {table}_migrator GRANT SELECT ON TABLES TO {table};
        CREATE TABLE {table}_of_admin (id INT)""")
    with cluster.nodes[0].connect(user=f"{table}_migrator", password="secret") as migrator:
        migrator.execute(f"CREATE TABLE {table}_of_migrator (id INT)")
    assert is_allowed(user, f"TABLE {table}_of_migrator") and not is_allowed(user, f"TABLE {table}_of_admin")


def test_internal_names_reveal_no_revoked_value(connection, table, user):
    connection.execute(f"""CREATE TABLE {table}_keys (secret INTEGER PRIMARY KEY, name TEXT);
                           GRANT SELECT (name) ON {table}_keys TO {table};
                           CREATE MATERIALIZED VIEW {table}_copy AS TABLE {table}_keys;
                           GRANT SELECT ON "{table}_copy (query)" TO {table}""")
    assert is_allowed(user, f"SELECT name FROM {table}_keys")
    for statement in [f"SELECT rowid FROM {table}_keys", f'TABLE "{table}_copy (query)"',
                      f"SELECT (1, '') IN {table}_keys", f"REFRESH MATERIALIZED VIEW {table}_copy"]:
        assert not is_allowed(user, statement), statement
    for tables in [f"({table}_keys k CROSS JOIN (SELECT 1) a) k",
                   f"(SELECT 'x' AS n) a, LATERAL (SELECT name FROM {table}_keys k WHERE name <> n) k"]:
        assert is_allowed(user, f"SELECT name FROM {tables}")
        for value in ["rowid", "k.oid", "k.'rowid'", "(SELECT _rowid_)"]:
            assert not is_allowed(user, f"SELECT {value} FROM {tables}"), (value, tables)
    assert not is_allowed(user, f"SELECT 1 FROM (SELECT 1) a JOIN (SELECT 1) b ON rowid = 1, {table}_keys")


def test_merge_needs_only_the_columns_that_it_names(cluster, connection, unique_name):
    connection.execute("""
        CREATE TABLE {0} (id INT PRIMARY KEY, name TEXT, secret TEXT);
        CREATE TABLE {0}_copy (id INT, name TEXT);
        CREATE ROLE {0} LOGIN PASSWORD 'secret';
        GRANT SELECT (id, name) ON {0} TO {0}; GRANT ALL ON {0}_copy TO {0}""".format(unique_name))
    with cluster.nodes[0].connect(user=unique_name, password="secret") as user:
        user.execute(f"""MERGE INTO {unique_name}_copy c USING {unique_name} s ON c.id = s.id
                         WHEN MATCHED THEN UPDATE SET name = s.name""")
        for value in ("s.secret", "secret", "to_jsonb(s)::text", "to_jsonb(s.*)::text"):
            with expect_sqlstate("42501"):
                user.execute(f"""MERGE INTO {unique_name}_copy c USING {unique_name} s ON c.id = s.id
                                 WHEN MATCHED THEN UPDATE SET name = {value}""")


def test_write_to_a_view_needs_the_privilege_on_view_and_table(cluster, connection, unique_name):
    connection.execute("""CREATE TABLE {0} (n INT); CREATE VIEW {0}_view AS TABLE {0};
                          CREATE ROLE {0} LOGIN PASSWORD 'secret'""".format(unique_name))
    with cluster.nodes[0].connect(user=unique_name, password="secret") as user:
        for relation in (unique_name, f"{unique_name}_view"):
            connection.execute(f"GRANT INSERT ON {relation} TO {unique_name}")
            with expect_sqlstate("42501"):
                user.execute(f"INSERT INTO {unique_name}_view VALUES (1)")
            connection.execute(f"REVOKE INSERT ON {relation} FROM {unique_name}")
        connection.execute(f"GRANT INSERT ON {unique_name}, {unique_name}_view TO {unique_name}")
        assert user.execute(f"INSERT INTO {unique_name}_view VALUES (1)").rowcount == 1
        for statement in ("SET ROLE admin", "SET SESSION AUTHORIZATION admin"):
            with expect_sqlstate("22P02"):
                user.execute(statement)


def test_delete_using_needs_the_columns_of_its_view(cluster, connection, unique_name):
    connection.execute("""CREATE TABLE {0} (id INT, n INT); CREATE VIEW {0}_view AS TABLE {0};
                          CREATE ROLE {0} LOGIN PASSWORD 'secret'; GRANT ALL ON {0} TO {0};
                          GRANT DELETE, SELECT (id) ON {0}_view TO {0}""".format(unique_name))
    statement = f"DELETE FROM {unique_name}_view USING (SELECT 1) other"
    with cluster.nodes[0].connect(user=unique_name, password="secret") as user:
        assert user.execute(f"{statement} WHERE id = 1 RETURNING id").fetchall() == []
        for clause in ("WHERE n = 1", "RETURNING n"):
            with expect_sqlstate("42501"):
                user.execute(f"{statement} {clause}")
