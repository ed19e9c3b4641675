"""Databases that hold the answers which the release that wrote them gave."""

import dataclasses

import psycopg

from support.cluster import Node


@dataclasses.dataclass(frozen=True)
class RecordedDatabase:
    """Each of `statements` and `queries` is one line. A line of `queries` may have several statements."""

    statements: str
    queries: str

    def list_queries(self) -> list[str]:
        return self.queries.strip().splitlines()

    def write(self, node: Node) -> None:
        with node.connect() as connection:
            for statement in self.statements.strip().splitlines():
                connection.execute(statement)
            connection.execute("CREATE TABLE query_answers (query TEXT PRIMARY KEY, answer TEXT)")
            for query in self.list_queries():
                connection.execute("INSERT INTO query_answers VALUES (%s, %s)",
                                   (query, compute_answer(node, query)))


def compute_answer(node: Node, query: str) -> str:
    """Returns the rows of the last statement, or the first SQLSTATE. Rolls back any changes."""
    with node.connect() as connection:
        try:
            with connection.transaction(force_rollback=True):
                for statement in query.split("; "):
                    cursor = connection.execute(statement)
                return repr(cursor.fetchall())
        except psycopg.Error as error:
            return str(error.sqlstate)


def read_recorded_answer(node: Node, query: str) -> str:
    [(answer,)] = node.query("SELECT answer FROM query_answers WHERE query = %s", query)
    return str(answer)
