"""Commands do not wait for the record store's background work."""

from support.processes import suspend_thread_at_file_open
from support.sql import ENDLESS_QUERY, make_series


def test_commands_do_not_wait_for_the_flush_of_a_bulk_enqueue(start_cluster):
    job_count = 300_000
    cluster = start_cluster("--layout", "1", "--memory-limit", "1GiB")
    node = cluster.wait_for_master()
    # No job finishes, since their records would fill the write buffer too.
    node.query(f"CREATE TABLE events (id INTEGER); CREATE PROCEDURE rebuild() AS $$ {ENDLESS_QUERY} $$")
    with suspend_thread_at_file_open(cluster.get_process_id(node), "record_flush"), node.connect() as client:
        client.execute("SET statement_timeout = '10min'")
        client.execute(f"SELECT count(enqueue('rebuild')) FROM ({make_series(job_count)})")
        for event_count in range(1, 4):
            client.execute("INSERT INTO events VALUES (1)")
            assert client.execute("SELECT count(*) FROM events").fetchall() == [(event_count,)]
        assert client.execute("SELECT count(*) FROM quorate_jobs").fetchall() == [(job_count,)]
