"""WITH (request_id = ...) changes neither what a statement means nor what it stores."""

import pytest


@pytest.mark.parametrize("statement", [
    "CREATE FUNCTION {0}_f() RETURNS INT LANGUAGE sql RETURN 1 {1}",
    "CREATE FUNCTION {0}_f() RETURNS INT LANGUAGE sql AS 'SELECT 1' {1};",
    "CREATE FUNCTION {0}_f() RETURNS INT LANGUAGE sql BEGIN ATOMIC SELECT 1; END {1}",
    "UPDATE {0} SET id = 1 RETURNING values {1}",
    "UPDATE {0} SET id = 1 WHERE id = values {1} RETURNING id",
    "CREATE INDEX ON {0} (id) WHERE id > values {1}",
    "CREATE TEMP TABLE staged AS SELECT id FROM {0} WHERE id = values {1}"])
def test_request_and_its_retry_work_under_a_search_path(connection, unique_name, statement):
    connection.execute(f"""CREATE SCHEMA {unique_name}_schema; SET search_path = {unique_name}_schema, public;
                           CREATE TABLE {unique_name} (id INT, values INT)""")
    for _ in range(2):
        text = statement.format(unique_name, f"WITH (request_id = '{unique_name}')")
        connection.execute(text, prepare=True)


@pytest.mark.parametrize("definition, query", [
    ("CREATE VIEW {0}_new AS SELECT id FROM {0}", "SELECT pg_get_viewdef('{0}_new')"),
    ("CREATE UNIQUE INDEX {0}_new ON {0} (id) WHERE id > 0", "SELECT pg_get_indexdef('{0}_new'::regclass)"),
    ("CREATE TRIGGER {0}_new AFTER INSERT ON {0} BEGIN SELECT 1; END",
     "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = '{0}_new'")])
def test_definition_does_not_store_the_clause(connection, table, definition, query):
    with connection.transaction(force_rollback=True):
        connection.execute(definition.format(table))
        [expected] = connection.execute(query.format(table)).fetchall()
    connection.execute(f"{definition.format(table)} WITH (request_id = '{table}')")
    assert connection.execute(query.format(table)).fetchall() == [expected]
