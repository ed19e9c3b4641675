"""Runs a case on both servers and classifies the outcome."""

import contextlib
import enum
import itertools
import re
from dataclasses import dataclass, replace
from typing import Iterator

from differential.comparison import compare_answers, compare_rows
from differential.session import Answer, Codec, Refusal, Reply, Session
from differential.syntax import Case, Node, Statement, concatenate
from differential.values import TYPES, quote_text


class Outcome(enum.Enum):
    AGREE = "agree"
    BOTH_REFUSE = "both refuse"
    OTHER_SQLSTATE = "both refuse, with different SQLSTATEs"
    OTHER_PARAMETER_TYPE = "same answer, with another inferred parameter type"
    WIDE_INTEGER = "INTEGER holds 64 bits"
    SQLITE_FUNCTION = "a function that only SQLite has"
    POSTGRES_DEFECT = "PostgreSQL finds no collation for constants in a generated column"
    EVALUATION_ORDER = "PostgreSQL fails in an operand that the answer does not need"
    QUORATE_REFUSES = "only Quorate refuses"
    REGRESSION = "only Quorate refuses, and the baseline agrees"
    SILENT_DIFFERENCE = "silent difference"
    INTERNAL_ERROR = "internal error"


@dataclass(frozen=True)
class Verdict:
    outcome: Outcome
    cause: str = ""  # Equal for cases that probably show the same fault.
    detail: str = ""
    group_key: str = ""  # If set, identifies the fault better than the statement's shape does.

    def __str__(self) -> str:
        return f"{self.outcome.value}: {self.cause} {self.detail}"

    def can_explain(self, other: "Verdict") -> bool:
        """Whether this verdict on a part of a case may be the reason for other, the verdict on the whole."""
        return self.outcome == other.outcome and (self.cause != "column name" or other.cause == self.cause)


_INT4_OVERFLOW = re.compile(r"^integer out of range|out of range for type integer")
_CHANGED_AFTER_POSTGRES_15 = re.compile(
    r"json_array\(|0x1F|1_000|pow(er)?\(| \^ |(?i:infinity)|ALWAYS AS \(|'null'")
_JSON_OPERATOR = re.compile(r"operator does not exist: (text|character varying) ->>? (unknown|text)")
_SQLITE_FUNCTION = re.compile(r"function (round\(double precision, \w+\)|date\(.*\)) does not exist")


def _summarize_refusal(refusal: Refusal) -> str:
    return f"{refusal.sqlstate} " + re.sub(r"""(?s)".*"|'.*'|-?\b\d[\d.e+]*""", "_", refusal.message)[:110]


def judge_replies(expected: Reply, actual: Reply, statement: Statement, script: str = "") -> Verdict:
    """Classifies PostgreSQL's reply (expected) and Quorate's (actual) to a statement of script."""
    if isinstance(actual, Refusal):
        if actual.sqlstate.startswith("XX") and not isinstance(expected, Refusal):
            return Verdict(Outcome.INTERNAL_ERROR, _summarize_refusal(actual), actual.message)
        if isinstance(expected, Answer):
            return Verdict(Outcome.QUORATE_REFUSES, _summarize_refusal(actual))
        if expected.sqlstate == actual.sqlstate:
            return Verdict(Outcome.BOTH_REFUSE, expected.sqlstate, expected.message)
        return Verdict(Outcome.OTHER_SQLSTATE, f"{actual.sqlstate} for {expected.sqlstate}",
                       f"PostgreSQL: {expected.message}; Quorate: {actual.message}")
    if isinstance(expected, Refusal):
        if expected.sqlstate == "42P22":
            return Verdict(Outcome.POSTGRES_DEFECT)
        has_json_path = "> '$" in statement.tree.render([]) and _JSON_OPERATOR.match(expected.message)
        if has_json_path or _SQLITE_FUNCTION.match(expected.message):
            return Verdict(Outcome.SQLITE_FUNCTION)
        return Verdict(Outcome.SILENT_DIFFERENCE, f"only PostgreSQL refuses, {expected.sqlstate}",
                       f"PostgreSQL: {expected.message}; Quorate: {actual.rows[:1] or actual.command_tag}",
                       _summarize_refusal(expected))
    sql = script or statement.tree.render([])
    if difference := compare_answers(expected, actual, sql, statement.is_ordered):
        is_answer_equal = difference.kind == "parameter type"
        outcome = Outcome.OTHER_PARAMETER_TYPE if is_answer_equal else Outcome.SILENT_DIFFERENCE
        return Verdict(outcome, difference.kind,
                       f"PostgreSQL: {difference.expected!s:.200}; Quorate: {difference.actual!s:.200}")
    return Verdict(Outcome.AGREE)


def _widen_integers(node: Node, is_shifted: bool = False) -> Node:
    """Makes every integer expression a BIGINT. Unlike a cast, the addition keeps a wider type."""
    is_shift = " << " in node.parts or " >> " in node.parts
    parts = tuple(_widen_integers(part, is_shift and part is node.parts[0]) if isinstance(part, Node) else
                  re.sub(r"(?i)\b(integer|int)\b", "bigint", part) if isinstance(part, str) else part
                  for part in node.parts)
    node = replace(node, parts=parts)
    return concatenate("((", node, ") + 0::bigint)") if node.type_name == "int" or is_shifted else node


