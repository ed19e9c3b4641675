"""Seeded random SQL scripts: schemas, triggers, foreign keys, conflict clauses, savepoints and failures.

Values come from small domains, so that keys collide and references match. Many statements fail by design.
"""

import random
from dataclasses import dataclass, field
from typing import Callable

import psycopg

from support.cluster import Connection

ACTIONS = ["CASCADE", "CASCADE", "SET NULL", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"]
CONFLICT_RESOLUTIONS = ["REPLACE", "REPLACE", "REPLACE", "IGNORE", "FAIL", "ABORT", "ROLLBACK"]
WRITABLE_COLUMNS = ["id", "name", "parent", "amount", "extra"]
INDEX_KEYS = ["parent", "amount DESC", "name COLLATE NOCASE", "parent, amount", "extra", "lower(name)",
              "id + parent", "round(amount, 1)", "amount * 2", "json_array(extra)", "json_quote(extra)",
              "json_object('k', name)", "json_set('{}', '$.k', extra)", "typeof(extra)", "quote(amount)",
              "derived", "json_array(derived)", "typeof(derived)"]
GENERATED_COLUMNS = ["INTEGER AS (id + parent)", "TEXT AS (upper(name))", "AS (json_array(extra))",
                     "REAL AS (parent)", "AS (extra)"]


@dataclass
class ScriptGenerator:
    """Every table has WRITABLE_COLUMNS, and its column `parent` refers to the `id` of some table."""

    seed: int
    prefix: str = "t"  # Starts the name of every object.
    parents: dict[str, str] = field(default_factory=dict)  # The referenced table, by table.

    def __post_init__(self) -> None:
        self._random = random.Random(self.seed)
        self._object_count = 0

    def make_script(self, statement_count: int) -> list[str]:
        """Returns at least statement_count statements for one autocommit connection. No block stays open."""
        script = [self._make_table() for _ in range(self._random.randint(1, 3))]
        script += [self._make_index() for _ in range(3)]
        while len(script) < statement_count:
            script += self._make_block() if self._has_chance(0.08) else [self._make_statement()]
        return script

    def _choose(self, *options: str) -> str:
        return self._random.choice(options)

    def _has_chance(self, probability: float) -> bool:
        return self._random.random() < probability

    def _make_optional(self, probability: float, text: str) -> str:
        return text if self._has_chance(probability) else ""

    def _make_name(self) -> str:
        self._object_count += 1
        return f"{self.prefix}{self._object_count}"

    def _choose_table(self) -> str:
        return self._choose(*self.parents)

    def _make_conflict_clause(self, keywords: str, probability: float) -> str:
        return self._make_optional(probability, f" {keywords} {self._choose(*CONFLICT_RESOLUTIONS)}")

    def _make_table(self) -> str:
        table = self._make_name()
        parent = self.parents[table] = self._choose(table, *self.parents)
        columns = [
            f"id {self._choose('INTEGER', 'INT', 'SERIAL')} PRIMARY KEY"
            + self._make_conflict_clause("ON CONFLICT", 0.15),
            "name TEXT"
            + self._make_optional(0.7, " UNIQUE" + self._make_conflict_clause("ON CONFLICT", 0.3)),
            f"parent INT DEFAULT 1 REFERENCES {parent} ON DELETE {self._choose(*ACTIONS)} "
            f"ON UPDATE {self._choose(*ACTIONS)}"
            + self._make_optional(0.2, " DEFERRABLE INITIALLY DEFERRED"),
            f"amount {self._choose('NUMERIC(8,2)', 'INTEGER', 'REAL')}"
            + self._make_optional(0.3, " CHECK (amount <> 5)"),
            "extra" + self._make_optional(0.3, " DEFAULT (json_array(1))"),
            f"derived {self._choose(*GENERATED_COLUMNS)} {self._choose('STORED', 'VIRTUAL')}"]
        return f"CREATE TABLE {table} ({', '.join(columns)})" + self._make_optional(0.3, " WITHOUT ROWID")

    def _make_index(self) -> str:
        predicate = self._choose("parent IS NOT NULL", "amount > 2", "length(json_array(extra)) > 9")
        return (f"CREATE {self._make_optional(0.2, 'UNIQUE ')}INDEX {self._make_name()} "
                f"ON {self._choose_table()} ({self._choose('parent', self._choose(*INDEX_KEYS))})"
                + self._make_optional(0.2, f" WHERE {predicate}"))

    def _make_trigger(self) -> str:
        event = self._choose("INSERT", "UPDATE", "DELETE")
        row = {"INSERT": "new.", "DELETE": "old."}.get(event) or self._choose("new.", "old.")
        action = self._choose("IGNORE", "ABORT, 'no'", "FAIL, 'no'", "ROLLBACK, 'no'")
        failure = f"SELECT RAISE({action}) WHERE {row}id = 3"
        body = failure if self._has_chance(0.15) else self._make_write(row)
        return (f"CREATE TRIGGER {self._make_name()} {self._choose('BEFORE', 'AFTER')} {event} "
                f"ON {self._choose_table()} BEGIN {body}; END")

    def _make_definition(self) -> str:
        table = self._choose_table()
        earlier_name = f"{self.prefix}{self._random.randint(1, self._object_count)}"
        makers: list[Callable[[], str]] = [
            self._make_index, self._make_trigger, self._make_trigger,
            lambda: f"CREATE VIEW {self._make_name()} AS SELECT name, amount * 2 AS twice FROM {table}",
            lambda: f"DROP {self._choose('INDEX', 'TRIGGER', 'VIEW')} IF EXISTS {earlier_name}",
            lambda: self._choose(
                f"ALTER TABLE {table} ADD COLUMN added INT DEFAULT 2 CHECK (added <> id)",
                f"ALTER TABLE {table} ADD COLUMN added REAL DEFAULT 2",
                f"ALTER TABLE {table} DROP COLUMN added",
                f"REINDEX {table}", f"ANALYZE {table}", f"TRUNCATE {table}")]
        return self._random.choice(makers)()

    def _make_value(self, column: str, row: str) -> str:
        """`row` qualifies the columns that the value may read. It reads none if `row` is empty."""
        number = str(self._random.randint(1, 6))
        if column == "name":
            return self._choose("'a'", "'b'", "'c'", "'A'", "'É'", "NULL", "CAST(json_array(1) AS TEXT)")
        if column == "extra":
            return self._choose(number, "2.0", "'text'", "NULL", f"json_object('k', {number})", "random()")
        if row and self._has_chance(0.4):
            return self._choose(f"{row}id", f"{row}parent", f"{row}id + 1")
        if self._has_chance(0.15):
            return f"(SELECT {self._choose('min', 'max')}(id) FROM {self._choose_table()})"
        return number if column == "id" else self._choose(number, "1", "NULL")

    def _make_assignments(self, row: str) -> str:
        columns = self._random.sample(WRITABLE_COLUMNS, self._random.randint(1, 2))
        return ", ".join(f"{column} = {self._make_value(column, row)}" for column in columns)

    def _make_insert(self, table: str, row: str) -> str:
        columns = WRITABLE_COLUMNS[:self._random.randint(3, 5)]
        rows = [f"({', '.join(self._make_value(column, row) for column in columns)})"
                for _ in range(self._random.choice([1, 1, 2, 3]))]
        action = self._choose("NOTHING", f"UPDATE SET {self._make_assignments('excluded.')}")
        return (f"INSERT{self._make_conflict_clause('OR', 0.4)} INTO {table} ({', '.join(columns)}) "
                f"VALUES {', '.join(rows)}" + self._make_optional(0.25, f" ON CONFLICT (id) DO {action}"))

    def _make_write(self, trigger_row: str = "") -> str:
        table = self._choose_table()
        if self._has_chance(0.3 if trigger_row else 0.55):
            return self._make_insert(table, trigger_row)
        comparison = self._choose("id =", "id =", "id >", "parent =")
        condition = self._make_optional(0.85, f" WHERE {comparison} {self._make_value('id', trigger_row)}")
        if self._has_chance(0.25):
            return f"DELETE FROM {table}{condition}"
        return (f"UPDATE{self._make_conflict_clause('OR', 0.5)} {table} "
                f"SET {self._make_assignments(trigger_row or f'{table}.')}{condition}")

    def _make_statement(self) -> str:
        if self._has_chance(0.1):
            return self._make_definition() + self._make_optional(0.2, f"; {self._make_write()}")
        items = self._choose("*", f"id, (SELECT count(*) FROM {self._choose_table()})")
        return self._make_write() + self._make_optional(0.15, f" RETURNING {items}")

    def _make_block(self) -> list[str]:
        block = ["BEGIN"]
        for _ in range(self._random.randint(1, 4)):
            block += ["SAVEPOINT s", self._make_statement(), self._choose("RELEASE s", "ROLLBACK TO s")]
        return block + [self._choose("COMMIT", "COMMIT", "COMMIT", "ROLLBACK")]


def run_script(connection: Connection, script: list[str]) -> list[tuple[str, psycopg.Error]]:
    """Returns the statements that failed, with their errors. Raises the error if the connection breaks."""
    failures = []
    for statement in script:
        try:
            connection.execute(statement, prepare=False)
        except psycopg.Error as error:
            if connection.broken:
                raise
            failures.append((statement, error))
    return failures
