"""Over TLS, psycopg 3 waits for ever for replies of certain sizes.

It needs a libpq that leaves decrypted bytes in OpenSSL's buffer, such as Debian 12's 15.18. PostgreSQL does not
trigger that, because it sends TLS records of 8 KiB.
"""

import signal

import psycopg

from common import IS_CONTROL, Cluster, run_check

TIMEOUT_S = 10


class QueryTimeout(BaseException):
    pass


def raise_timeout(*_):
    raise QueryTimeout()


def check_queries():
    violations = []
    signal.signal(signal.SIGALRM, raise_timeout)
    print(f"libpq {psycopg.pq.version()}")
    with Cluster("--tls") as cluster:
        cluster.run_query("b1", """
            CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
            WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 1000)
            INSERT INTO notes SELECT n, printf('%.5000c', 'x') FROM numbers""")
        parameters = {"sslmode": "disable", "channel_binding": "disable"} if IS_CONTROL else {}
        for body_length, row_counts in [(100, range(820, 850)), (2000, range(60, 80)), (5000, range(5, 20))]:
            for row_count in row_counts:
                connection = cluster.connect_node("b1", **parameters)
                signal.alarm(TIMEOUT_S)
                try:
                    connection.execute(f"SELECT id, left(body, {body_length}) AS body FROM notes LIMIT {row_count}")
                except QueryTimeout:
                    connection.pgconn.consume_input()
                    print(f"{row_count} rows of {body_length} characters: no result in {TIMEOUT_S} s; "
                          f"the rest was in OpenSSL's buffer: {not connection.pgconn.is_busy()}")
                    violations.append(f"{row_count} rows of {body_length} characters hang")
                    break
                finally:
                    signal.alarm(0)
                    connection.close()
    return violations


run_check(check_queries)
