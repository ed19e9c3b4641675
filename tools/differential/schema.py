"""The tables that generated statements use. Their rows are the same for every seed."""

import random
from dataclasses import dataclass
from typing import Iterable

from differential.values import TYPES, quote_text


@dataclass(frozen=True)
class Column:
    name: str
    type_name: str
    declaration: str = ""


EDGE_ROW_COUNT = 100
ROW_COUNTS = {"edges": EDGE_ROW_COUNT, "plain": 7, "keyed": 12, "parent": 4, "child": 5, "medium": 30,
              "large": 200}
VALUE_COLUMNS = [Column(*definition.split(" ", 2)) for definition in (
    "i int INTEGER", "k int BIGINT", "h int SMALLINT", "n numeric NUMERIC(12,2)", "m numeric NUMERIC",
    "r float DOUBLE PRECISION", "s text TEXT", "v text VARCHAR(8)", "b bool BOOLEAN", "d date DATE",
    "tm time TIME", "ts timestamp TIMESTAMP", "tz timestamptz TIMESTAMPTZ", "u uuid UUID", "y bytea BYTEA",
    "f float REAL", "w numeric NUMERIC(22,6)", "c text CHAR(8)", "jb jsonb JSONB", "j json JSON")]
_KEY = Column("id", "int", "INTEGER PRIMARY KEY")

TABLES = {
    "edges": [_KEY, *VALUE_COLUMNS],
    "plain": [_KEY, *VALUE_COLUMNS],
    "keyed": [Column("id", "int", "BIGINT PRIMARY KEY"), *VALUE_COLUMNS],
    "medium": [_KEY, *VALUE_COLUMNS],
    "large": [_KEY, *VALUE_COLUMNS],
    "parent": [_KEY, Column("s", "text", "TEXT UNIQUE"), Column("d", "date", "DATE DEFAULT '2025-01-01'"),
               Column("n", "numeric", "NUMERIC(6,2) NOT NULL DEFAULT 1.5 CHECK (n > -10)")],
    "child": [_KEY, Column("i", "int", "INTEGER REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE"),
              Column("k", "int", "BIGINT REFERENCES child ON DELETE SET NULL"),
              Column("b", "bool", "BOOLEAN NOT NULL DEFAULT false")],
}
_VIEW = "CREATE VIEW totals AS SELECT i AS id, sum(n) AS n, count(*) AS k, max(d) AS d FROM keyed GROUP BY i"
# The small relations that hold only common values.
RELATIONS = {name: TABLES[name] for name in ("plain", "keyed", "parent", "child")} | {
    "totals": [Column("id", "int"), Column("n", "numeric"), Column("k", "int"), Column("d", "date")]}
_INDEXES = ("(i, n)", "(k DESC)", "(n)", "(m)", "(r)", "(s)", "(lower(v))", "(d, s DESC)", "(ts)", "(tz)",
            "(u)", "(w)", "(c)", "(h) WHERE b", "(v) WHERE i > 1")
# By column: values that a double cannot tell from their neighbors, or that 32 bits cannot hold.
_WIDE_VALUES = {
    "k": list(map(str, (2**63 - 1, 2**63 - 2, -2**63, 2**53 + 1, 2**53, 2**31))),
    "w": ["9007199254740993", "9007199254740992", "1234567890123456.000001", "1234567890123456.000002"],
    "m": ["9007199254740993", "9007199254740992.0", "0.1000000000000000001", "1.500"],
}
_CONSTRAINED_ROWS = {
    "parent": "(1, 'a', '2024-01-31', 0.10), (2, 'B', NULL, 19.99), (3, NULL, '2025-01-01', -2.50), "
              "(7, 'abc', '2025-01-01', 0.10)",
    "child": "(1, 1, NULL, true), (2, 1, 1, false), (3, 2, 2, true), "
             "(9, NULL, 2, false), (10, 7, NULL, true)",
}


def list_column_values(column: Column, has_edge_values: bool) -> list[str]:
    sql_type = TYPES[column.type_name]
    edge_values = sql_type.edge_values + _WIDE_VALUES.get(column.name, [])
    if column.declaration == "REAL":
        edge_values = [value for value in edge_values if abs(float(value)) < 1e38]
    return sql_type.common_values + edge_values * has_edge_values


def choose_repeated_value(generator: random.Random, column: Column) -> str:
    """Returns one of four values, so that a search of several columns finds rows."""
    values = TYPES[column.type_name].common_values[:4]
    return generator.choices(values, (4, 3, 1, 1)[:len(values)])[0]


def define_columns(columns: Iterable[Column]) -> str:
    return ", ".join(f"{column.name} {column.declaration}" for column in columns)


def make_insert(table: str) -> str:
    generator = random.Random(table)

    def choose_value(column: Column) -> str:
        value = (choose_repeated_value(generator, column) if table in ("medium", "large")
                 else generator.choice(list_column_values(column, table == "edges")))
        return quote_text(None if generator.random() < 0.15 else value + "+00" * (column.name == "tz"))

    rows = _CONSTRAINED_ROWS.get(table) or ", ".join(
        f"({key + 1}, {', '.join(map(choose_value, VALUE_COLUMNS))})"
        for key in range(ROW_COUNTS[table]))
    return f"INSERT INTO {table} VALUES {rows}"


def list_schema_statements(is_postgres: bool) -> list[str]:
    """The procedure store_x writes its argument to the column x of `received`."""
    tables = [f"CREATE TABLE {table} ({define_columns(columns)})"
              for table, columns in (TABLES | {"received": TABLES["plain"]}).items()]
    indexes = [f"CREATE INDEX keyed_{number} ON keyed {index}" for number, index in enumerate(_INDEXES)]
    procedures = [f"CREATE PROCEDURE store_{column.name}(number INTEGER, argument {column.declaration}) AS $$"
                  f"INSERT INTO received (id, {column.name}) VALUES (:number, :argument)$$"
                  for column in VALUE_COLUMNS if not is_postgres]
    extensions = ["CREATE EXTENSION pg_trgm"] if is_postgres else []  # Quorate has its function built in.
    return [*extensions, *tables, *indexes, _VIEW, *procedures, *map(make_insert, TABLES)]


def qualify_columns(alias: str, columns: list[Column]) -> list[Column]:
    return [Column(f"{alias}.{column.name}", column.type_name, column.declaration) for column in columns]
