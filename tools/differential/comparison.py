"""Compares two answers. Values must have the same text, apart from the tolerances in this file."""

import re
from dataclasses import dataclass
from decimal import Decimal
from typing import Sequence

from psycopg.postgres import types as postgres_types

from differential.session import Answer, Row

_FLOAT4, _FLOAT8, _NUMERIC = (postgres_types[name] for name in ("float4", "float8", "numeric"))
# By result type. A sum of doubles depends on the order of its terms, and PostgreSQL's functions on its libm.
_INEXACT_OPERATIONS = {
    _NUMERIC.oid: re.compile(r"\b(sqrt|exp|ln|log|log10|pow|power)\(", re.I),
    _FLOAT8.oid: re.compile(r"\b(sum|avg|exp|ln|log|log10|pow|power|a?(sin|cos|tan)h?|atan2)\(", re.I),
}
_EXACT_DIGIT_COUNT = 15


@dataclass(frozen=True)
class Difference:
    kind: str
    expected: object
    actual: object


def _get_type_names(type_oids: Sequence[int]) -> str:
    return ",".join(info.name + "[]" * (oid == info.array_oid) if (info := postgres_types.get(oid))
                    else str(oid) for oid in type_oids)


def _differs_past_exact_digits(expected_text: str | None, actual_text: str | None) -> bool:
    if not (expected_text and actual_text and _is_number(expected_text) and _is_number(actual_text)):
        return False
    expected, actual = Decimal(expected_text), Decimal(actual_text)
    digit_count = max(sum(map(str.isdigit, text.partition("e")[0])) for text in (expected_text, actual_text))
    last_digit_unit = Decimal(1).scaleb(expected.adjusted() + 1 - _EXACT_DIGIT_COUNT)
    return digit_count > _EXACT_DIGIT_COUNT and abs(expected - actual) < last_digit_unit


def _get_value_sort_key(value: str | None, type_oid: int) -> tuple[int, Decimal | str]:
    """Numbers that differ only in their text, as 1.0 and 1.00 do, are ties for ORDER BY."""
    if value is None:
        return 0, ""
    if type_oid in (_FLOAT4.oid, _FLOAT8.oid, _NUMERIC.oid) and _is_number(value):
        return 1, Decimal(value)
    return 2, value


def compare_rows(expected: Answer, actual: Answer, sql: str, is_ordered: bool) -> Difference | None:
    if expected.rows == actual.rows:
        return None
    types = expected.column_types
    inexact_types = [oid for oid, pattern in _INEXACT_OPERATIONS.items() if pattern.search(sql)]

    def get_sort_key(row: Row) -> list[tuple[int, Decimal | str]]:
        return list(map(_get_value_sort_key, row, types))

    def rank_rows(rows: Sequence[Row]) -> list[int]:
        return sorted(range(len(rows)), key=lambda index: get_sort_key(rows[index]))

    if len(expected.rows) != len(actual.rows):
        return Difference("row count", len(expected.rows), len(actual.rows))
    expected_rows, actual_rows = (sorted(answer.rows, key=lambda row: (get_sort_key(row), str(row)))
                                  for answer in (expected, actual))
    for expected_row, actual_row in zip(expected_rows, actual_rows):
        for left, right, oid in zip(expected_row, actual_row, types):
            if left != right and not (oid in inexact_types and _differs_past_exact_digits(left, right)):
                is_value_equal = get_sort_key(expected_row) == get_sort_key(actual_row)
                return Difference("text form" if is_value_equal else "value", repr(left), repr(right))
    if is_ordered and rank_rows(expected.rows) != rank_rows(actual.rows):
        return Difference("row order", expected.rows, actual.rows)
    return None


def _is_number(text: str) -> bool:
    return re.fullmatch(r"-?\d+(\.\d+)?(e[-+]?\d+)?", text) is not None


def compare_answers(expected: Answer, actual: Answer, sql: str, is_ordered: bool) -> Difference | None:
    """Returns the first difference between PostgreSQL's answer to sql (expected) and Quorate's (actual)."""
    if expected.column_types != actual.column_types:
        return Difference("result type", *map(_get_type_names, (expected.column_types, actual.column_types)))
    if difference := compare_rows(expected, actual, sql, is_ordered):
        return difference
    if expected.command_tag != actual.command_tag:
        return Difference("command tag", expected.command_tag, actual.command_tag)
    if expected.column_names != actual.column_names:
        return Difference("column name", expected.column_names, actual.column_names)
    if expected.parameter_types != actual.parameter_types:
        return Difference("parameter type",
                          *map(_get_type_names, (expected.parameter_types, actual.parameter_types)))
    return None
