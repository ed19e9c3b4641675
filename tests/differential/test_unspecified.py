"""A check that excuses a difference must refuse a wrong answer."""

import functools

import pytest
from psycopg import pq

from differential.regression import run_and_roll_back, run_statement
from differential.unspecified import Difference, explain_difference


@pytest.mark.parametrize("statement, allowed, wrong", [
    ("SELECT first_value(n) OVER (ORDER BY n / 3) FROM t", [b"2", b"2", b"2"], [b"3", b"3", b"3"]),
    ("SELECT pg_get_viewdef('v')", [b"select n from t where n>1;"], [b"select n from t where n>2;"]),
    ("SELECT cbrt(27)", [b"3"], [b"3.00000000001"]),
    ("SELECT CASE WHEN n > 5 THEN 1/0 ELSE 0 END FROM t WHERE n = 1", [b"0"], [None]),
    ("SELECT pg_relation_size(reltoastrelid) FROM pg_class WHERE relname = 't'", [None], [b"1"]),
])
def test_only_a_possible_answer_is_explained(postgres_database, statement, allowed, wrong):
    connection = pq.PGconn.connect(postgres_database.encode())
    run_statement(connection, """CREATE TEMP TABLE t AS SELECT generate_series(1, 3) AS n, 'a' AS s;
                                 CREATE VIEW v AS SELECT n FROM t WHERE n > 1""")
    run = functools.partial(run_and_roll_back, connection)
    explanations = [explain_difference(Difference(statement, run(statement), list(zip(values)), run))
                    for values in (allowed, wrong)]
    connection.finish()
    assert explanations[0] is not None and explanations[1] is None
