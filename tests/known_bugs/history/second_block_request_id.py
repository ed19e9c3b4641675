"""If a transaction sets quorate.request_id twice, the first ID is not recorded, so its retry commits again.

pay_invoice wraps its write in a transaction with a request ID. A caller runs it twice in an outer transaction, and
then retries each payment. A refusal of the second ID also passes. --control has no outer transaction.
"""

import contextlib

import psycopg

from common import run_check, start_cluster

REQUEST_IDS = ["payment-1", "payment-2"]


def pay_invoice(connection, request_id):
    with connection.transaction():
        connection.execute("SELECT set_config('quorate.request_id', %s, true)", [request_id])
        connection.execute("INSERT INTO payments VALUES (%s)", [request_id])


def find_violations(is_control):
    with start_cluster() as cluster:
        connection = cluster.open_connection("b1")
        connection.execute("CREATE TABLE payments (request_id TEXT)")
        try:
            with contextlib.nullcontext() if is_control else connection.transaction():
                for request_id in REQUEST_IDS:
                    pay_invoice(connection, request_id)
        except psycopg.DatabaseError as error:
            print(f"the first attempt was refused with {error.sqlstate}")
        for request_id in REQUEST_IDS:
            with contextlib.suppress(psycopg.errors.InvalidParameterValue):
                pay_invoice(connection, request_id)
        rows = sorted(row[0] for row in connection.execute("SELECT request_id FROM payments"))
        return [] if rows == REQUEST_IDS else [f"after one retry of each ID the table has {rows}"]


run_check(find_violations, "each request ID took effect once")
