"""A session's search path and its temporary tables decide what an unqualified name means."""

import psycopg
import pytest

from support.sql import expect_sqlstate
from support.waiting import wait_until

# Each table exists in three schemas, and has a column with the name of another table.
DEFINITIONS = """
    CREATE TYPE mood AS ENUM ('{0}');
    CREATE TABLE a (id SERIAL PRIMARY KEY, b TEXT DEFAULT '{0}', mood mood DEFAULT '{0}'::mood);
    CREATE TABLE IF NOT EXISTS b (id INT REFERENCES a ON UPDATE CASCADE, a DATE DEFAULT '2026-01-01');
    CREATE INDEX b_by_id ON b (id); CREATE SEQUENCE s START {1} OWNED BY a.id;
    CREATE VIEW v AS SELECT a.b FROM a JOIN b USING (id);
    CREATE FUNCTION f() RETURNS INT LANGUAGE sql AS 'SELECT max(id) FROM a';
    CREATE FUNCTION g() RETURNS INT LANGUAGE sql SET search_path = public AS 'SELECT f() + max(id) FROM b';
    CREATE FUNCTION h() RETURNS INT LANGUAGE sql RETURN f();
    INSERT INTO a (id) VALUES ({1}); INSERT INTO b (id) SELECT id FROM a"""
STATEMENTS = [
    "SELECT f()", "SELECT public.f(), public.g()", "SELECT * FROM public.f()", "SELECT public.h()",
    "SELECT * FROM a, b", "TABLE v", "SELECT a.b FROM ONLY a LEFT JOIN (b CROSS JOIN v) ON true",
    "SELECT extract(year FROM a), a IS DISTINCT FROM a, id IN (SELECT id FROM a) FROM b ORDER BY id, a",
    "SELECT substring(b FROM 1), position(b IN b), (SELECT max(id) FROM b) FROM a FOR UPDATE OF a",
    "WITH a AS (SELECT b || '!' AS b FROM a), c (x) AS (TABLE a) SELECT * FROM a, c, b",
    "WITH RECURSIVE b (n) AS (SELECT id FROM a UNION SELECT n + 1 FROM b WHERE n % 5 > 0) TABLE b",
    "SELECT * FROM (WITH b AS (SELECT 0) TABLE b) x, b, LATERAL (SELECT b FROM a) y, generate_series(1, 1)",
    "INSERT INTO a (id) SELECT id FROM b ON CONFLICT (id) DO UPDATE SET id = a.id, b = a.b RETURNING b",
    "UPDATE b SET id = a.id, a = '2026-02-02' FROM a, v WHERE a.id = b.id RETURNING b.id",
    "WITH a AS (DELETE FROM b USING a WHERE a.id = b.id RETURNING b.id) INSERT INTO b TABLE a RETURNING id",
    "DELETE FROM b USING (a JOIN v USING (b)) WHERE a.id = b.id; INSERT INTO b (id) SELECT id FROM a",
    "SELECT nextval('s'), pg_get_serial_sequence('b', 'id'), 'public.b'::regclass::text, current_schema",
    "SELECT enum_first(NULL::mood)::text, enum_last(CAST(NULL AS mood))::text",
    "SELECT relname::text FROM pg_class WHERE relname IN ('a', 'b') AND pg_table_is_visible(oid) ORDER BY 1",
    "ALTER TABLE b ADD IF NOT EXISTS extra mood", "COMMENT ON COLUMN b.id IS 'x'",
    "SELECT col_description(to_regclass('b'), 1), count(*) FROM b",
]


