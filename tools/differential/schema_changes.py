"""Generates cases that use a view or a trigger before and after changes of the tables that it names."""

import random

from differential.conversions import choose_related_column, make_column_replacement
from differential.plans import make_table_check, make_view, make_write
from differential.relational import COLUMNS, Relation, RelationalGenerator, Scope
from differential.schema import Column, define_columns
from differential.syntax import (Case, Node, Statement, Variant, concatenate,
                                 make_statement)

_TABLES = ("alpha", "beta", "gamma")


def _create_tables(generator: RelationalGenerator) -> list[Statement]:
    statements = []
    for index, table in enumerate(_TABLES):
        names = generator.random.sample(generator.column_names, generator.random.randint(2, 3))
        generator.relations[table] = Relation(["id", *names], 6)
        definitions = define_columns(COLUMNS[name] for name in names)
        statements += [
            make_statement(f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, {definitions})"),
            make_statement(f"INSERT INTO {table} SELECT id - {6 * index}, {', '.join(names)} FROM medium "
                           f"WHERE id BETWEEN {6 * index + 1} AND {6 * index + 6}")]
    return statements


def _make_change(generator: RelationalGenerator, can_drop_table: bool) -> Statement:
    table = generator.random.choice(_TABLES)
    names = generator.relations[table].column_names[1:]
    name = generator.random.choice(names)
    other_name = generator.random.choice([item for item in generator.column_names if item not in names]
                                         or ["u"])
    new_table = generator.random.choice(("renamed", "common", "derived",
                                         f"t{generator.random.randint(1, 4)}"))
    changes = [f"DROP COLUMN {name}", f"DROP COLUMN {name}", f"RENAME TO {new_table}",
               f"ADD COLUMN {define_columns([COLUMNS[other_name]])}", f"RENAME COLUMN {name} TO {other_name}"]
    return make_statement(generator.random.choice(
        [f"ALTER TABLE {table} {change}" for change in changes] + [f"DROP TABLE {table}"] * can_drop_table))


def make_view_change_case(random_generator: random.Random) -> Case:
    generator = RelationalGenerator(random_generator, collision_probability=0.5)
    statements = _create_tables(generator)
    views = [f"view_{number}" for number in range(random_generator.randint(1, 2))]
    statements += [make_view(generator, name) for name in views]
    checks = [make_statement(f"SELECT * FROM {name}") for name in views]
    statements += checks
    for _ in range(4):
        statements += [_make_change(generator, can_drop_table=True), *checks]
    return Case(tuple(statements), is_write=True)


def _make_trigger(event: str, body: Node, follows_renames: bool) -> Statement:
    """PostgreSQL binds the names of an SQL function once, and those of PL/pgSQL after each schema change."""
    head = "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "
    tail = (f"; RETURN NULL; END$$; CREATE TRIGGER created AFTER {event} ON alpha "
            "FOR EACH ROW EXECUTE FUNCTION fire()")
    if follows_renames:
        head, tail = ("CREATE FUNCTION run_body(new alpha) RETURNS void BEGIN ATOMIC ",
                      f"; END; {head}PERFORM run_body(new){tail}")
    return make_statement(Variant(f"CREATE TRIGGER created AFTER {event} ON alpha BEGIN ", head), body,
                          Variant("; END", tail))


def make_trigger_change_case(random_generator: random.Random) -> Case:
    generator = RelationalGenerator(random_generator, collision_probability=0.5)
    statements = _create_tables(generator)
    names = generator.relations["alpha"].column_names
    name = random_generator.choice(names[1:])
    event = random_generator.choice(("UPDATE", f"UPDATE OF {name}"))

    def make_firing(key: int) -> Statement:  # PostgreSQL runs the triggers after the statement's last row.
        return make_statement(f"UPDATE alpha SET {name} = {generator.make_constant(name)} WHERE id = {key}")

    if generator.draw(0.6):
        body = make_write(generator, "beta", Scope([("new", name) for name in names]))
        statements += [_make_trigger(event, body, True), make_firing(1), make_table_check(generator, "beta")]
        for key in range(2, 6):
            statements += [_make_change(generator, can_drop_table=False), make_firing(key),
                           make_statement("SELECT * FROM beta")]
        return Case(tuple(statements), is_write=True)

    def choose_column() -> Column:
        column = choose_related_column(random_generator, COLUMNS[name])
        default = f" DEFAULT {generator.make_constant(column.name)}"
        return Column("copied", column.type_name, column.declaration + default)

    def create_audit_table() -> Statement:
        definition = define_columns([choose_column()])
        return make_statement(f"CREATE TABLE audit (id INTEGER, {definition})")

    value = random_generator.choice((f"new.{name}", f"new.{name}", "DEFAULT"))
    body = concatenate(f"INSERT INTO audit (id, copied) VALUES (new.id, {value})")
    statements += [create_audit_table(), _make_trigger(event, body, False), make_firing(1)]
    statements += (make_column_replacement("audit", choose_column()) if generator.draw(0.5) else
                   [make_statement("DROP TABLE audit"), create_audit_table()])
    return Case((*statements, make_firing(2), make_statement("SELECT * FROM audit")), is_write=True)
