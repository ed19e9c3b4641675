"""Command line: runs PostgreSQL's regression files on PostgreSQL and on Quorate, and counts the outcomes.

scripts/fetch_regression_files.sh downloads the files. Each gets a new database and a new node. PostgreSQL
rolls back what Quorate refuses, so both keep the same data. A second PostgreSQL server rolls back
nothing. A statement counts if either server accepts it, so an earlier refusal does not hide it.
"""

import argparse
import contextlib
import functools
import re
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, NamedTuple

from psycopg import pq

from differential.unspecified import Difference, Rows, explain_difference
from support.cluster import BINARY
from support.deployment import Deployment
from support.postgres import PROGRAM_DIRECTORY, create_database, run_postgres

# The files on the supported types, on queries, on writes and on constraints.
FILE_NAMES = """
    aggregates arrays boolean case char constraints date delete enum expressions float4 float8 foreign_key
    generated_stored groupingsets horology identity insert insert_conflict int2 int4 int8 interval join json
    jsonb limit numeric numerology returning select select_distinct select_distinct_on select_having
    select_implicit strings subselect text time timestamp timestamptz union update uuid varchar window with
""".split()
TOKEN = re.compile(r"""--[^\n]*|/\*.*?\*/|^\\[^\n]*|\b[eE]'(?:[^'\\]|\\.)*'|'[^']*'|"[^"]*"
                       |(\$\w*\$).*?\1|\w+|\\g\w*[^\n]*|.""", re.DOTALL | re.MULTILINE | re.VERBOSE)
COPY_DATA = re.compile(r"^copy[^;]*from stdin[^;]*;.*?^\\\.$", re.DOTALL | re.MULTILINE | re.IGNORECASE)
SKIPPED = re.compile(r"(COPY|SET|RESET|SHOW|BEGIN|START|COMMIT|END|ROLLBACK|ABORT|SAVEPOINT|RELEASE|EXPLAIN"
                     r"|VACUUM|ANALYZE)\b", re.IGNORECASE)
# Their results depend on the time or on chance, so only the number of rows is compared.
VOLATILE = re.compile(r"\b(now|random|gen_random_uuid|uuidv\d|current_(time|timestamp)|localtime(stamp)?)\b",
                      re.IGNORECASE)

# Quorate reports this version, and has its catalog.
REPORTED_PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
# A rollback does not undo nextval, so this gives the statement that does.
SEQUENCE_RESET = """SELECT string_agg(format(
    'SELECT setval(%L, %s, %L);', format('%I.%I', schemaname, sequencename),
    coalesce(last_value, start_value), last_value IS NOT NULL), '') FROM pg_sequences"""


@dataclass(frozen=True)
class Result:
    file_name: str
    statement: str
    # agree, refused, different, dependent if it needs a refused statement, accepted if only PostgreSQL
    # refuses it, or explained if a check excuses one of those two differences.
    outcome: str
    detail: str = ""


class Servers(NamedTuple):
    postgres: pq.abc.PGconn
    quorate: pq.abc.PGconn
    complete: pq.abc.PGconn  # The PostgreSQL server that keeps what Quorate refuses.
    reported: pq.abc.PGconn  # One of the version that Quorate reports. It keeps everything too.


def split_statements(script: str) -> Iterator[str]:
    """Leaves out comments and psql's commands."""
    tokens: list[str] = []
    depth = 0
    for match in TOKEN.finditer(COPY_DATA.sub("", script)):
        token = match[0]
        depth += (token == "(") - (token == ")")
        if (token == ";" and depth <= 0) or token.startswith("\\g"):
            if (statement := "".join(tokens).strip()) and not SKIPPED.match(statement):
                yield statement
            tokens, depth = [], 0
        elif not token.startswith(("--", "/*", "\\")):
            tokens.append(token)


def run_statement(connection: pq.abc.PGconn, statement: str) -> Rows | str:
    """Returns the rows, or the error's SQLSTATE and message."""
    result = connection.exec_(statement.encode())
    if connection.status != pq.ConnStatus.OK:
        raise ConnectionError(f"the connection broke at: {statement}")
    if result.status == pq.ExecStatus.FATAL_ERROR:
        fields = (pq.DiagnosticField.SQLSTATE, pq.DiagnosticField.MESSAGE_PRIMARY)
        return " ".join((result.error_field(field) or b"").decode(errors="replace") for field in fields)
    return [tuple(result.get_value(row, column) for column in range(result.nfields))
            for row in range(result.ntuples)]


def run_and_roll_back(connection: pq.abc.PGconn, statement: str) -> Rows | str:
    run_statement(connection, "BEGIN")
    result = run_statement(connection, statement)
    run_statement(connection, "ROLLBACK")
    return result


def judge_difference(difference: Difference, reported: Rows | str) -> tuple[str, str]:
    if not isinstance(reported, str) and Counter(reported) == Counter(difference.actual):
        return "explained", "the answer of the reported version"
    if explanation := explain_difference(difference):
        return "explained", explanation
    if isinstance(difference.expected, str):
        return "accepted", difference.expected
    expected, actual = Counter(difference.expected), Counter(difference.actual)
    return "different", f"PostgreSQL: {list(expected - actual)[:2]}; Quorate: {list(actual - expected)[:2]}"


