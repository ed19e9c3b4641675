"""Runs files of SQLite's sqllogictest corpus, and compares each reply with PostgreSQL's.

Plain SQLite is the reference only for syntax and functions that PostgreSQL does not have.

The corpus is not part of the project. Name its directory in QUORATE_SQLLOGICTEST_DIRECTORY, which
`make test` sets if it finds the corpus.
"""

import itertools
import os
import re
import sqlite3
from pathlib import Path

import psycopg
import pytest

from differential.oracle import Outcome, connect_oracle, judge_replies
from differential.syntax import parse_statement
from support.postgres import create_database

DIRECTORY = os.environ.get("QUORATE_SQLLOGICTEST_DIRECTORY")
PATHS = sorted(Path(DIRECTORY).glob("*.test")) if DIRECTORY else []

SQLITE_SYNTAX = re.compile(r" IN (\(\)|t\d)|\b(total|group_concat)\(|NOT INDEXED|x NOT NULL|"
                           r" TRIGGER |^REINDEX")


def read_statements(path):
    """Yields the SQL of each record that applies to the engine `sqlite`."""
    for record in path.read_text().split("\n\n"):
        lines = [line for line in record.splitlines() if line.strip() and not line.startswith("#")]
        applies = True
        while lines and lines[0].startswith(("onlyif", "skipif")):
            condition, engine = lines.pop(0).split()[:2]
            applies &= (condition == "onlyif") == (engine == "sqlite")
        if not applies or not lines:
            continue
        if lines[0].startswith("halt"):
            return
        if lines[0].startswith(("statement", "query")):
            yield from filter(str.strip, "\n".join(
                itertools.takewhile(lambda line: line != "----", lines[1:])).split(";\n"))


def fetch_rows(connection, sql):
    """Returns None if the statement fails."""
    try:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []
    except (sqlite3.Error, psycopg.Error):
        return None


def translate_replace(sql):
    """Turns the corpus's REPLACE statements into upserts, so that PostgreSQL keeps the same rows."""
    return re.sub(r"^(?:INSERT OR )?REPLACE (.*)",
                  r"INSERT \1 ON CONFLICT (x) DO UPDATE SET y = excluded.y", sql)


@pytest.mark.parametrize("path", PATHS, ids=[path.stem for path in PATHS])
def test_replies_equal_those_of_postgres(postgres_database, deploy, path):
    deployment = deploy()
    deployment.start_nodes()
    node, = deployment.nodes
    sqlite = sqlite3.connect(":memory:", isolation_level=None)
    failures = []
    with (connect_oracle(create_database(postgres_database), node.connection_string) as oracle,
          node.connect() as connection):
        for sql in read_statements(path):
            sql = sql.replace("<<63", "<<30")  # Only SQLite's literals have 64 bits.
            sqlite_rows = fetch_rows(sqlite, sql)
            if SQLITE_SYNTAX.search(sql):
                if (rows := fetch_rows(connection, sql)) != sqlite_rows:
                    failures.append(f"{sql} -- SQLite: {sqlite_rows}; Quorate: {rows}")
                continue
            permitted_outcomes = {Outcome.AGREE, Outcome.BOTH_REFUSE, Outcome.OTHER_SQLSTATE}
            if sqlite_rows is None:
                permitted_outcomes.add(Outcome.QUORATE_REFUSES)
            verdict = judge_replies(oracle.postgres.run_statement(translate_replace(sql), []),
                                    oracle.quorate.run_statement(sql, []), parse_statement(sql))
            if verdict.outcome not in permitted_outcomes:
                failures.append(f"{sql} -- {verdict}")
    assert not failures, "\n".join(failures[:20])
