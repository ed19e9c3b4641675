"""The tree of a generated statement, and its text."""

import enum
import re
import shlex
from dataclasses import dataclass, replace
from typing import Iterable, Iterator, Mapping, Union


class Precedence(enum.IntEnum):
    """PostgreSQL's operator precedence, lowest first."""

    OR, AND, NOT, IS, COMPARISON, LIKE, OTHER, SUM, PRODUCT, POWER, ZONE, SIGN, CAST, ATOM = range(14)


_OPERATOR_PATTERNS = {
    Precedence.OR: r" OR ", Precedence.AND: r"^x AND ", Precedence.NOT: r"^NOT ",
    Precedence.IS: r" IS|NOTNULL", Precedence.COMPARISON: r" (=|<>|!=|<=?|>=?|x) (?!AND)",
    Precedence.LIKE: r" (I?LIKE|BETWEEN|IN|SIMILAR) ",
    Precedence.OTHER: r"[|&#~@?]|<<|>>|->", Precedence.SUM: r"x [-+] ", Precedence.PRODUCT: r" [*/%] ",
    Precedence.POWER: r" \^ ", Precedence.ZONE: r" AT TIME| COLLATE", Precedence.SIGN: r"^[-+]",
    Precedence.CAST: r"::",
}


def _remove_parenthesized_text(text: str) -> str:
    count = 1
    while count:
        text, count = re.subn(r"\([^()]*\)", "", text)
    return text


def find_precedence(template: str) -> Precedence:
    """Returns the precedence of the outermost operator of a template such as `{int} + abs({int})`."""
    text = _remove_parenthesized_text(re.sub(r"'[^']*'|\{\w+\}|CASE .* END", "x", template))
    if "BETWEEN" in text or "ESCAPE" in text:
        return Precedence.LIKE
    return next((precedence for precedence, pattern in _OPERATOR_PATTERNS.items()
                 if re.search(pattern, text)), Precedence.ATOM)


@dataclass(frozen=True, eq=False)
class Parameter:
    text: str | None
    type_oid: int = 0  # With 0, the server infers the type.
    is_binary: bool = False


@dataclass(frozen=True)
class Variant:
    """Text that has the same meaning on both servers, but not the same syntax."""

    quorate_text: str
    postgres_text: str

    def __str__(self) -> str:
        return self.quorate_text


Part = Union[str, Parameter, Variant, "Node"]


@dataclass(frozen=True, eq=False)
class Node:
    parts: tuple[Part, ...]
    type_name: str = ""  # Empty unless the node is an expression.
    precedence: Precedence = Precedence.ATOM
    alternatives: tuple["Node", ...] = ()  # Simpler nodes that keep the statement's answer well defined.

    def walk(self) -> Iterator["Node"]:
        """Yields the subtree in preorder."""
        yield self
        for part in self.parts:
            if isinstance(part, Node):
                yield from part.walk()

    def substitute(self, replacements: Mapping["Node", "Node"]) -> "Node":
        if self in replacements:
            return replacements[self]
        parts = tuple(part.substitute(replacements) if isinstance(part, Node) else part
                      for part in self.parts)
        return self if parts == self.parts else replace(self, parts=parts)

    def render(self, parameters: list[Parameter], is_postgres: bool = False) -> str:
        """Returns SQL with only the parentheses that PostgreSQL needs, and appends to parameters."""
        text = ""
        for part in self.parts:
            if isinstance(part, str):
                text += part
            elif isinstance(part, Variant):
                text += part.postgres_text if is_postgres else part.quorate_text
            elif isinstance(part, Parameter):
                if part not in parameters:
                    parameters.append(part)
                text += f"${parameters.index(part) + 1}"
            elif self._needs_parentheses(part, is_left_operand=not text):
                text += f"({part.render(parameters, is_postgres)})"
            else:
                text += part.render(parameters, is_postgres)
        return text

    def _needs_parentheses(self, operand: "Node", is_left_operand: bool) -> bool:
        if self.precedence == Precedence.ATOM or operand.precedence > self.precedence:
            return False
        is_associative = self.precedence not in (Precedence.IS, Precedence.COMPARISON, Precedence.LIKE)
        return not (operand.precedence == self.precedence and is_left_operand and is_associative)


def concatenate(*parts: Part) -> Node:
    return Node(parts)


def make_optional(*parts: Part) -> Node:
    """Returns a node that the shrinker may delete."""
    return Node(parts, alternatives=(Node(()),))


def join_parts(items: Iterable[Part], separator: str = ", ") -> Node:
    return Node(tuple(part for item in items for part in (separator, item))[1:])


@dataclass(frozen=True)
class Statement:
    tree: Node
    is_ordered: bool = False  # Whether ORDER BY determines the order of all rows with different values.
    is_call: bool = False  # If set, PostgreSQL runs the procedure's body, so only success is compared.
    is_cached: bool = False  # If set, the case prepares equal statements once, as a driver's cache does.


def make_statement(*parts: Part) -> Statement:
    return Statement(Node(parts))


def parse_statement(text: str) -> Statement:
    r"""Takes SQL whose ORDER BY leaves no ties, and optionally `\bind` and parameter values, as psql does."""
    sql, _, arguments = text.partition(r" \bind ")
    parameters = list(map(Parameter, shlex.split(arguments)))
    parts = tuple(parameters[int(piece) - 1] if index % 2 else piece
                  for index, piece in enumerate(re.split(r"\$(\d+)", sql)))
    return Statement(Node(parts), is_ordered="ORDER BY" in _remove_parenthesized_text(sql))


@dataclass(frozen=True)
class Case:
    """Statements that run in order, and whose effects are then undone."""

    statements: tuple[Statement, ...]
    is_write: bool = False
    undo_script: str = ""  # If set, the statements commit one by one. Otherwise writes are rolled back.
    time_zone: str = "UTC"
    has_binary_results: bool = False
    row_source: str = ""  # If all expressions read one row, the FROM and WHERE clauses that select it.
    stops_at_error: bool = True
    has_generic_plans: bool = False  # If set, PostgreSQL plans a write without the values of parameters.

    def walk(self) -> Iterator[Node]:
        for statement in self.statements:
            yield from statement.tree.walk()

    def substitute(self, replacements: Mapping[Node, Node]) -> "Case":
        return replace(self, statements=tuple(
            replace(statement, tree=statement.tree.substitute(replacements))
            for statement in self.statements))

    def __str__(self) -> str:
        texts = [] if self.time_zone == "UTC" else [f"SET TIME ZONE '{self.time_zone}'"]
        for statement in self.statements:
            parameters: list[Parameter] = []
            texts.append(statement.tree.render(parameters) + "".join(
                f" /* ${number}={parameter.text!r} "
                f"oid {parameter.type_oid}{' binary' * parameter.is_binary} */"
                for number, parameter in enumerate(parameters, 1)))
        return "; ".join(texts) + " /* binary results */" * self.has_binary_results
