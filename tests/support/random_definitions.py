"""Seeded views, triggers and generated columns, each with the statements that show its answer."""

import dataclasses
import random
import re
from decimal import Decimal
from typing import Any, Callable, Optional

COLUMN_NAMES = "id, count, price, ratio, rate, name, is_paid, paid_on"
COLUMNS = ("id INTEGER PRIMARY KEY, count INTEGER, price NUMERIC(10,2), ratio NUMERIC, rate FLOAT, "
           "name TEXT, is_paid BOOLEAN, paid_on DATE")
SETUP = [f"CREATE TABLE source ({COLUMNS})",
         """INSERT INTO source VALUES (1, 7, 19.90, 2.5, 0.25, 'Abc', true, '2026-01-31'),
            (2, -3, 250, 10, 3, 'ab', false, '2024-02-29'),
            (3, 120, -0.50, 0.125, -1.5, 'Éa', true, '2026-02-01'),
            (4, 9, 1050, 9, 20, 'b', false, '2025-12-31')"""]

# By type, the leaves and the other forms. @ marks a column, and braces an operand.
Grammar = dict[str, tuple[list[str], list[str]]]
# These have one meaning in SQLite and in every release, apart from the rounding error of a double.
PORTABLE_GRAMMAR: Grammar = {
    "INTEGER": (["@count", "2", "10"],
                ["({INTEGER} + {INTEGER})", "({INTEGER} * 3)", "({INTEGER} / 2)", "({INTEGER} % 4)",
                 "abs({INTEGER})", "length({TEXT})"]),
    "NUMERIC(15,4)": (["@price", "@ratio", "1.5"],
                      ["({NUMERIC(15,4)} + {NUMERIC(15,4)})", "({NUMERIC(15,4)} * {INTEGER})",
                       "({INTEGER} - {NUMERIC(15,4)})", "abs({NUMERIC(15,4)})"]),
    "FLOAT": (["@rate"], ["({FLOAT} + {NUMERIC(15,4)})", "({FLOAT} * {INTEGER})", "({FLOAT} / 2)"]),
    "TEXT": (["@name", "'b'", "'it''s (a, b)'"],
             ["({TEXT} || {TEXT})", "({TEXT} || {INTEGER})", "substr({TEXT}, 2)",
              "replace({TEXT}, 'b', ', ')"]),
    "BOOLEAN": (["@is_paid"],
                ["({INTEGER} > {INTEGER})", "({NUMERIC(15,4)} > 100)", "({NUMERIC(15,4)} < {INTEGER})",
                 "(@ratio < @price)", "({TEXT} < {TEXT})", "(@paid_on >= '2026-01-01')", "(NOT {BOOLEAN})",
                 "({BOOLEAN} AND {BOOLEAN})"]),
}
DIALECT_FORMS = {
    "INTEGER": ["(@paid_on - DATE '2026-01-01')", "({NUMERIC(15,4)})::integer"],
    "NUMERIC(15,4)": ["({NUMERIC(15,4)} * 1.10)", "round({NUMERIC(15,4)}, 1)", "({INTEGER})::numeric"],
    "FLOAT": ["({NUMERIC(15,4)})::float8"],
    "TEXT": ["lower({TEXT})", "upper({TEXT})", "left({TEXT}, 2)", "('$' || @price)", "(@price)::text",
             "(@is_paid)::text", "(@rate)::text", "(@paid_on + {INTEGER})::text", "concat({TEXT}, @price)"],
    "BOOLEAN": ["({TEXT} LIKE 'a%')", "({TEXT} ILIKE 'A%')", "({TEXT} ~ '^a')", "(@is_paid = 1)"],
}
DIALECT_GRAMMAR: Grammar = {name: (leaves, forms + DIALECT_FORMS[name])
                            for name, (leaves, forms) in PORTABLE_GRAMMAR.items()}

Answer = Optional[list[Any]]  # None for an error.
Execute = Callable[[str], Answer]


