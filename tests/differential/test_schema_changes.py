"""Random sequences of schema changes and writes leave the same tables in PostgreSQL and in a cluster."""

import os
import random

import psycopg
import pytest

SEED_COUNT = int(os.environ.get("QUORATE_SCHEMA_SEED_COUNT", 10))
PLACEHOLDERS = {
    "table": ["One", "two", '"Th ree"', "other.one"],
    "column": ["a", "B", "c", '"d d"'],
    "type": ["INT", "BIGINT", "SMALLINT", "NUMERIC(6,1)", "NUMERIC", "TEXT", "VARCHAR(3)", "FLOAT"],
    "value": ["1", "2", "3", "10", "200", "NULL"],
    "name": ["first", "second", "third"],
    "view": ["Early", "late"],
    "cascade": ["", "CASCADE"],
    "action": ["", "ON DELETE CASCADE", "ON DELETE SET NULL", "ON UPDATE CASCADE"],
    "option": ["", "", "PRIMARY KEY NOT NULL", "UNIQUE", "DEFAULT 7", "DEFAULT 7 NOT NULL",
               "GENERATED ALWAYS AS (kept + 1) STORED"],
}
TEMPLATES = [
    *["CREATE TABLE $table (kept INT, a $type $option, B $type DEFAULT 5, c $type)"] * 3,
    *["INSERT INTO $table (a) VALUES ($value)"] * 4,
    *["INSERT INTO $table (a, b, c) VALUES ($value, $value, $value)"] * 4,
    "UPDATE $table SET $column = $value WHERE $column = '2'",
    "UPDATE $table SET kept = 1",
    "DELETE FROM $table WHERE $column = '1'",
    *["ALTER TABLE $table ADD $column $type $option", "ALTER TABLE $table ALTER $column TYPE $type"] * 2,
    "ALTER TABLE $table DROP $column $cascade",
    "ALTER TABLE $table RENAME $column TO $column",
    "ALTER TABLE $table RENAME TO two",
    "ALTER TABLE $table ALTER $column TYPE BIGINT USING length($column::text)",
    "ALTER TABLE $table ALTER $column SET DEFAULT $value",
    "ALTER TABLE $table ALTER $column DROP DEFAULT",
    "ALTER TABLE $table ALTER $column SET NOT NULL",
    "ALTER TABLE $table ALTER $column DROP NOT NULL",
    "ALTER TABLE $table ADD PRIMARY KEY ($column)",
    "ALTER TABLE $table ADD CONSTRAINT $name UNIQUE ($column)",
    "ALTER TABLE $table ADD CHECK ($column::text <> '3')",
    "ALTER TABLE $table ADD CONSTRAINT $name FOREIGN KEY ($column) REFERENCES $table (a) $action",
    "ALTER TABLE $table DROP CONSTRAINT $name $cascade",
    "ALTER TABLE $table DROP CONSTRAINT one_pkey $cascade",
    "ALTER TABLE $table RENAME CONSTRAINT $name TO $name",
    "CREATE INDEX ON $table ($column, kept)",
    "CREATE UNIQUE INDEX $name ON $table ($column) WHERE $column IS NOT NULL",
    "DROP INDEX $name",
    "CREATE OR REPLACE VIEW $view AS SELECT * FROM $table",
    "CREATE VIEW $view AS SELECT $column FROM $table ORDER BY 1 LIMIT 2",
    "CREATE VIEW late AS SELECT * FROM Early",
    "DROP VIEW $view $cascade",
    "ALTER INDEX $name RENAME TO $name",
    "ALTER TABLE $table ADD FOREIGN KEY ($column) REFERENCES $table $action",
    "DROP TABLE $table $cascade",
    "TRUNCATE $table $cascade",
]
CATALOG_QUERIES = [
    """SELECT attrelid::regclass::text, attname::text, attnum, format_type(atttypid, atttypmod), attnotnull
       FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
       WHERE attrelid >= 16384 AND relkind IN ('r', 'v') AND attnum > 0 AND NOT attisdropped""",
    """SELECT conrelid::regclass::text, CASE WHEN contype IN ('p', 'u') THEN conname::text ELSE '' END,
              contype, conkey
       FROM pg_constraint WHERE conrelid >= 16384 AND contype <> 'n'""",
    "SELECT indexname::text FROM pg_indexes WHERE schemaname IN ('public', 'other')",
]


def draw_statement(generator):
    statement = generator.choice(TEMPLATES)
    for name, choices in PLACEHOLDERS.items():
        while f"${name}" in statement:
            statement = statement.replace(f"${name}", generator.choice(choices), 1)
    return statement


def read_state(connection):
    catalog = [sorted(connection.execute(query)) for query in CATALOG_QUERIES]
    relations = sorted({row[0] for row in catalog[0]})
    return catalog, [sorted(map(repr, connection.execute(f"SELECT * FROM {name}"))) for name in relations]


def try_statement(connection, statement):
    """Returns the error, if any. The statement can be undone with ROLLBACK TO attempt."""
    connection.execute("SAVEPOINT attempt")
    try:
        connection.execute(statement)
    except psycopg.DatabaseError as error:
        return error


def is_known_difference(expected, actual):
    """PostgreSQL keeps the earlier types of literals and casts, and binds a foreign key to one unique key."""
    if actual:
        return actual.sqlstate == "0A000" or "generated columns cannot be part" in str(actual)
    return any(text in str(expected) for text in ("operator does not exist", "default for", "on index"))


def compare_statements(postgres, quorate, seed, commits):
    generator = random.Random(seed)
    script = ["CREATE SCHEMA other"]
    for connection in postgres, quorate:
        connection.execute(script[0])
    for _ in range(300):
        statement = draw_statement(generator)
        expected = try_statement(postgres, statement)
        actual = try_statement(quorate, statement)
        assert bool(actual) == bool(expected) or is_known_difference(expected, actual), (
            f"{'; '.join(script)}; {statement}: {expected!r}, {actual!r}")
        for connection in postgres, quorate:
            if actual or expected:
                connection.execute("ROLLBACK TO attempt")
            connection.execute("RELEASE attempt")
            if commits:
                connection.commit()
        if not actual and not expected:
            script.append(statement)
            assert read_state(quorate) == read_state(postgres), "; ".join(script)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_schema_changes_leave_the_same_state(postgres_database, cluster, seed):
    with (psycopg.connect(postgres_database, prepare_threshold=None) as postgres,
          psycopg.connect(cluster.nodes[-1].connection_string, prepare_threshold=None) as quorate):
        try:
            compare_statements(postgres, quorate, seed, commits=False)
        finally:
            postgres.rollback()
            quorate.rollback()


@pytest.mark.parametrize("seed", range(SEED_COUNT // 3))
def test_schema_changes_in_steps_leave_the_same_state(postgres_database, start_cluster, seed):
    node = start_cluster("--layout", "1", "--no-emulation").nodes[0]
    with (psycopg.connect(postgres_database, prepare_threshold=None) as postgres,
          psycopg.connect(node.connection_string, prepare_threshold=None,
                          options="-c quorate.stepped_change_threshold=0") as quorate):
        try:
            compare_statements(postgres, quorate, seed, commits=True)
        finally:
            postgres.rollback()
            postgres.execute("DROP SCHEMA IF EXISTS other, public CASCADE; CREATE SCHEMA public")
            postgres.commit()
