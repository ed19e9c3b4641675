"""A statement under a search path, or beside temporary tables, equals its fully qualified form.

Each seed names two tables, two columns and an alias after keywords. The tables exist in `public` too, with
other rows.
"""

import random
from pathlib import Path

import psycopg
import pytest

WORDS = ["rows", "merge", "set", "values", "key", "data", "type", "of", "first", "range", "update", "insert",
         "delete", "before", "index", "recursive", "ordinality", "time", "zone", "materialized", "name",
         "owned", "conflict", "nowait", "share", "filter", "over", "partition", "matched", "sequence",
         "returns"]
# A name in angle brackets is that of an object.
STATEMENTS = [
    "SELECT count(*), sum({x}) AS {a} FROM <{t}>",
    "SELECT {y}, {x} FROM <{t}>",
    "SELECT {t}.{x} FROM <{t}>, <{u}>",
    "SELECT {a}.{y} FROM <{t}> {a}, <{u}>",
    "SELECT {u}.{y} FROM <{t}> AS {a}, <{u}> WHERE {a}.{x} IS DISTINCT FROM 0",
    "SELECT {u}.{y} FROM (SELECT 1) p JOIN <{t}> ON {x} = 1, <{u}>",
    "SELECT count(*) FROM <{t}> p JOIN <{u}> q JOIN <{t}> r ON q.{y} = r.{y} ON p.{y} = r.{y} + 0, <{u}>",
    "TABLE <{t}> UNION DISTINCT TABLE <{u}> ORDER BY 2",
    "WITH {t} AS (SELECT {x}, {y} + 1 AS {y} FROM <{t}>) SELECT * FROM {t}, <{u}>",
    "WITH RECURSIVE p AS (TABLE {t}), {t} AS (TABLE <{u}>) TABLE p",
    "SELECT * FROM (WITH {u} AS (SELECT 0) TABLE {u}) p, <{u}>",
    "SELECT substring({y}::text FROM {x}), (SELECT max({y}) AS {x} FROM <{u}>) FROM <{t}>",
    "SELECT sum({y}) OVER (ORDER BY {x} ROWS CURRENT ROW) AS {a} FROM <{t}>",
    "SELECT * FROM jsonb_populate_record(NULL::<{t}>, '{{}}')",
    "SELECT * FROM jsonb_to_record('{{\"m\": \"tenant\"}}') AS {a} (m <mood>)",
    "UPDATE <{t}> SET {y} = {u}.{x} FROM <{u}> RETURNING {u}.{y}",
    "UPDATE <{t}> SET {x} = 2 WITH (priority = 'low') RETURNING (SELECT {y} FROM <{u}>)",
    "DELETE FROM <{t}> USING <{u}> WHERE {u}.{y} > 100 RETURNING {t}.{y}",
    "INSERT INTO <{t}> SELECT {y}, {x} FROM <{u}> RETURNING *",
    "MERGE INTO <{t}> USING <{u}> ON true WHEN MATCHED THEN UPDATE SET {x} = {u}.{y} RETURNING {t}.*",
    "CREATE TABLE <copied> AS SELECT {y}, {x} FROM <{t}>; TABLE <copied>",
    "CREATE TABLE <copied> ({x} <mood> DEFAULT 'tenant', LIKE <other>); INSERT INTO <copied> DEFAULT VALUES "
    "RETURNING *",
    "ALTER TABLE <{t}> ALTER {x} TYPE <mood> USING 'tenant'; TABLE <{t}>",
    "CREATE VIEW <shown> AS SELECT {y}, {x} FROM <{t}>; TABLE <shown>",
    "CREATE FUNCTION <listed>() RETURNS SETOF <other> LANGUAGE sql BEGIN ATOMIC SELECT {x} FROM <{t}>; END; "
    "SELECT * FROM <listed>()",
    "CREATE FUNCTION <listed>() RETURNS TABLE ({a} <mood>) LANGUAGE sql AS 'SELECT ''tenant'''; "
    "SELECT * FROM <listed>()",
]


def run_rolled_back(connection, setup, statement):
    """Returns the column names and the texts of the last result, or the SQLSTATE."""
    with connection.transaction(force_rollback=True):
        connection.execute(setup)
        try:
            cursor = connection.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
        while cursor.nextset():
            pass
        result = cursor.pgresult
        return [(result.fname(column), [result.get_value(row, column) for row in range(result.ntuples)])
                for column in range(result.nfields)]


def format_tables(names, prefix, first_value):
    return "; ".join(f'CREATE TABLE {prefix}."{names[table]}" ("{names["x"]}" INT, "{names["y"]}" INT); '
                     f'INSERT INTO {prefix}."{names[table]}" VALUES (1, {first_value + index})'
                     for index, table in enumerate("tu"))


def qualify_names(statement, prefix):
    return statement.replace(" > ", "\0").replace("<", prefix).replace(">", "").replace("\0", " > ")


@pytest.mark.parametrize("schema", ["tenant", "pg_temp"])
def test_statement_equals_its_qualified_form(start_cluster, schema):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("CREATE SCHEMA tenant; CREATE TYPE mood AS ENUM ('public'); CREATE TABLE other (p INT); "
               "CREATE TYPE tenant.mood AS ENUM ('tenant'); CREATE TABLE tenant.other (q INT)")
    statements = [text for text in STATEMENTS
                  if schema == "tenant" or not ("CREATE" in text or "mood" in text)]
    differences, answer_count = [], 0
    with node.connect() as connection:
        for seed, word in enumerate(WORDS):
            # Each word is the column x once.
            others = random.Random(seed).sample([other for other in WORDS if other != word], 4)
            names = dict(zip("xytua", [word, *others]))
            connection.execute(f"{format_tables(names, 'public', 10)}; {format_tables(names, schema, 200)}")
            for template in statements:
                text = template.format(**names)
                expected = run_rolled_back(connection, "SET LOCAL search_path = public",
                                           qualify_names(text, f"{schema}."))
                actual = run_rolled_back(connection, "SET LOCAL search_path = tenant, public",
                                         qualify_names(text, ""))
                # A schema makes a name of some words that Quorate refuses alone.
                if actual != expected and actual != "42601":
                    differences.append((text, expected, actual))
                answer_count += actual == expected and not isinstance(actual, str)
            connection.execute("DROP TABLE " + ", ".join(f'{prefix}."{names[table]}"'
                                                         for prefix in ("public", schema) for table in "tu"))
    assert differences == []
    assert answer_count > 0.6 * len(WORDS) * len(statements)


def test_search_path_changes_no_outcome_of_the_corpus(start_cluster):
    """Under a path that leads to `public` only, finding the names accepts all that the translator does."""
    node = start_cluster("--layout", "1").nodes[0]
    corpus = Path(__file__).parent / "agreement"
    node.query((corpus / "schema.sql").read_text())
    cases = [line for path in sorted(corpus.glob("*.sql")) for line in path.read_text().splitlines()
             if path.stem != "schema" and line and not line.startswith("--") and "\\bind" not in line]
    differences = []
    with node.connect() as connection:
        for case in cases:
            outcomes = [run_rolled_back(connection, f"SET LOCAL search_path = {path}", case)
                        for path in ("public", "public, missing")]
            if isinstance(outcomes[0], str) != isinstance(outcomes[1], str):
                differences.append((case, *outcomes))
    assert differences == []
