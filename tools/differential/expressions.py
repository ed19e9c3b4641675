"""Generates typed expressions."""

import functools
import itertools
import random
import re
from dataclasses import replace
from typing import Sequence

from psycopg.postgres import types as postgres_types

from differential.operations import OPERATIONS, Operation
from differential.schema import Column
from differential.syntax import Node, Parameter, Part, Precedence
from differential.values import DATE_TYPES, FRAGMENTS, NUMBER_TYPES, TYPES, format_array, quote_text

Scope = Sequence[Column]
_UNQUOTED_LITERALS = {"int": r"-?(\d+|0x1F|1_000)", "numeric": r"-?(\d+\.?\d*|\.\d+)(e-?\d+)?",
                      "bool": "true|false"}


@functools.cache
def _list_operations(type_name: str, subject: str, can_fail: bool) -> tuple[list[Operation], list[float]]:
    """Returns the operations of subject, or else the exact ones of type_name, with cumulative weights."""
    operations = [operation for operation in OPERATIONS if operation.subject == subject or (
        operation.type_name == type_name and not operation.is_inexact and can_fail >= operation.can_fail)]
    return operations, list(itertools.accumulate(operation.weight for operation in operations))


def make_literal(type_name: str, text: str | None) -> Node:
    """Returns a literal that has the type in any context."""
    if text and re.fullmatch(_UNQUOTED_LITERALS.get(type_name, ""), text):
        return Node((text,), type_name, Precedence.SIGN if text[0] == "-" else Precedence.ATOM)
    return Node((f"{quote_text(text)}::{TYPES[type_name].sql_name}",), type_name, Precedence.CAST)


class ExpressionGenerator:
    """Unless can_fail is set, expressions do not fail at run time, so the plan cannot affect a reply."""

    def __init__(self, generator: random.Random) -> None:
        self.random = generator
        self.can_fail = False
        self.parameter_probability = generator.choice((0, 0, 0.4))
        self.wrong_type_probability = generator.choice((0, 0, 0, 0.1))
        self._parameters: list[Node] = []

    def draw(self, probability: float) -> bool:
        return self.random.random() < probability

    def make_expression(self, type_name: str, scope: Scope, depth: int) -> Node:
        if self.can_fail:
            type_name = self._perturb_type(type_name)
        operations, weights = _list_operations(type_name, "", self.can_fail)
        if depth > 0 and operations and self.draw(0.1 if type_name == "interval" else 0.8):
            operation, = self.random.choices(operations, cum_weights=weights)
            return self._apply_operation(operation, scope, depth)
        columns = [column for column in scope if column.type_name == type_name]
        if columns and self.draw(0.65):
            return Node((self.random.choice(columns).name,), type_name)
        return self.make_constant(type_name)

    def make_subject_expression(self, subject: str, scope: Scope, depth: int) -> Node:
        """Returns an expression whose outermost operation belongs to subject."""
        operations, weights = _list_operations("", subject, True)
        return self._apply_operation(self.random.choices(operations, cum_weights=weights)[0], scope, depth)

    def fill_template(self, template: str, scope: Scope, depth: int) -> tuple[Part, ...]:
        def fill_slot(name: str) -> Node:
            if name in FRAGMENTS:
                return Node((self.random.choice(FRAGMENTS[name]),), name)
            if name.endswith("_array"):
                return self._make_array(name.removesuffix("_array"))
            return self.make_expression(name, scope, self.random.randint(0, depth))

        return tuple(fill_slot(piece) if index % 2 else piece
                     for index, piece in enumerate(re.split(r"\{(\w+)\}", template)) if piece)

    def make_constant(self, type_name: str) -> Node:
        text = self._choose_value(type_name)
        literal = make_literal(type_name, text)
        if self.draw(self.parameter_probability):
            return replace(self._make_parameter(type_name, text), alternatives=(literal,))
        if self.draw(0.6 if type_name == "text" else 0.12 * self.can_fail):
            return Node((quote_text(text),), type_name, alternatives=(literal,))
        if text is not None and literal.precedence == Precedence.CAST and self.draw(0.3):
            return Node((f"{TYPES[type_name].sql_name} {quote_text(text)}",), type_name)
        return literal

    def make_comparand(self, type_name: str) -> Node:
        """Returns a constant to compare with a value of type_name: untyped, or of a related type."""
        if self.draw(0.6):
            return self.make_constant(self._perturb_type(type_name))
        text = self.random.choice(TYPES[type_name].common_values + TYPES[type_name].edge_values)
        literal = Node((quote_text(text),), type_name)
        if self.draw(self.parameter_probability):
            return Node((Parameter(text, 0, self.draw(0.5)),), type_name, alternatives=(literal,))
        return literal

    def _perturb_type(self, type_name: str) -> str:
        """Returns type_name, a type with an implicit cast from or to it, or any type."""
        if self.draw(self.wrong_type_probability):
            return self.random.choice(list(TYPES))
        for family in (NUMBER_TYPES, DATE_TYPES):
            if type_name in family and self.draw(0.2):
                return self.random.choice(family)
        return type_name

    def _apply_operation(self, operation: Operation, scope: Scope, depth: int) -> Node:
        type_name = operation.type_name
        columns = [Node((column.name,), type_name) for column in scope if column.type_name == type_name]
        return Node(self.fill_template(operation.template, scope, depth - 1), type_name, operation.precedence,
                    (make_literal(type_name, TYPES[type_name].common_values[0]), *columns[:1]))

    def _choose_value(self, type_name: str) -> str | None:
        sql_type = TYPES[type_name]
        if self.draw(0.05):
            return None
        if not self.can_fail or self.draw(0.45):
            return self.random.choice(sql_type.common_values)
        if type_name in NUMBER_TYPES and self.draw(0.3):
            number = self.random.uniform(-1, 1) * 10 ** self.random.randint(0, 9)
            return f"{number:.{0 if type_name == 'int' else self.random.randint(1, 6)}f}"
        return self.random.choice(sql_type.unusual_inputs if self.draw(0.25) else sql_type.edge_values)

    def _make_parameter(self, type_name: str, text: str | None) -> Node:
        if self.can_fail and self._parameters and self.draw(0.1):
            return self.random.choice(self._parameters)
        sql_name = TYPES[type_name].sql_name
        declared_name = {"int": self.random.choice(("int2", "int4", "int8")),
                         "text": self.random.choice(("text", "varchar"))}.get(type_name, sql_name)
        parameter = Parameter(text, postgres_types[declared_name].oid * self.draw(0.5), self.draw(0.5))
        if parameter.type_oid or type_name == "text" or self.draw(0.7 * self.can_fail):
            self._parameters.append(Node((parameter,), type_name))
            return self._parameters[-1]
        return Node((parameter, f"::{sql_name}"), type_name, Precedence.CAST)

    def _make_array(self, type_name: str) -> Node:
        text = format_array(self._choose_value(type_name) for _ in range(self.random.randint(0, 3)))
        literal = Node((quote_text(text),), "array")
        if not self.draw(self.parameter_probability):
            return literal
        type_oid = postgres_types[TYPES[type_name].sql_name].array_oid * self.draw(0.5)
        return Node((Parameter(text, type_oid, self.draw(0.5)),), "array", alternatives=(literal,))
