"""Runs a case on both servers and classifies the outcome."""

import contextlib
import enum
import re
from dataclasses import dataclass, replace
from typing import Iterator

from differential.comparison import compare_answers, compare_rows
from differential.session import Answer, Codec, Refusal, Reply, Session
from differential.syntax import Case, Node, Statement, concatenate
from differential.values import TYPES, quote_text


class Outcome(enum.Enum):
    """In order of severity. A case has the most severe outcome of its statements."""

    AGREE = "agree"
    BOTH_REFUSE = "both refuse"
    OTHER_SQLSTATE = "both refuse, with different SQLSTATEs"
    OTHER_PARAMETER_TYPE = "same answer, with another inferred parameter type"
    SQLITE_FUNCTION = "a function that only SQLite has"
    POSTGRES_DEFECT = "PostgreSQL finds no collation in a generated column, or no plan for a FULL JOIN"
    EVALUATION_ORDER = "PostgreSQL fails in an operand that the answer does not need"
    QUORATE_REFUSES = "only Quorate refuses"
    REGRESSION = "only Quorate refuses, and the baseline agrees"
    FALSE_ERROR = "only Quorate refuses, with a false reason or after a schema change"
    SILENT_DIFFERENCE = "silent difference"
    INTERNAL_ERROR = "internal error"


@dataclass(frozen=True)
class Verdict:
    outcome: Outcome
    cause: str = ""  # Equal for cases that probably show the same fault.
    detail: str = ""
    group_key: str = ""  # If set, identifies the fault better than the statement's shape does.
    statement_index: int = 0

    def __str__(self) -> str:
        return f"{self.outcome.value}: {self.cause} {self.detail}"

    def can_explain(self, other: "Verdict") -> bool:
        """Whether this verdict on a part of a case may be the reason for other, the verdict on the whole."""
        is_incidental = self.cause == "column name" or self.cause.endswith("42P01")
        return self.outcome == other.outcome and (not is_incidental or other.cause == self.cause)


# Prefixes of SQLSTATEs that make a claim about the data or the names, so are wrong if PostgreSQL answers.
_FACTUAL_ERRORS = ("21", "23", "42702", "42703", "42P01")
_CHANGED_AFTER_POSTGRES_15 = re.compile(
    r"json_array\(|0x1F|1_000|pow(er)?\(| \^ |(?i:infinity)|inf,|ALWAYS AS \(|'null'"
    r"|BY SOURCE|merge_action|RETURNING old\.|IS JSON|uuidv7|random\(-?\d|::bytea::int")
_JSON_OPERATOR = re.compile(r"operator does not exist: (text|character varying) ->>? (unknown|text)")
_SQLITE_FUNCTION = re.compile(r"function (round\((double precision|real), \w+\)|date\(.*\)) does not exist")


def _summarize_refusal(refusal: Refusal) -> str:
    return f"{refusal.sqlstate} " + re.sub(r"""(?s)".*"|'.*'|-?\d[\d.e+]*""", "_", refusal.message)[:110]


def judge_replies(expected: Reply, actual: Reply, statement: Statement) -> Verdict:
    """Classifies PostgreSQL's reply (expected) and Quorate's (actual) to statement."""
    sql = statement.tree.render([])
    if isinstance(actual, Refusal):
        if actual.sqlstate.startswith("XX"):
            return Verdict(Outcome.INTERNAL_ERROR, _summarize_refusal(actual), actual.message)
        if isinstance(expected, Answer):
            is_false = actual.sqlstate.startswith(_FACTUAL_ERRORS)
            return Verdict(Outcome.FALSE_ERROR if is_false else Outcome.QUORATE_REFUSES,
                           _summarize_refusal(actual), actual.message)
        if expected.sqlstate == actual.sqlstate:
            return Verdict(Outcome.BOTH_REFUSE, expected.sqlstate, expected.message)
        return Verdict(Outcome.OTHER_SQLSTATE, f"{actual.sqlstate} for {expected.sqlstate}",
                       f"PostgreSQL: {expected.message}; Quorate: {actual.message}")
    if isinstance(expected, Refusal):
        if (expected.sqlstate == "42P22" and "ALWAYS AS (" in sql
                or expected.message.startswith("FULL JOIN is only supported with")):
            return Verdict(Outcome.POSTGRES_DEFECT)
        has_json_path = "> '$" in sql and _JSON_OPERATOR.match(expected.message)
        if has_json_path or _SQLITE_FUNCTION.match(expected.message):
            return Verdict(Outcome.SQLITE_FUNCTION)
        return Verdict(Outcome.SILENT_DIFFERENCE, f"only PostgreSQL refuses, {expected.sqlstate}",
                       f"PostgreSQL: {expected.message}; Quorate: {actual.rows[:1] or actual.command_tag}",
                       _summarize_refusal(expected))
    if not statement.is_call and (difference := compare_answers(expected, actual, sql, statement.is_ordered)):
        is_answer_equal = difference.kind == "parameter type"
        outcome = Outcome.OTHER_PARAMETER_TYPE if is_answer_equal else Outcome.SILENT_DIFFERENCE
        return Verdict(outcome, difference.kind,
                       f"PostgreSQL: {difference.expected!s:.200}; Quorate: {difference.actual!s:.200}")
    return Verdict(Outcome.AGREE)


