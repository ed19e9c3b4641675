"""Runs cases on one server through libpq, which leaves values and types as the server sent them."""

import functools
import time
from dataclasses import dataclass
from typing import Collection

from psycopg import pq
from psycopg.pq.abc import PGresult

from differential.syntax import Case, Parameter, Statement

Row = tuple[str | None, ...]
_JOB_TIMEOUT_S = 60


@dataclass(frozen=True)
class Refusal:
    sqlstate: str
    message: str
    detail: str


@dataclass(frozen=True)
class Answer:
    command_tag: str
    parameter_types: tuple[int, ...]
    column_names: tuple[str, ...]
    column_types: tuple[int, ...]
    rows: tuple[Row, ...]


Reply = Answer | Refusal


def _decode_text(data: bytes | None) -> str:
    return (data or b"").decode(errors="backslashreplace")


class Connection:
    def __init__(self, connection_string: str) -> None:
        self._libpq = pq.PGconn.connect(connection_string.encode())
        self._check_connection()

    def close(self) -> None:
        self._libpq.finish()

    def get_server_version(self) -> int:
        return self._libpq.server_version

    def run_script(self, script: str) -> None:
        """Runs statements that must succeed."""
        if refusal := self._get_refusal(self._libpq.exec_(script.encode())):
            raise RuntimeError(f"{script[:200]} failed with {refusal}")

    def _check_connection(self) -> None:
        if self._libpq.status != pq.ConnStatus.OK:
            raise ConnectionError(_decode_text(self._libpq.error_message))

    def _get_refusal(self, result: PGresult) -> Refusal | None:
        if result.status != pq.ExecStatus.FATAL_ERROR:
            return None
        self._check_connection()
        return Refusal(_decode_text(result.error_field(pq.DiagnosticField.SQLSTATE)),
                       _decode_text(result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY)),
                       _decode_text(result.error_field(pq.DiagnosticField.MESSAGE_DETAIL)))


class Codec(Connection):
    """Has PostgreSQL convert values between the text and binary formats."""

    @functools.lru_cache(maxsize=100_000)
    def convert_value(self, value: bytes, type_oid: int, target_format: pq.Format) -> bytes | None:
        """Returns None if value, which is in the other format, is invalid for the type."""
        source_format = 1 - target_format
        result = self._libpq.exec_params(b"SELECT $1", [value], [type_oid], [source_format], target_format)
        return None if self._get_refusal(result) else result.get_value(0, 0)


