"""Stored procedures."""

from support.sql import expect_sqlstate


def test_call_returns_the_rows_of_the_last_statement(cluster, connection, table):
    connection.execute(f"""CREATE PROCEDURE {table}_add(id INTEGER, value TEXT) AS $$
        INSERT INTO {table} VALUES (:id, :value);
        SELECT id, upper(value) FROM {table} ORDER BY id;
    $$""")
    assert connection.execute(f"CALL {table}_add(1, 'a;b')").fetchall() == [(1, "A;B")]
    assert cluster.nodes[0].query(f"CALL {table}_add(%s, %s)", 2, "it's") == [(1, "A;B"), (2, "IT'S")]


def test_call_without_result_columns_returns_no_rows(connection, table):
    connection.execute(f"CREATE PROCEDURE {table}_add() AS $$ INSERT INTO {table} VALUES (1, 'a'); $$")
    assert connection.execute(f"CALL {table}_add()").description is None


def test_replace_and_drop_take_effect_on_every_node(cluster, connection, unique_name):
    connection.execute(f"CREATE PROCEDURE {unique_name}() AS $$ SELECT 1; $$")
    assert cluster.query_replicas(f"CALL {unique_name}()") == [(1,)]
    with expect_sqlstate("42723"):
        connection.execute(f"CREATE PROCEDURE {unique_name}() AS $$ SELECT 2; $$")
    connection.execute(f"CREATE OR REPLACE PROCEDURE {unique_name}() AS $$ SELECT 2; $$")
    assert cluster.query_replicas(f"CALL {unique_name}()") == [(2,)]

    connection.execute(f"DROP PROCEDURE {unique_name}")
    connection.execute(f"DROP PROCEDURE IF EXISTS {unique_name}")
    for statement in (f"CALL {unique_name}()", f"DROP PROCEDURE {unique_name}"):
        with expect_sqlstate("42883"):
            cluster.nodes[0].query(statement)


def test_arguments_must_match_the_signature(connection, unique_name):
    connection.execute(f"CREATE PROCEDURE {unique_name}(number INTEGER) AS $$ SELECT :number; $$")
    with expect_sqlstate("42883"):
        connection.execute(f"CALL {unique_name}(1, 2)")
    with expect_sqlstate("22P02"):
        connection.execute(f"CALL {unique_name}('one')")


def test_fail_undoes_the_whole_call(cluster, connection, table):
    connection.execute(f"""CREATE PROCEDURE {table}_add(id INTEGER) AS $$
        INSERT INTO {table} VALUES (:id, 'a');
        SELECT fail('too large') WHERE :id > 10;
    $$""")
    connection.execute(f"CALL {table}_add(1)")
    with expect_sqlstate("P0001"):
        connection.execute(f"CALL {table}_add(11)")
    assert cluster.query_replicas(f"SELECT id FROM {table}") == [(1,)]


def test_raise_in_a_trigger_aborts_the_command(connection, table):
    connection.execute(f"""CREATE TRIGGER {table}_check AFTER INSERT ON {table} WHEN new.id = 2
        BEGIN SELECT RAISE(FAIL, 'refused'); END""")
    with expect_sqlstate("P0001"):
        connection.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    assert connection.execute(f"SELECT * FROM {table}").fetchall() == []


def test_renamed_column_does_not_become_the_parameter_of_its_name(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    connection.execute(f"CREATE PROCEDURE {table}(id INT) AS $$ DELETE FROM {table} WHERE id = :id $$")
    connection.execute(f"ALTER TABLE {table} RENAME id TO number")
    with expect_sqlstate("42703"):
        connection.execute(f"CALL {table}(1)")
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (2,)