def _make_probe(case: Case, expression: Node) -> Case:
    """Returns a case that evaluates one expression of case alone."""
    return Case((Statement(concatenate("SELECT ", expression, case.row_source)),), time_zone=case.time_zone)


def _make_constant(type_name: str, value_index: int | None) -> Node:
    sql_type = TYPES[type_name]
    text = None if value_index is None else sql_type.common_values[value_index]
    return concatenate(f"CAST({quote_text(text)} AS {sql_type.sql_name})")


def _have_equal_rows(case: Case, expected: list[Reply], actual: list[Reply]) -> bool:
    return all(isinstance(left, Answer) and isinstance(right, Answer)
               and not compare_rows(left, right, statement.tree.render([]), statement.is_ordered)
               for left, right, statement in zip(expected, actual, case.statements))


@dataclass(frozen=True)
class Oracle:
    postgres: Session
    quorate: Session

    def can_judge(self, case: Case) -> bool:
        """Whether the reference server replies to case as PostgreSQL 18 does."""
        is_current = self.postgres.get_server_version() >= 180000
        return is_current or not _CHANGED_AFTER_POSTGRES_15.search(str(case))

    def judge_case(self, case: Case) -> Verdict:
        expected, actual = self.postgres.run_case(case), self.quorate.run_case(case)
        verdicts = map(judge_replies, expected, actual, case.statements, itertools.repeat(str(case)))
        verdict = next((item for item in verdicts if item.outcome != Outcome.AGREE), Verdict(Outcome.AGREE))
        if verdict.outcome == Outcome.SILENT_DIFFERENCE:
            probes = (_make_probe(case, node) for node in case.walk() if node.type_name == "int")
            if any(map(self._is_due_to_integer_width, (case, *probes))):
                return Verdict(Outcome.WIDE_INTEGER)
            is_data_error = isinstance(error := expected[-1], Refusal) and error.sqlstate[:2] in ("22", "0A")
            if is_data_error and (self._skips_operands(case, actual) or self._skips_assignment(case, actual)):
                return Verdict(Outcome.EVALUATION_ORDER)
        return verdict

    def _is_due_to_integer_width(self, case: Case) -> bool:
        """Whether 32 bits overflow or are shifted out, and PostgreSQL gives Quorate's rows with 64 bits.

        Where PostgreSQL lacks the function or cast for BIGINT, the overflow or the shift alone decides.
        """
        expected, actual = self.postgres.run_case(case), self.quorate.run_case(case)
        if isinstance(error := expected[-1], Refusal):
            if error.detail in ("integer versus bigint", "bigint versus integer"):
                return True
            if not _INT4_OVERFLOW.search(error.message):
                return False
        elif not re.search(" << | >> ", str(case)) or _have_equal_rows(case, expected, actual):
            return False
        replies = self.postgres.run_case(case.substitute(
            {statement.tree: _widen_integers(statement.tree) for statement in case.statements}))
        if isinstance(reply := replies[-1], Refusal):
            return reply.sqlstate in ("42883", "42846") or bool(_INT4_OVERFLOW.search(reply.message))
        return _have_equal_rows(case, replies, actual)

    def _skips_operands(self, case: Case, actual: list[Reply]) -> bool:
        """Whether Quorate skipped failing operands, as SQL allows in `false AND 1 / 0 = 1`.

        Both servers must refuse each such operand alone, and PostgreSQL must give Quorate's rows whichever
        values replace the operands.
        """
        def fails_alone(node: Node) -> bool:
            probe = _make_probe(case, node)
            replies = (session.run_case(probe)[0] for session in (self.postgres, self.quorate))
            return all(isinstance(reply, Refusal) and reply.sqlstate[:2] in ("22", "0A") for reply in replies)

        def are_unneeded(operands: list[Node]) -> bool:
            variants = (case.substitute({node: _make_constant(node.type_name, index) for node in operands})
                        for index in (None, 0, 1, -1))
            return all(_have_equal_rows(case, self.postgres.run_case(item), actual) for item in variants)

        failing = [node for node in case.walk() if node.type_name in TYPES and fails_alone(node)]
        innermost = [node for node in failing if sum(child in failing for child in node.walk()) == 1]
        return are_unneeded(innermost) or are_unneeded(failing)

    def _skips_assignment(self, case: Case, actual: list[Reply]) -> bool:
        """Whether a SET clause applies to no row. PostgreSQL converts its constants even then."""
        # This assignment violates NOT NULL in any row that it applies to.
        replacements = {node: concatenate(" SET id = NULL")
                        for node in case.walk() if node.parts[:1] == (" SET ",)}
        return _have_equal_rows(case, self.postgres.run_case(case.substitute(replacements)), actual)


@contextlib.contextmanager
def connect_oracle(postgres_connection_string: str, quorate_connection_string: str) -> Iterator[Oracle]:
    with (contextlib.closing(Codec(postgres_connection_string)) as codec,
          contextlib.closing(Session(postgres_connection_string, codec)) as postgres,
          contextlib.closing(Session(quorate_connection_string, codec)) as quorate):
        yield Oracle(postgres, quorate)