def _judge_statements(case: Case, expected: list[Reply], actual: list[Reply]) -> Verdict:
    """Returns the most severe verdict, up to the first statement after which the databases may differ."""
    verdicts, answered_texts = [], set()
    for index, (left, right, statement) in enumerate(zip(expected, actual, case.statements)):
        verdict, text = judge_replies(left, right, statement), statement.tree.render([])
        if verdict.outcome == Outcome.AGREE:
            answered_texts.add(text)
        elif verdict.outcome == Outcome.QUORATE_REFUSES and text in answered_texts and text[:6] == "SELECT":
            verdict = replace(verdict, outcome=Outcome.FALSE_ERROR)
        verdicts.append(replace(verdict, statement_index=index))
        if isinstance(left, Refusal) and isinstance(right, Answer) and not text.startswith("SELECT"):
            break
    return max(verdicts, key=lambda verdict: list(Outcome).index(verdict.outcome))


def _make_probe(case: Case, expression: Node) -> Case:
    """Returns a case that evaluates one expression of case alone."""
    return Case((Statement(concatenate("SELECT ", expression, case.row_source)),), time_zone=case.time_zone)


def _make_constant(type_name: str, value_index: int | None) -> Node:
    sql_type = TYPES[type_name]
    text = None if value_index is None else sql_type.common_values[value_index]
    return concatenate(f"CAST({quote_text(text)} AS {sql_type.sql_name})")


def _have_equal_rows(case: Case, expected: list[Reply], actual: list[Reply]) -> bool:
    """Whether expected has the rows of each statement that actual answers, and actual answers any."""
    pairs = [item for item in zip(expected, actual, case.statements) if isinstance(item[1], Answer)]
    return bool(pairs) and all(
        isinstance(left, Answer) and isinstance(right, Answer)
        and (statement.is_call
             or not compare_rows(left, right, statement.tree.render([]), statement.is_ordered))
        for left, right, statement in pairs)


@dataclass(frozen=True)
class Oracle:
    postgres: Session
    quorate: Session

    def can_judge(self, case: Case) -> bool:
        """Whether the reference server replies to case as PostgreSQL 18 does."""
        is_current = self.postgres.get_server_version() >= 180000
        return is_current or not _CHANGED_AFTER_POSTGRES_15.search(str(case))

    def judge_case(self, case: Case) -> Verdict:
        actual = self.quorate.run_case(case)
        expected = self._run_reference(case, actual)
        verdict = _judge_statements(case, expected, actual)
        if verdict.outcome == Outcome.SILENT_DIFFERENCE:
            reply = expected[verdict.statement_index]
            is_data_error = isinstance(reply, Refusal) and reply.sqlstate[:2] in ("22", "0A")
            if is_data_error and (self._skips_operands(case, actual) or self._skips_assignment(case, actual)):
                return Verdict(Outcome.EVALUATION_ORDER)
        return verdict

    def _run_reference(self, case: Case, actual: list[Reply]) -> list[Reply]:
        """Returns PostgreSQL's replies. It undoes each statement that Quorate refused in actual."""
        return self.postgres.run_case(
            case, [index for index, reply in enumerate(actual) if isinstance(reply, Refusal)])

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
            return all(_have_equal_rows(case, self._run_reference(item, actual), actual) for item in variants)

        failing = [node for node in case.walk() if node.type_name in TYPES and fails_alone(node)]
        innermost = [node for node in failing if sum(child in failing for child in node.walk()) == 1]
        return are_unneeded(innermost) or are_unneeded(failing)

    def _skips_assignment(self, case: Case, actual: list[Reply]) -> bool:
        """Whether a SET clause applies to no row. PostgreSQL converts its constants even then."""
        # This assignment violates NOT NULL in any row that it applies to.
        replacements = {node: concatenate(" SET id = NULL")
                        for node in case.walk() if node.parts[:1] == (" SET ",)}
        return _have_equal_rows(case, self._run_reference(case.substitute(replacements), actual), actual)


@contextlib.contextmanager
def connect_oracle(postgres_connection_string: str, quorate_connection_string: str) -> Iterator[Oracle]:
    with (contextlib.closing(Codec(postgres_connection_string)) as codec,
          contextlib.closing(Session(postgres_connection_string, codec)) as postgres,
          contextlib.closing(Session(quorate_connection_string, codec)) as quorate):
        yield Oracle(postgres, quorate)
