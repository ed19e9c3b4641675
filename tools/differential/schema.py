"""The tables that generated statements use. Their rows are the same for every seed."""

import random
from dataclasses import dataclass

from differential.values import TYPES, quote_text


@dataclass(frozen=True)
class Column:
    name: str
    type_name: str
    declaration: str = ""


EDGE_ROW_COUNT = 100
VALUE_COLUMNS = [Column(*definition.split(" ", 2)) for definition in (
    "i int INTEGER", "k int BIGINT", "h int SMALLINT", "n numeric NUMERIC(12,2)", "m numeric NUMERIC",
    "r float DOUBLE PRECISION", "s text TEXT", "v text VARCHAR(8)", "b bool BOOLEAN", "d date DATE",
    "tm time TIME", "ts timestamp TIMESTAMP", "tz timestamptz TIMESTAMPTZ", "u uuid UUID", "y bytea BYTEA",
    "jb jsonb JSONB", "j json JSON")]
_KEY = Column("id", "int", "INTEGER PRIMARY KEY")

TABLES = {
    "edges": [_KEY, *VALUE_COLUMNS],
    "plain": [_KEY, *VALUE_COLUMNS],
    "keyed": [Column("id", "int", "BIGINT PRIMARY KEY"), *VALUE_COLUMNS],
    "parent": [_KEY, Column("s", "text", "TEXT UNIQUE"), Column("d", "date", "DATE DEFAULT '2025-01-01'"),
               Column("n", "numeric", "NUMERIC(6,2) NOT NULL DEFAULT 1.5 CHECK (n > -10)")],
    "child": [_KEY, Column("i", "int", "INTEGER REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE"),
              Column("k", "int", "BIGINT REFERENCES child ON DELETE SET NULL"),
              Column("b", "bool", "BOOLEAN NOT NULL DEFAULT false")],
}
_VIEW = "CREATE VIEW totals AS SELECT i AS id, sum(n) AS n, count(*) AS k, max(d) AS d FROM keyed GROUP BY i"
# The relations that hold only common values.
RELATIONS = {name: columns for name, columns in TABLES.items() if name != "edges"} | {
    "totals": [Column("id", "int"), Column("n", "numeric"), Column("k", "int"), Column("d", "date")]}
_INDEXES = ("(i, n)", "(k DESC)", "(n)", "(m)", "(r)", "(s)", "(lower(v))", "(d, s DESC)", "(ts)", "(tz)",
            "(u)", "(h) WHERE b", "(v) WHERE i > 1")
_CONSTRAINED_ROWS = {
    "parent": "(1, 'a', '2024-01-31', 0.10), (2, 'B', NULL, 19.99), (3, NULL, '2025-01-01', -2.50), "
              "(7, 'abc', '2025-01-01', 0.10)",
    "child": "(1, 1, NULL, true), (2, 1, 1, false), (3, 2, 2, true), "
             "(9, NULL, 2, false), (10, 7, NULL, true)",
}


def make_insert(table: str) -> str:
    generator = random.Random(table)

    def choose_value(column: Column) -> str:
        sql_type = TYPES[column.type_name]
        value = generator.choice(sql_type.common_values + sql_type.edge_values * (table == "edges"))
        if column.name == "k" and table == "edges" and generator.random() < 0.3:
            value = str(generator.choice((2**63 - 1, -2**63, 2**53 + 1, 2**31)))
        return quote_text(None if generator.random() < 0.15 else value + "+00" * (column.name == "tz"))

    rows = _CONSTRAINED_ROWS.get(table) or ", ".join(
        f"({key + 1}, {', '.join(map(choose_value, VALUE_COLUMNS))})"
        for key in range({"edges": EDGE_ROW_COUNT, "plain": 7, "keyed": 12}[table]))
    return f"INSERT INTO {table} VALUES {rows}"


def list_schema_statements() -> list[str]:
    tables = [f"CREATE TABLE {table} "
              f"({', '.join(f'{column.name} {column.declaration}' for column in columns)})"
              for table, columns in TABLES.items()]
    indexes = [f"CREATE INDEX keyed_{number} ON keyed {index}" for number, index in enumerate(_INDEXES)]
    return [*tables, *indexes, _VIEW, *map(make_insert, TABLES)]


def qualify_columns(alias: str, columns: list[Column]) -> list[Column]:
    return [Column(f"{alias}.{column.name}", column.type_name, column.declaration) for column in columns]
