"""Reduces a case to a small one that shows the same fault."""

import re
from dataclasses import replace
from typing import Callable, Iterator

from differential.syntax import Case, Node, Statement, concatenate
from differential.values import TYPES

_MAX_ATTEMPT_COUNT = 400


def _is_definition(statement: Statement) -> bool:
    return statement.tree.render([]).startswith(("CREATE", "ANALYZE"))


def _list_simpler_cases(case: Case) -> Iterator[Case]:
    if len(case.statements) > 1:
        *earlier, last = case.statements
        yield replace(case, statements=(*(item for item in earlier if _is_definition(item)), last))
    if case.time_zone != "UTC":
        yield replace(case, time_zone="UTC")
    if case.has_binary_results:
        yield replace(case, has_binary_results=False)
    length = len(str(case))
    for node in reversed(list(case.walk())):
        if node.type_name in TYPES:
            for source in dict.fromkeys(("", case.row_source)):
                candidate = replace(case, statements=(Statement(concatenate("SELECT ", node, source)),))
                if len(str(candidate)) < length:
                    yield candidate
    for index in reversed(range(len(case.statements)) if len(case.statements) > 1 else ()):
        yield replace(case, statements=case.statements[:index] + case.statements[index + 1:])
    for node in case.walk():
        descendants = [child for child in node.walk()
                       if child is not node and node.type_name and child.type_name == node.type_name]
        for replacement in (*node.alternatives, *descendants):
            yield case.substitute({node: replacement})


def shrink_case(case: Case, shows_fault: Callable[[Case], bool]) -> Case:
    attempts = {str(case)}
    while True:
        for candidate in _list_simpler_cases(case):
            if len(attempts) > _MAX_ATTEMPT_COUNT:
                return case
            if (text := str(candidate)) not in attempts:
                attempts.add(text)
                if shows_fault(candidate):
                    case = candidate
                    break
        else:
            return case


def get_shape(node: Node) -> str:
    """Returns the node's text without its literals, parameters and columns, to group similar cases."""
    if node.type_name and not any(isinstance(part, Node) for part in node.parts):
        return "_"
    return "".join(get_shape(part) if isinstance(part, Node) else re.sub(r"\d|plain|keyed", "", str(part))
                   for part in node.parts)
