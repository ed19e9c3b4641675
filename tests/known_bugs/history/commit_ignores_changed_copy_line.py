"""COMMIT gives 40001 if a failed COPY of the block would now name another line (C1, C4, Q14).
--control runs the concurrent command after the commit."""

import re

import psycopg

from common import Cluster, run_check


def check_block(is_control):
    with Cluster() as cluster, cluster.open_connection("b1") as loader, cluster.open_connection("a1") as other:
        other.execute("""CREATE TABLE receipts (id INTEGER PRIMARY KEY); INSERT INTO receipts VALUES (1);
                         CREATE TABLE rejections (line_number INTEGER)""")

        def run_concurrent_command():
            cursor = other.execute("SELECT count(*) FROM rejections; UPDATE receipts SET id = 3 WHERE id = 1")
            return cursor.fetchone()[0]

        loader.execute("BEGIN; SAVEPOINT upload")
        try:
            with loader.cursor().copy("COPY receipts FROM STDIN") as copy:
                copy.write("1\n2\n3\n")
            raise RuntimeError("the COPY succeeded")
        except psycopg.errors.UniqueViolation as error:
            line_number = int(re.search(r"line (\d+)", str(error))[1])
        loader.execute(f"ROLLBACK TO upload; INSERT INTO rejections VALUES ({line_number})")
        rejection_count = None if is_control else run_concurrent_command()
        try:
            loader.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return True, "the block got 40001"
        if is_control:
            rejection_count = run_concurrent_command()
        # With the block first the outcome is (1, 1); with the block second it is (3, 0).
        return ((line_number, rejection_count) in [(1, 1), (3, 0)],
                f"the block stored line {line_number}, and the other command counted {rejection_count} rejections")


run_check(check_block)
