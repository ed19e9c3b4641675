"""Generates cases in which a value reaches another type by a call, a foreign key or a cached statement."""

import random
from dataclasses import replace

from psycopg.postgres import types as postgres_types

from differential.expressions import ExpressionGenerator
from differential.schema import EDGE_ROW_COUNT, VALUE_COLUMNS, Column, define_columns, list_column_values
from differential.syntax import (Case, Node, Parameter, Part, Statement, Variant, concatenate, make_statement)
from differential.values import DATE_TYPES, NUMBER_TYPES, TYPES, quote_text


def choose_related_column(generator: random.Random, column: Column) -> Column:
    """Returns a column to whose type that of column has an assignment cast."""
    family = next((types for types in (NUMBER_TYPES, DATE_TYPES) if column.type_name in types),
                  (column.type_name,))
    type_name = "text" if generator.random() < 0.2 else generator.choice(family)
    return generator.choice([item for item in VALUE_COLUMNS if item.type_name == type_name])


def make_column_replacement(table: str, column: Column) -> list[Statement]:
    """Gives the table's column of that name the declaration of column."""
    definition = define_columns([replace(column, name="replacement")])
    return [make_statement(f"ALTER TABLE {table} {change}") for change in (
        f"ADD COLUMN {definition}", f"DROP COLUMN {column.name}",
        f"RENAME COLUMN replacement TO {column.name}")]


def _choose_column(generator: random.Random) -> Column:
    return generator.choice(VALUE_COLUMNS + [item for item in VALUE_COLUMNS
                                             if item.type_name in DATE_TYPES] * 2)


def _choose_value(generator: random.Random, column: Column) -> str:
    return generator.choice(list_column_values(column, generator.random() < 0.5))


def _make_argument(generator: random.Random, column: Column) -> Node:
    value, sql_name = _choose_value(generator, column), TYPES[column.type_name].sql_name
    return generator.choice((
        concatenate(f"{quote_text(value)}::{sql_name}"), concatenate(quote_text(value)),
        concatenate(Parameter(value, postgres_types[sql_name].oid, generator.random() < 0.5)),
        concatenate(Parameter(value)),
        concatenate(f"(SELECT {column.name} FROM edges WHERE id = {generator.randint(1, EDGE_ROW_COUNT)})"),
        ExpressionGenerator(generator).make_expression(column.type_name, [], 1)))


def make_call_case(generator: random.Random) -> Case:
    """A procedure or a job must receive the value that an INSERT would store."""
    source = _choose_column(generator)
    name = choose_related_column(generator, source).name
    statements = []
    for number in range(3):
        insert = f"INSERT INTO received (id, {name}) VALUES ("
        heads: tuple[tuple[Part, ...], ...] = (
            (Variant(f"CALL store_{name}(", insert),),
            (Variant(f"SELECT enqueue('store_{name}', ", insert),),
            (Variant("SELECT enqueue(", f"{insert}0 * length("), Parameter(f"store_{name}"),
             Variant(", ", ") + ")))
        tree = concatenate(*generator.choice(heads), str(number), " + 0" * (generator.random() < 0.5), ", ",
                           _make_argument(generator, source), ")")
        statements.append(Statement(tree, is_call=True))
    return Case((*statements, make_statement(f"SELECT id, {name} FROM received")), True,
                "DELETE FROM received")


def make_reference_case(generator: random.Random) -> Case:
    """Writes to both ends of a foreign key, whose columns may have different types."""
    key = _choose_column(generator)
    reference = choose_related_column(generator, key)
    values = [quote_text(_choose_value(generator, generator.choice((key, reference)))) for _ in range(3)]
    action = generator.choice(("", " ON UPDATE CASCADE", " ON DELETE CASCADE", " ON DELETE SET NULL"))
    texts = [
        f"CREATE TABLE referenced (id INTEGER, code {key.declaration} UNIQUE)",
        f"CREATE TABLE referring (id INTEGER, code {reference.declaration} "
        f"REFERENCES referenced (code){action})",
        *(f"INSERT INTO referenced VALUES ({index}, {value})" for index, value in enumerate(values[:2])),
        *(f"INSERT INTO referring VALUES ({index}, {value})" for index, value in enumerate(values)),
        f"UPDATE referenced SET code = {values[2]} WHERE id = 0", "DELETE FROM referenced WHERE id = 1",
        "SELECT * FROM referenced", "SELECT * FROM referring"]
    # Only a cascade's custom plan casts the new key although no row refers to the old one.
    return Case(tuple(make_statement(text) for text in texts), is_write=True,
                has_generic_plans=True)


def make_prepared_case(generator: random.Random) -> Case:
    """Executes a prepared statement again after its column has got another type."""
    column = _choose_column(generator)
    new_column = replace(choose_related_column(generator, column), name=column.name)
    parameter = Parameter(_choose_value(generator, column), 0, generator.random() < 0.5)
    write = Statement(generator.choice((
        concatenate(f"INSERT INTO created (id, {column.name}) VALUES (2, ", parameter, ")"),
        concatenate(f"UPDATE created SET {column.name} = ", parameter))), is_cached=True)
    definition = make_statement(
        f"CREATE TABLE created (id INTEGER, {define_columns([column])})")
    return Case((definition, make_statement("INSERT INTO created (id) VALUES (1)"), write,
                 *make_column_replacement("created", new_column), write,
                 make_statement("SELECT * FROM created")),
                True, "DROP TABLE IF EXISTS created")