def run_statement(connection, statement):
    try:
        cursor = connection.execute(statement, prepare=statement.startswith("SELECT a.b"))
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def test_names_lead_to_the_same_objects_as_in_postgres(postgres_database, start_cluster):
    steps = []
    for number, schema in enumerate(["public", "one", '"Two"'], start=1):
        steps += [f"CREATE SCHEMA IF NOT EXISTS {schema}", f"SET search_path = {schema}",
                  DEFINITIONS.format(schema, 100 * number + 1)]
    for path in ["one", '"Two", public', "missing, public, one", '"$user", one', "missing", "DEFAULT"]:
        steps += [f"SET search_path TO {path}", *STATEMENTS]
    steps += ["CREATE TEMP TABLE b AS TABLE one.b", *STATEMENTS, "SET search_path = one", *STATEMENTS,
              "SET search_path = public, pg_temp", *STATEMENTS, "SET search_path = one",
              "CREATE TABLE public.tree (id INT PRIMARY KEY)",
              "CREATE TABLE tree (id INT PRIMARY KEY, parent_id INT REFERENCES tree)",
              "INSERT INTO tree VALUES (1, 1)", "ANALYZE tree", "ANALYZE b",
              "CREATE TEMP TABLE tree (id INT PRIMARY KEY, parent_id INT REFERENCES tree)",
              "CREATE TABLE copy_of_a (LIKE a INCLUDING ALL); TABLE copy_of_a",
              "INSERT INTO tree VALUES (2, 2)", "SELECT 1 FROM a JOIN v ON ARRAY[a.b] && ARRAY['x', 'b']",
              "DROP TABLE b", "TRUNCATE b, a", "DROP VIEW v", "TABLE v", "TABLE public.v"]
    with (psycopg.connect(postgres_database, autocommit=True) as postgres,
          start_cluster("--layout", "1").nodes[0].connect() as quorate):
        for index, statement in enumerate(steps):
            expected, actual = (run_statement(connection, statement) for connection in (postgres, quorate))
            # Sequences have gaps.
            if "nextval" in statement and isinstance(expected, list) and isinstance(actual, list):
                expected, actual = ((rows[0][0] // 100, rows[0][1:]) for rows in (expected, actual))
            assert actual == expected, (index, statement)


def count_temporary_tables(node):
    return node.query("SELECT count(*) FROM pg_class WHERE relpersistence = 't' AND relkind = 'r'")[0][0]


def test_sessions_have_their_own_temporary_tables(cluster, table):
    with cluster.nodes[0].connect() as first, cluster.nodes[-1].connect() as second:
        for key, connection in enumerate([first, second]):
            connection.execute(f"CREATE TEMP TABLE {table} (id INT)")
            connection.execute(f"INSERT INTO {table} VALUES (%s)", [key])
            connection.execute(f"CREATE VIEW {table}_view AS TABLE pg_temp.{table}")
        assert [connection.execute(f"TABLE {table}_view").fetchall() for connection in (first, second)] == [
            [(0,)], [(1,)]]
        with expect_sqlstate("42P16"):
            first.execute(f"CREATE TABLE {table}_child (id INT REFERENCES {table})")
        first.execute("DISCARD ALL")
        assert first.execute(f"TABLE {table}").fetchall() == []
    wait_until(lambda: count_temporary_tables(cluster.nodes[0]) == 0, "the temporary tables to be dropped")


@pytest.mark.parametrize("is_whole", [False, True])
def test_table_is_dropped_on_commit(connection, table, is_whole):
    statements = ["CREATE TEMPORARY TABLE staged (id INT) ON COMMIT DROP", "INSERT INTO staged VALUES (1)",
                  f"INSERT INTO {table} (id) TABLE staged"]
    with connection.transaction():
        for statement in ["; ".join(statements)] if is_whole else statements:
            connection.execute(statement)
    assert connection.execute(f"SELECT id FROM {table}").fetchall() == [(1,)]
    with expect_sqlstate("42P01"):
        connection.execute("TABLE staged")


def test_ordinary_user_changes_only_its_temporary_tables(cluster, connection, table):
    connection.execute(f"CREATE ROLE {table} LOGIN PASSWORD 'secret'")
    with cluster.nodes[0].connect(user=table, password="secret") as user:
        user.execute("CREATE TEMP TABLE staged (id SERIAL PRIMARY KEY); CREATE INDEX ON staged (id)")
        with user.cursor().copy("COPY staged FROM STDIN") as copy:
            copy.write_row([5])
        assert user.execute("TABLE staged").fetchall() == [(5,)]
        for statement in [f"CREATE TEMP TABLE t AS TABLE {table}", f"CREATE TEMP VIEW v AS TABLE {table}",
                          f"DROP TABLE staged, {table}", "CREATE TABLE permanent AS TABLE staged",
                          f"CREATE TEMP TABLE child (id INT REFERENCES {table})",
                          f"DROP TABLE staged, '{table}'", "CREATE TABLE 'permanent' AS TABLE staged",
                          f"CREATE TEMP TABLE child (id INT REFERENCES '{table}')"]:
            with expect_sqlstate("42501"):
                user.execute(statement)
    wait_until(lambda: count_temporary_tables(cluster.nodes[0]) == 0, "the temporary table to be dropped")


def test_permanent_table_is_not_written_in_place_of_a_temporary_one(cluster, table):
    with cluster.nodes[0].connect() as connection:
        connection.execute(f"INSERT INTO {table} (id) VALUES (1); CREATE TEMP TABLE {table} (id INT)")
        with expect_sqlstate("0A000"):
            connection.execute(f"DO $$ BEGIN DELETE FROM {table}; END $$")
        connection.execute(f"DO $$ BEGIN UPDATE public.{table} SET id = 2; END $$")
        connection.execute(f"DELETE FROM '{table}'")
        connection.execute(f"DROP TABLE IF EXISTS '{table}'")
        assert connection.execute(f"SELECT id FROM {table}").fetchall() == [(2,)]


def test_computed_sequence_name_is_refused_under_a_path(connection, unique_name):
    connection.execute(f"""CREATE SCHEMA {unique_name}; CREATE SEQUENCE {unique_name}_s;
                           CREATE SEQUENCE {unique_name}.{unique_name}_s""")
    with expect_sqlstate("0A000"), connection.transaction():
        connection.execute(f"SET LOCAL search_path = {unique_name}")
        connection.execute(f"SELECT nextval('{unique_name}' || '_s')")


def test_revoked_rows_are_not_readable_in_a_temporary_copy(cluster, table):
    with cluster.nodes[0].connect() as admin:
        admin.execute(f"CREATE USER {table} PASSWORD 'secret' ROLE read_only")
        admin.execute(f"REVOKE SELECT ON {table} FROM {table}; CREATE TEMP TABLE staged AS TABLE {table}")
        [(schema,)] = admin.execute("SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()")
        with cluster.nodes[0].connect(user=table, password="secret") as user, expect_sqlstate("42501"):
            user.execute(f"TABLE {schema}.staged")


def test_tables_of_a_crashed_node_are_dropped_after_its_restart(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    crashed, surviving = cluster.nodes[:2]
    with crashed.connect() as lost, surviving.connect() as kept:
        for connection in lost, kept:
            connection.execute("CREATE TEMP TABLE staged AS SELECT 1 AS id")
        cluster.control(f"kill {crashed.name}")
        cluster.control(f"start {crashed.name}")
        wait_until(crashed.is_healthy, "the node to serve")
        with crashed.connect() as connection:
            connection.execute("CREATE TEMP TABLE staged AS SELECT 2 AS id")
            wait_until(lambda: count_temporary_tables(crashed) == 2, "the lost session's table to be dropped")
        assert kept.execute("TABLE staged").fetchall() == [(1,)]


def test_schema_with_the_name_of_the_user_comes_first(cluster, connection, table):
    connection.execute(f"CREATE USER {table} PASSWORD 'secret' ROLE admin")
    query = f"SELECT current_schema, count(*) FROM {table}"
    with cluster.nodes[0].connect(user=table, password="secret") as creator:
        creator.execute(f"CREATE SCHEMA {table}; CREATE TABLE {table} AS SELECT 1 AS id")
        with cluster.nodes[0].connect(user=table, password="secret") as later:
            assert [user.execute(query).fetchone() for user in (creator, later)] == [(table, 1)] * 2
        creator.execute("SET search_path = public")
        assert creator.execute(query).fetchone() == connection.execute(query).fetchone() == ("public", 0)


def test_view_definition_omits_the_temporary_schema(cluster):
    with cluster.nodes[0].connect() as connection:
        connection.execute("CREATE TEMP TABLE staged (id INT); CREATE VIEW v AS SELECT id FROM staged")
        assert connection.execute("SELECT pg_get_viewdef('v')").fetchone() == (" SELECT id FROM staged;",)


def test_rename_does_not_redirect_a_standard_function_body(connection, unique_name):
    connection.execute("""
        CREATE TABLE {0} AS SELECT 1 AS n, 2 AS unused;
        CREATE FUNCTION {0}_max() RETURNS INT RETURN (SELECT max(n) FROM {0});
        CREATE FUNCTION {0}_min() RETURNS INT LANGUAGE sql AS 'SELECT min(n) FROM {0}';
        ALTER TABLE {0} RENAME unused TO other""".format(unique_name))
    for action in [f"RENAME TO {unique_name}_old", "RENAME n TO m"]:
        with expect_sqlstate("2BP01"):
            connection.execute(f"ALTER TABLE {unique_name} {action}")
    assert connection.execute(f"SELECT {unique_name}_max()").fetchall() == [(1,)]
    connection.execute(f"DROP FUNCTION {unique_name}_max; ALTER TABLE {unique_name} RENAME n TO m")