def run_on_all(servers: Servers, statement: str) -> tuple[str, str] | None:
    """Returns the outcome and its detail, or None if all servers refuse the statement."""
    postgres, quorate, complete, _ = servers
    is_valid = not isinstance(run_statement(complete, statement), str)
    reported = run_statement(servers.reported, statement)
    run_on_postgres = functools.partial(run_and_roll_back, postgres)
    sequence_reset = run_statement(postgres, SEQUENCE_RESET)[0][0]
    run_statement(postgres, "BEGIN")
    expected = run_statement(postgres, statement)
    actual = (run_and_roll_back if isinstance(expected, str) else run_statement)(quorate, statement)
    commit_result = run_statement(postgres, "ROLLBACK" if isinstance(actual, str) else "COMMIT")
    if isinstance(actual, str):
        if isinstance(expected, str):
            return ("dependent", "") if is_valid else None
        if isinstance(sequence_reset, bytes):
            run_statement(postgres, sequence_reset.decode())
        return "refused", actual
    if isinstance(commit_result, str):
        return "accepted", commit_result
    # The order of ties is unspecified, so the rows are compared as multisets.
    if not isinstance(expected, str) and len(actual) == len(expected) and (
            Counter(actual) == Counter(expected) or VOLATILE.search(statement)):
        return "agree", ""
    return judge_difference(Difference(statement, expected, actual, run_on_postgres), reported)


def load_shared_tables(servers: Servers, directory: Path, has_indexes: bool) -> None:
    """Runs test_setup.sql, and loads its data files into the tables that exist."""
    script = (directory / "sql" / "test_setup.sql").read_text()
    for statement in split_statements(script):
        if re.match(r"CREATE TABLE|INSERT", statement):
            run_on_all(servers, statement)
    for file_name, table in re.findall(r"'/data/(\S+)'\nCOPY (\w+) FROM", script):
        for connection in servers:
            if connection.exec_(f"COPY {table} FROM STDIN".encode()).status == pq.ExecStatus.COPY_IN:
                connection.put_copy_data((directory / "data" / file_name).read_bytes())
                connection.put_copy_end()
                list(iter(connection.get_result, None))
    for copy, table in (("onek2", "onek"), ("tenk2", "tenk1")):
        run_on_all(servers, f"INSERT INTO {copy} SELECT * FROM {table}")
    for statement in split_statements((directory / "sql" / "create_index.sql").read_text()):
        if has_indexes and re.match(r"CREATE INDEX (onek|tenk)\w* ON \w+ USING btree", statement):
            run_on_all(servers, statement.replace(" int4_ops", "").replace(" name_ops", ""))


def run_file(arguments: argparse.Namespace, connection_strings: list[str], file_name: str) -> list[Result]:
    with contextlib.ExitStack() as stack:
        deployment = stack.enter_context(Deployment(Path(stack.enter_context(tempfile.TemporaryDirectory()))))
        deployment.start_nodes(arguments.binary)
        servers = Servers(*(pq.PGconn.connect(string.encode()) for string in (
            create_database(connection_strings[0]), deployment.nodes[0].connection_string,
            *map(create_database, connection_strings[1:]))))
        for connection in servers:
            stack.callback(connection.finish)
            run_statement(connection, "SET statement_timeout = '5s'")
        # The windows of window.sql depend on the order of a scan, which an index would change.
        load_shared_tables(servers, arguments.directory, has_indexes=file_name != "window")
        statements = split_statements((arguments.directory / "sql" / f"{file_name}.sql").read_text())
        results = [Result(file_name, statement, *outcome) for statement in statements
                   if (outcome := run_on_all(servers, statement))]
    return results


def print_report(results: list[Result], arguments: argparse.Namespace) -> None:
    for result in results:
        if result.outcome in arguments.show:
            print(f"[{result.outcome}] {result.file_name}: {' '.join(result.statement.split())}",
                  f"-- {result.detail}")
    refusals = Counter(result.detail.split(': "')[0] for result in results if result.outcome == "refused")
    for message, count in refusals.most_common(arguments.groups):
        print(f"{count:5}x {message}")
    explanations = Counter(result.detail for result in results if result.outcome == "explained")
    for explanation, count in explanations.most_common():
        print(f"{count:5} differ by {explanation}")
    counts = Counter(result.outcome for result in results)
    print(f"Of {len(results)} statements that a server accepts, {counts['agree']} agree, {counts['refused']}",
          f"are refused, {counts['dependent']} need a refused statement, and {counts['explained']} differ in",
          f"a way that a check explains. {counts['different']} differ otherwise, and only Quorate accepts",
          f"{counts['accepted']}.")


def main() -> int:
    parser = argparse.ArgumentParser(prog="differential.regression", description=__doc__)
    parser.add_argument("directory", type=Path, help="the output of scripts/fetch_regression_files.sh")
    parser.add_argument("--files", nargs="+", default=FILE_NAMES, help="names without .sql")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--postgres", type=Path, default=PROGRAM_DIRECTORY, metavar="DIRECTORY",
                        help="the directory of initdb and pg_ctl")
    parser.add_argument("--show", nargs="*", default=["different", "accepted"],
                        choices=["refused", "dependent", "explained", "different", "accepted"],
                        help="outcomes whose statements to print")
    parser.add_argument("--groups", type=int, default=30, help="the number of frequent refusals to print")
    arguments = parser.parse_args()
    with (run_postgres(arguments.postgres) as connection_string,
          run_postgres(arguments.postgres) as complete_string,
          run_postgres(REPORTED_PROGRAM_DIRECTORY) as reported_string,
          ProcessPoolExecutor(arguments.processes) as pool):
        connection_strings = [connection_string, complete_string, reported_string]
        parts = pool.map(functools.partial(run_file, arguments, connection_strings), arguments.files)
        results = [result for part in parts for result in part]
    print_report(results, arguments)
    return int(any(result.outcome in ("different", "accepted") for result in results))


if __name__ == "__main__":
    sys.exit(main())
