"""Reads operations.txt."""

import itertools
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

from differential.syntax import Precedence, find_precedence


@dataclass(frozen=True)
class Operation:
    subject: str
    type_name: str
    template: str
    precedence: Precedence
    can_fail: bool
    is_inexact: bool
    weight: float  # The expansions of a line share a weight of 1.


def _expand_line(line: str, variables: dict[str, list[str]]) -> list[str]:
    def substitute_variables(values: dict[str, str]) -> str:
        return re.sub(r"(?<![A-Za-z])[TU](?![A-Za-z])", lambda match: values[match[0]], line)

    return list(dict.fromkeys(substitute_variables(dict(zip(variables, values)))
                              for values in itertools.product(*variables.values())))


def _read_operations() -> Iterator[Operation]:
    subject, variables = "", {}
    for line in Path(__file__).with_suffix(".txt").read_text().splitlines():
        if line.startswith("["):
            subject = line[1:line.index("]")]
            variables = {name: values.split(",") for name, values in re.findall(r"(\w)=(\S+)", line)}
        elif line and not line.startswith("#"):
            expansions = _expand_line(line, variables)
            for expansion in expansions:
                result, template = expansion.split(" ", 1)
                yield Operation(subject, result.rstrip("!~"), template, find_precedence(template),
                                result[-1] in "!~", result[-1] == "~", 1 / len(expansions))


OPERATIONS = list(_read_operations())
EXPRESSION_SUBJECTS = list(dict.fromkeys(operation.subject for operation in OPERATIONS))