class Session(Connection):
    def __init__(self, connection_string: str, codec: Codec) -> None:
        super().__init__(connection_string)
        self._codec = codec
        self._time_zone = "UTC"
        self._statement_names: dict[str, bytes] = {}
        self.is_postgres = "Quorate" not in self._read_value("SELECT version()")

    def run_case(self, case: Case, undone_indexes: Collection[int] | None = None) -> list[Reply]:
        """With undone_indexes, runs a write in a block, and rolls back each of those statements at once."""
        if case.time_zone != self._time_zone:
            if isinstance(reply := self.run_statement(f"SET TIME ZONE '{case.time_zone}'", []), Refusal):
                return [reply]
            self._time_zone = case.time_zone
        is_block = case.is_write and (not case.undo_script or undone_indexes is not None)
        has_savepoints = is_block and not case.stops_at_error
        if is_block:
            self.run_script("BEGIN")
            if case.has_generic_plans and self.is_postgres:
                self.run_script("SET LOCAL plan_cache_mode = force_generic_plan")
        replies = []
        for index, statement in enumerate(case.statements):
            if has_savepoints:
                self.run_script("SAVEPOINT before_statement")
            replies.append(self._run_tree(statement, case.has_binary_results))
            is_refused = isinstance(replies[-1], Refusal)
            if is_refused and case.stops_at_error:
                break
            if has_savepoints and (is_refused or index in (undone_indexes or ())):
                if not self._restore_savepoint(replies[-1]):
                    break
            if statement.is_call and not is_block and not self.is_postgres:
                self._wait_for_jobs()
        if case.is_write:
            self.run_script("ROLLBACK" if is_block else case.undo_script)
        if self._statement_names:
            self.run_script("DEALLOCATE ALL")
            self._statement_names.clear()
        return replies

    def _restore_savepoint(self, reply: Reply) -> bool:
        """Returns False if reply is Quorate's memory limit or timeout, and has discarded the savepoints."""
        refusal = self._get_refusal(self._libpq.exec_(b"ROLLBACK TO before_statement"))
        is_past_limit = isinstance(reply, Refusal) and reply.sqlstate in ("54000", "57014")
        if refusal and not (is_past_limit and refusal.sqlstate == "3B001"):
            raise RuntimeError(f"ROLLBACK TO failed with {refusal}, after {reply}")
        return refusal is None

    def _run_tree(self, statement: Statement, has_binary_results: bool) -> Reply:
        parameters: list[Parameter] = []
        text = statement.tree.render(parameters, self.is_postgres)
        return self.run_statement(text, parameters, has_binary_results, statement.is_cached)

    def _read_value(self, query: str) -> str:
        return _decode_text(self._libpq.exec_(query.encode()).get_value(0, 0))

    def _wait_for_jobs(self) -> None:
        deadline = time.monotonic() + _JOB_TIMEOUT_S
        while self._read_value("SELECT count(*) FROM quorate_jobs WHERE state = 'pending'") != "0":
            if time.monotonic() > deadline:
                raise RuntimeError(f"a job is still pending after {_JOB_TIMEOUT_S} s")
            time.sleep(0.001)

    def run_statement(self, text: str, parameters: list[Parameter], has_binary_results: bool = False,
                      is_cached: bool = False) -> Reply:
        if not parameters and not has_binary_results:
            return self._read_reply(self._libpq.exec_(text.encode()), ())
        if not (name := self._statement_names.get(text, b"")):
            name = f"cached_{len(self._statement_names)}".encode() * is_cached
            declared_types = [parameter.type_oid for parameter in parameters]
            if refusal := self._get_refusal(self._libpq.prepare(name, text.encode(), declared_types)):
                return refusal
            if is_cached:
                self._statement_names[text] = name
        description = self._libpq.describe_prepared(name)
        if refusal := self._get_refusal(description):
            return refusal
        types = tuple(map(description.param_type, range(description.nparams)))
        values, formats = list(zip(*map(self._encode_parameter, parameters, types))) or ((), ())
        return self._read_reply(self._libpq.exec_prepared(name, values, formats, has_binary_results), types)

    def _encode_parameter(self, parameter: Parameter, type_oid: int) -> tuple[bytes | None, pq.Format]:
        if parameter.text is None:
            return None, pq.Format.TEXT
        text = parameter.text.encode()
        binary = self._codec.convert_value(text, type_oid, pq.Format.BINARY) if parameter.is_binary else None
        return (text, pq.Format.TEXT) if binary is None else (binary, pq.Format.BINARY)

    def _read_reply(self, result: PGresult, parameter_types: tuple[int, ...]) -> Reply:
        if refusal := self._get_refusal(result):
            return refusal
        indexes = range(result.nfields)
        return Answer(_decode_text(result.command_status), parameter_types,
                      tuple(_decode_text(result.fname(index)) for index in indexes),
                      tuple(map(result.ftype, indexes)),
                      tuple(zip(*(self._read_column(result, index) for index in indexes))))

    def _read_column(self, result: PGresult, column_index: int) -> list[str | None]:
        is_binary, type_oid = result.fformat(column_index), result.ftype(column_index)

        def decode_value(value: bytes) -> str:
            text = self._codec.convert_value(value, type_oid, pq.Format.TEXT) if is_binary else value
            return f"invalid binary value {value!r}" if text is None else _decode_text(text)

        values = (result.get_value(row_index, column_index) for row_index in range(result.ntuples))
        return [None if value is None else decode_value(value) for value in values]
