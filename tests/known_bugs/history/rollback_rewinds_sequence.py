"""ROLLBACK of a block that called setval moves the sequence back, so committed keys are issued again.

PostgreSQL 18 gives the keys 1 to 7. --control rolls back before the other connection inserts.
"""

from common import run_check, start_cluster


def find_violations(is_control):
    with start_cluster() as cluster:
        writer = cluster.open_connection("a1")
        block_connection = cluster.open_connection("b1", autocommit=False)
        writer.execute("CREATE TABLE invoices (id SERIAL, amount INTEGER)")
        writer.execute("INSERT INTO invoices (amount) VALUES (1), (2), (3)")
        block_connection.execute("SELECT setval(pg_get_serial_sequence('invoices', 'id'), max(id)) FROM invoices")
        if is_control:
            block_connection.rollback()
        writer.execute("INSERT INTO invoices (amount) VALUES (4), (5)")
        block_connection.rollback()
        writer.execute("INSERT INTO invoices (amount) VALUES (6), (7)")
        keys = [row[0] for row in writer.execute("SELECT id FROM invoices ORDER BY amount")]
        return [] if len(set(keys)) == len(keys) else [f"the SERIAL column has the keys {keys}"]


run_check(find_violations, "the keys of the SERIAL column are unique")
