"""Counts the reads that an ORM's statements wait for, on three nodes whose data is larger than their caches.

The schema has UUID keys, secondary indexes and foreign keys. Run it as `python3 -m timing.cold_schemas`.
"""

import argparse
import contextlib
import hashlib
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import Cluster, Connection, Node
from support.sql import make_series

SCHEMA = """
CREATE TABLE customers (id uuid PRIMARY KEY, email text NOT NULL UNIQUE, balance bigint NOT NULL, note text);
CREATE TABLE orders (id uuid PRIMARY KEY, customer_id uuid NOT NULL REFERENCES customers,
                     reference text NOT NULL, note text);
CREATE INDEX orders_by_customer ON orders (customer_id);
CREATE INDEX orders_by_reference ON orders (reference);
"""
ROWS_PER_LOAD = 500
CLIENT_COUNT = 8
INSERT_ORDER = "INSERT INTO orders VALUES (%s, %s, %s, 'new')"


def make_key(prefix: str, number: int) -> uuid.UUID:
    return uuid.UUID(hashlib.md5(f"{prefix}{number}".encode()).hexdigest())


def insert_order(connection: Connection, number: int) -> None:
    connection.execute(INSERT_ORDER, [uuid.uuid4(), make_key("c", number), uuid.uuid4().hex])


def insert_order_with_literals(connection: Connection, number: int) -> None:
    psycopg.ClientCursor(connection).execute(INSERT_ORDER,
                                             [uuid.uuid4(), make_key("c", number), uuid.uuid4().hex])


def update_customer(connection: Connection, number: int) -> None:
    connection.execute("UPDATE customers SET balance = balance + 1 WHERE id = %s", [make_key("c", number)])


def update_indexed_column(connection: Connection, number: int) -> None:
    connection.execute("UPDATE orders SET reference = %s WHERE id = %s",
                       [uuid.uuid4().hex, make_key("o", number)])


def delete_order(connection: Connection, number: int) -> None:
    connection.execute("DELETE FROM orders WHERE id = %s", [make_key("o", number)])


def run_block(connection: Connection, number: int) -> None:
    with contextlib.suppress(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute("SELECT balance FROM customers WHERE id = %s", [make_key("c", number)])
        insert_order(connection, number)
        update_customer(connection, number)


def load_rows(node: Node, row_count: int) -> None:
    node.query(SCHEMA)
    for first in range(0, row_count, ROWS_PER_LOAD):
        numbers = f"(SELECT i + {first} AS n FROM ({make_series(ROWS_PER_LOAD)}) AS series) AS numbers"
        node.query("INSERT INTO customers SELECT md5('c' || n)::uuid, md5('e' || n), 0, repeat('x', 200) "
                   f"FROM {numbers}")
        node.query("INSERT INTO orders SELECT md5('o' || n)::uuid, md5('c' || n)::uuid, md5('r' || n), "
                   f"repeat('x', 200) FROM {numbers}")


def count_reads(node: Node, kind: str) -> float:
    return node.get_metric(f'quorate_page_reads_total(?=.*"{kind}")')


def measure_shape(nodes: list[Node], run_once: Callable[[Connection, int], None], row_count: int,
                  seconds: float) -> None:
    """`nodes` are the master, the clients' node and another follower."""
    def run_client(deadline: float) -> int:
        run_count = 0
        with nodes[1].connect() as connection:
            while time.monotonic() < deadline:
                run_once(connection, random.randint(1, row_count))
                run_count += 1
        return run_count

    def read_counts() -> list[float]:
        return [count_reads(node, kind) for node in nodes for kind in ("blocking", "ahead")]

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, [time.monotonic() + seconds / 4] * CLIENT_COUNT))
        earlier_counts = read_counts()
        run_count = sum(executor.map(run_client, [time.monotonic() + seconds] * CLIENT_COUNT))
    shares = [(count - earlier) / run_count for count, earlier in zip(read_counts(), earlier_counts)]
    print(f"{run_once.__name__:<28}{run_count / seconds:>9.0f}", *(f"{share:>8.2f}" for share in shares))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=400_000, help="of each table")
    parser.add_argument("--seconds", type=float, default=3)
    arguments = parser.parse_args()
    with contextlib.closing(Cluster("--layout", "1,1,1", "--no-emulation", "--memory-limit", "256MiB",
                                    "--preferred-master-site", "a")) as cluster:
        load_rows(cluster.wait_for_master_in("a"), arguments.rows)
        print(f"{'blocking; ahead':<28}{'a second':>9}{'master':>18}{'origin':>18}{'follower':>18}")
        for run_once in (insert_order, insert_order_with_literals, update_customer, update_indexed_column,
                         run_block, delete_order):
            measure_shape(cluster.nodes, run_once, arguments.rows, arguments.seconds)


if __name__ == "__main__":
    main()
