"""A block that reaches enqueue() or setval() through a view reports COMMIT, and commits nothing."""

import time

import psycopg

from common import IS_CONTROL, Cluster, run_check


def check_view_writes():
    violations = []
    with Cluster() as cluster:
        enqueue_query = "SELECT id, enqueue('send_invoice', id) AS job_id FROM invoices"
        setval_query = "SELECT setval('invoices_id_seq', max(id)) FROM invoices"
        cluster.run_query("a1", """
            CREATE TABLE invoices (id SERIAL PRIMARY KEY);
            CREATE TABLE sent_invoices (id INTEGER);
            CREATE PROCEDURE send_invoice(id INTEGER) AS $$ INSERT INTO sent_invoices VALUES (:id) $$;
            INSERT INTO invoices VALUES (1), (2), (500000)""")
        try:
            cluster.run_query("a1", f"CREATE VIEW queue_invoices AS {enqueue_query}")
            cluster.run_query("a1", f"CREATE VIEW advance_sequence AS {setval_query}")
            with cluster.connect_node("b1", autocommit=False) as connection:  # The default of psycopg.
                jobs = connection.execute(enqueue_query if IS_CONTROL else "SELECT * FROM queue_invoices").fetchall()
                connection.commit()
                last_value = connection.execute(
                    setval_query if IS_CONTROL else "SELECT * FROM advance_sequence").fetchone()[0]
                connection.commit()
        except psycopg.Error as error:
            if IS_CONTROL or error.sqlstate is None or error.sqlstate[:2] not in ("0A", "25", "42"):
                raise
            print(f"refused with {error.sqlstate}")
            return []
        print(f"COMMIT succeeded after the jobs {jobs}, and after setval returned {last_value}")
        time.sleep(3)
        states = [cluster.run_query("a1", f"SELECT job_state({job_id})")[0][0] for _, job_id in jobs]
        row_count = cluster.run_query("a1", "SELECT count(*) FROM sent_invoices")[0][0]
        next_value = cluster.run_query("a1", "SELECT nextval('invoices_id_seq')")[0][0]
        print(f"job states {states}, row_count {row_count}, nextval {next_value}")
        if None in states:
            violations.append(f"acknowledged jobs do not exist: states {states}, row_count {row_count}")
        if next_value <= last_value:
            violations.append(f"nextval is {next_value} after a committed setval to {last_value}")
    return violations


run_check(check_view_writes)