@dataclasses.dataclass
class Case:
    definitions: list[str]
    probes: list[str]  # The last one returns one column. They can be repeated.
    redefinitions: list[str] = dataclasses.field(default_factory=list)  # A release may refuse them.

    def create_objects(self, execute: Execute) -> bool:
        is_created = all(execute(statement) is not None for statement in self.definitions)
        for statement in self.redefinitions:
            execute(statement)
        return is_created

    def get_answer(self, execute: Execute) -> Answer:
        answers = [execute(statement) for statement in self.probes]
        return None if None in answers else answers[-1]


def normalize_value(value: Any) -> Any:
    """Numbers compare by value, to 11 digits, and booleans as 0 and 1. Text stays as it is."""
    return float(f"{float(value):.11g}") if isinstance(value, (bool, int, float, Decimal)) else value


def make_executor(connection: Any, error_class: type[Exception]) -> Execute:
    """Takes a connection of psycopg or sqlite3."""
    def execute(statement: str) -> Answer:
        try:
            cursor = connection.execute(statement)
            return [normalize_value(row[0]) for row in cursor.fetchall()] if cursor.description else []
        except error_class:
            return None

    return execute


def make_expression(generator: random.Random, grammar: Grammar, type_name: str, depth: int) -> str:
    leaves, forms = grammar[type_name]
    if depth == 0:
        return generator.choice(leaves)
    form = generator.choice(forms + [f"CASE WHEN {{BOOLEAN}} THEN {{{type_name}}} ELSE {{{type_name}}} END"])
    return re.sub(r"\{(.+?)\}", lambda match: make_expression(
        generator, grammar, match[1], generator.randrange(depth)), form)


def make_case(generator: random.Random, grammar: Grammar, name: str) -> Case:
    type_name = generator.choice(list(grammar))
    expression = make_expression(generator, grammar, type_name, generator.randint(1, 3))
    value = expression.replace("@", "")
    condition = make_expression(generator, grammar, "BOOLEAN", 1).replace("@", "")
    is_number = type_name not in ("TEXT", "BOOLEAN")
    kind = generator.choice(["view", "aggregate", "replaced view", "trigger", "STORED", "VIRTUAL"])
    query = f"SELECT result FROM {name} ORDER BY id"
    if kind == "view":
        return Case([f"CREATE VIEW {name} AS SELECT id, {value} AS result FROM source WHERE {condition}"],
                    [query])
    if kind == "aggregate":
        function = generator.choice(["max", "min"] + ["sum"] * is_number)
        return Case([f"CREATE VIEW {name} AS SELECT 1 AS id, {function}({value}) AS result FROM source"],
                    [query])
    if kind == "replaced view":
        create_inner = f"CREATE VIEW {name}_inner AS SELECT id, {value} AS result FROM source"
        create_outer = (f"CREATE VIEW {name} AS SELECT id, result FROM {name}_inner WHERE "
                        + ("result > 9" if is_number else f"result = (SELECT max(result) FROM {name}_inner)"))
        return Case([create_inner, create_outer], [query], [f"DROP VIEW {name}_inner", create_inner])
    if kind == "trigger":
        return Case([f"CREATE TABLE {name}_input ({COLUMNS})",
                     f"CREATE TABLE {name} (id INTEGER, result {type_name})",
                     f"""CREATE TRIGGER {name}_trigger AFTER INSERT ON {name}_input BEGIN
                         INSERT INTO {name} SELECT new.id, {expression.replace("@", "new.")}; END"""],
                    [f"DELETE FROM {name}_input", f"DELETE FROM {name}",
                     f"INSERT INTO {name}_input SELECT * FROM source", query])
    return Case([f"CREATE TABLE {name} ({COLUMNS}, result {type_name} GENERATED ALWAYS AS ({value}) {kind})",
                 f"INSERT INTO {name} ({COLUMN_NAMES}) SELECT * FROM source"], [query])


def make_cases(seed: int, grammar: Grammar, case_count: int) -> list[Case]:
    generator = random.Random(seed)
    return [make_case(generator, grammar, f"case_{number}") for number in range(case_count)]


def record_answers(execute: Execute, cases: list[Case]) -> list[Answer]:
    """Creates SETUP and the cases. One whose definition is refused has the answer None."""
    for statement in SETUP:
        assert execute(statement) is not None, statement
    return [case.get_answer(execute) if case.create_objects(execute) else None for case in cases]
