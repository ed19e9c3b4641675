"""Command line: compares Quorate's answers to generated statements with PostgreSQL's."""

import argparse
import contextlib
import functools
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from differential.cases import SUBJECTS, make_case
from differential.oracle import Outcome
from differential.report import FAILURES, Report
from differential.runner import run_cases, start_oracle
from differential.schema import list_schema_statements
from support.cluster import BINARY
from support.postgres import PROGRAM_DIRECTORY, run_postgres


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="differential", description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--statements", type=int, default=5000,
                        help="the number of cases; some subjects have several statements in each")
    parser.add_argument("--subjects", nargs="+", choices=SUBJECTS, default=SUBJECTS)
    parser.add_argument("--processes", type=int, default=1, help="each has its own node and database")
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--baseline", type=Path, metavar="BINARY",
                        help="report refused statements to which this binary gives PostgreSQL's answer")
    parser.add_argument("--postgres", type=Path, default=PROGRAM_DIRECTORY, metavar="DIRECTORY",
                        help="the directory of initdb and pg_ctl")
    parser.add_argument("--show", nargs="+", choices=[outcome.name.lower() for outcome in Outcome],
                        default=[outcome.name for outcome in FAILURES], help="outcomes to print examples of")
    parser.add_argument("--groups", type=int, default=30, help="examples to print for each outcome")
    parser.add_argument("--print-schema", action="store_true", help="print the tables and rows, and exit")
    return parser.parse_args()


def run_partition(arguments: argparse.Namespace, connection_string: str, process_index: int) -> Report:
    with contextlib.ExitStack() as stack:
        oracles = [stack.enter_context(start_oracle(connection_string, binary))
                   for binary in (arguments.binary, arguments.baseline) if binary]
        indexes = range(process_index, arguments.statements, arguments.processes)
        cases = (make_case(arguments.seed, index, arguments.subjects) for index in indexes)
        report = run_cases(filter(oracles[0].can_judge, cases), *oracles)
    return report


def main() -> int:
    arguments = parse_arguments()
    if arguments.print_schema:
        print(*list_schema_statements(is_postgres=False), "", sep=";\n")
        return 0
    report = Report()
    with (run_postgres(arguments.postgres) as connection_string,
          ProcessPoolExecutor(arguments.processes) as pool):
        for partition_report in pool.map(functools.partial(run_partition, arguments, connection_string),
                                         range(arguments.processes)):
            report.merge(partition_report)
    print(report.format_groups([Outcome[name.upper()] for name in arguments.show], arguments.groups))
    print(report.format_counts())
    return 1 if report.count_failures() else 0


if __name__ == "__main__":
    sys.exit(main())
