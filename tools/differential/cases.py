"""Generates the case that a seed and an index determine."""

import random
from dataclasses import replace
from typing import Sequence

from differential.conversions import make_call_case, make_prepared_case, make_reference_case
from differential.expressions import ExpressionGenerator
from differential.operations import EXPRESSION_SUBJECTS
from differential.plans import make_edge_case, make_name_case, make_plan_case
from differential.queries import QueryGenerator
from differential.schema import EDGE_ROW_COUNT, TABLES
from differential.schema_changes import make_trigger_change_case, make_view_change_case
from differential.syntax import Case, Part, Statement, concatenate
from differential.values import TIME_ZONES
from differential.writes import WriteGenerator

_QUERY_SUBJECTS = ("filters", "joins", "aggregates", "windows", "subqueries", "sets")
SCRIPT_SUBJECTS = {
    "plans": make_plan_case, "edges": make_edge_case, "names": make_name_case, "views": make_view_change_case,
    "triggers": make_trigger_change_case, "calls": make_call_case, "references": make_reference_case,
    "prepared": make_prepared_case,
}
SUBJECTS = (*EXPRESSION_SUBJECTS, *_QUERY_SUBJECTS, "writes", "schema", *SCRIPT_SUBJECTS)


def _make_expression_case(generator: ExpressionGenerator, subject: str) -> Case:
    generator.can_fail = True
    source = f" FROM edges WHERE id = {generator.random.randint(1, EDGE_ROW_COUNT)}" * generator.draw(0.7)
    expression = generator.make_subject_expression(subject, TABLES["edges"] if source else [],
                                                   generator.random.randint(1, 4))
    return Case((Statement(concatenate("SELECT ", expression, source)),), row_source=source)


def _make_query_case(generator: QueryGenerator, subject: str) -> Case:
    types = generator.choose_types()
    generator.subquery_budget = 2 if subject == "subqueries" else generator.draw(0.1)
    is_ordered = generator.draw(0.5)
    prefix = concatenate()
    if subject != "windows" and generator.draw(0.1):
        definition, columns = generator.make_table_query()
        prefix = concatenate("WITH common AS (", definition, ") ")
        generator.relations = {"common": columns, "parent": TABLES["parent"]}
    if subject == "aggregates":
        query = generator.make_grouped_select(types)
    elif subject == "windows":
        query = generator.make_window_select()
    elif subject == "sets":
        query = generator.make_set_operation(types)
    else:
        join_count = generator.random.randint(1, 2) if subject == "joins" else 0
        query = generator.make_select(types, join_count=join_count, has_keys=is_ordered)
    order: Part = generator.make_order(2 if subject == "windows" else len(types)) if is_ordered else ""
    return Case((Statement(concatenate(prefix, query, order), is_ordered),))


def make_case(seed: int, index: int, subjects: Sequence[str]) -> Case:
    generator = WriteGenerator(random.Random(f"{seed}:{index}"))
    subject = generator.random.choice(subjects)
    if subject in EXPRESSION_SUBJECTS:
        case = _make_expression_case(generator, subject)
    elif subject in _QUERY_SUBJECTS:
        case = _make_query_case(generator, subject)
    elif subject in SCRIPT_SUBJECTS:
        case = SCRIPT_SUBJECTS[subject](generator.random)
    elif subject == "writes":
        case = generator.make_write_case()
    else:
        case = generator.make_table_case() if generator.draw(0.5) else generator.make_view_case()
    has_time_zone = generator.draw(0.7 if subject in ("calls", "references", "prepared") else 0.3)
    # The extended protocol takes one statement, and PostgreSQL needs several for a trigger.
    return replace(case, time_zone=generator.random.choice(TIME_ZONES) if has_time_zone else "UTC",
                   has_binary_results=subject != "triggers" and generator.draw(0.2), stops_at_error=False)
