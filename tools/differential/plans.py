"""Generates cases that create indexes, statistics and views, and then run several queries and writes."""

import random
from dataclasses import replace
from typing import Sequence

from differential.relational import Relation, RelationalGenerator, Scope
from differential.schema import ROW_COUNTS, TABLES
from differential.syntax import (Case, Node, Part, Statement, Variant, concatenate, join_parts, make_optional,
                                 make_statement)

_STATEMENT_COUNT = 12


def make_query_statement(generator: RelationalGenerator) -> Statement:
    generator.subquery_budget = generator.random.choice((0, 1, 2, 3))
    is_ordered = generator.draw(0.4)
    names = generator.choose_names(generator.random.randint(1, 3))
    return Statement(generator.make_query(names, is_ordered=is_ordered)[0], is_ordered)


def make_view(generator: RelationalGenerator, name: str) -> Statement:
    generator.subquery_budget = generator.random.randint(1, 3)
    names = generator.choose_names(4)
    query, row_count = generator.make_query(names)
    generator.relations[name] = Relation(names, row_count)
    return Statement(concatenate(f"CREATE VIEW {name} AS ", query))


def make_write(generator: RelationalGenerator, table: str, outer: Scope | None = None) -> Node:
    """With outer, which has the row of a trigger, uses only the syntax that the trigger's body can have."""
    generator.subquery_budget = generator.random.randint(1, 3)
    relations, relation = dict(generator.relations), generator.relations[table]
    prefix = "" if outer else generator.make_with_clause(0.05)
    if not prefix and generator.draw(0.5):  # Subqueries of the written table must not see the changes.
        generator.relations = {table: relation}
    alias = table if outer or generator.draw(0.4) else generator.choose_alias(table, Scope())
    target = table + f" AS {alias}" * (alias != table)
    scope = Scope([(alias, name) for name in relation.column_names], relation.row_count, outer)
    names = [name for name in relation.column_names if name != "id"]
    name = generator.random.choice(names)
    form = generator.random.randrange(5)
    if form < 1 or table == "child":
        write = concatenate(f"DELETE FROM {target}", generator.make_filter(scope, 1))
    elif form < 4 or outer:
        value = generator.make_value(name, scope if generator.draw(0.2) else outer or Scope())
        condition = (concatenate(" WHERE ", generator.make_scalar_comparison(name, scope))
                     if generator.draw(0.4) else generator.make_filter(scope, 1))
        write = concatenate(f"UPDATE {target} SET {name} = ", value, condition)
    else:
        existing = Scope([*scope.fields, *(("excluded", name) for name in relation.column_names)])
        rows = (concatenate(f"({key}, ", generator.make_value(name, Scope()), ")") for key in (1, 2, 1000))
        write = concatenate(f"INSERT INTO {target} (id, {name}) VALUES ", join_parts(rows),
                            f" ON CONFLICT (id) DO UPDATE SET {name} = ",
                            generator.make_value(name, existing))
    returning: Part = ""
    if not outer and generator.draw(0.5):
        item = generator.make_scalar_query(generator.random.choice(names), scope)
        returning = make_optional(f" RETURNING {alias}.id", make_optional(", ", item, " AS result"))
    generator.relations = relations
    return concatenate(prefix, write, returning)


def make_table_check(generator: RelationalGenerator, table: str) -> Statement:
    return Statement(concatenate(f"SELECT {', '.join(generator.relations[table].column_names)} FROM {table}"))


def _make_index(generator: RelationalGenerator, table: str, number: int) -> Statement:
    names = [name for name in generator.relations[table].column_names if name != "id" or generator.draw(0.2)]
    names = generator.random.sample(names, min(generator.random.choice((1, 2, 2, 3, 3)), len(names)))
    generator.index_keys.append(names)
    keys = ", ".join(name + " DESC" * generator.draw(0.3) for name in names)
    condition = generator.random.choice(("IS NOT NULL", f"= {generator.make_constant(names[-1])}"))
    return Statement(concatenate(f"CREATE INDEX index_{number} ON {table} ({keys})",
                                 make_optional(f" WHERE {names[-1]} {condition}" * generator.draw(0.1))))


def _make_case(generator: RelationalGenerator, tables: Sequence[str], write_probability: float) -> Case:
    for table in tables:
        names = [column.name for column in TABLES[table] if column.name in ("id", *generator.column_names)]
        generator.relations[table] = Relation(names, ROW_COUNTS[table])
    statements = []
    if "large" in tables and generator.draw(0.5):  # The plan depends on the number of rows for each key.
        row_count = generator.random.randint(50, 100)
        statements.append(make_statement(f"DELETE FROM large WHERE id > {row_count}"))
        generator.relations["large"] = replace(generator.relations["large"], row_count=row_count)
    statements += [_make_index(generator, generator.random.choice((*tables, tables[-1], tables[-1])), number)
                   for number in range(generator.random.randint(0, 5))]
    if generator.draw(0.7):
        statements.append(make_statement(Variant("ANALYZE", f"ANALYZE {', '.join(tables)}")))
    statements += [make_view(generator, f"view_{number}") for number in range(generator.random.randrange(3))]
    for _ in range(_STATEMENT_COUNT):
        if generator.draw_feature("write", write_probability):
            table = generator.random.choice(tables)
            statements += [Statement(make_write(generator, table)), make_table_check(generator, table)]
        else:
            statements.append(make_query_statement(generator))
    return Case(tuple(statements), is_write=True)


def make_plan_case(generator: random.Random) -> Case:
    return _make_case(RelationalGenerator(generator), ("plain", "medium", "large"), 0.12)


def make_edge_case(generator: random.Random) -> Case:
    return _make_case(RelationalGenerator(generator, has_edge_values=True), ("keyed", "edges"), 0.05)


def make_name_case(generator: random.Random) -> Case:
    return _make_case(RelationalGenerator(generator, collision_probability=0.6), ("child", "keyed", "plain"),
                      0.3)
