"""Commands do not wait for the record store's background work."""

import time
import uuid

from support.disk_faults import DiskFaults
from support.processes import suspend_thread
from support.sql import ENDLESS_QUERY, make_series
from support.waiting import TIMEOUT_SCALE, wait_until


def test_commands_do_not_wait_for_the_flush_of_a_bulk_enqueue(start_cluster):
    job_count = 300_000
    cluster = start_cluster("--layout", "1", "--memory-limit", "1GiB")
    node = cluster.wait_for_master()
    # No job finishes, since their records would fill the write buffer too.
    node.query(f"CREATE TABLE events (id INTEGER); CREATE PROCEDURE rebuild() AS $$ {ENDLESS_QUERY} $$")
    with suspend_thread(cluster.get_process_id(node), "record_flush"), node.connect() as client:
        client.execute("SET statement_timeout = '10min'")
        client.execute(f"SELECT count(enqueue('rebuild')) FROM ({make_series(job_count)})")
        for event_count in range(1, 4):
            client.execute("INSERT INTO events VALUES (1)")
            assert client.execute("SELECT count(*) FROM events").fetchall() == [(event_count,)]
        assert client.execute("SELECT count(*) FROM quorate_jobs").fetchall() == [(job_count,)]


def test_jobs_of_a_bulk_enqueue_do_not_stop_commands_during_its_flush(start_cluster):
    job_count = 300_000
    cluster = start_cluster("--layout", "1", "--memory-limit", "1GiB")
    node = cluster.wait_for_master()
    node.query("CREATE TABLE events (id INTEGER); CREATE PROCEDURE rebuild() AS $$ SELECT 1 $$")

    def have_jobs_stopped():
        pending_count = node.get_status()["pending_job_count"]
        time.sleep(1)
        return 0 < pending_count == node.get_status()["pending_job_count"] < job_count

    with suspend_thread(cluster.get_process_id(node), "record_flush"), node.connect() as client:
        client.execute("SET statement_timeout = '10min'")
        client.execute(f"SELECT count(enqueue('rebuild')) FROM ({make_series(job_count)})")
        wait_until(have_jobs_stopped, "the jobs wait for the flush")
        client.execute(f"SET statement_timeout = '{int(20 * TIMEOUT_SCALE)}s'")
        for event_count in range(1, 4):
            client.execute("INSERT INTO events VALUES (1)")
            assert client.execute("SELECT count(*) FROM events").fetchall() == [(event_count,)]
    wait_until(lambda: node.get_status()["pending_job_count"] == 0, "the jobs finish")


def test_hung_merge_delays_neither_writes_nor_a_stop(deploy, tmp_path):
    deployment = deploy("a1")
    deployment.set_keys(memory_limit="256MiB", request_id_retention="1h")
    [node] = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    deployment.start_node(node, env=faults.environment)
    deployment.run_command("status", "--wait-seconds", 60)
    node.query("CREATE TABLE counters AS SELECT 0 AS value")

    def record_large_result():
        request_id = uuid.UUID(f"{int(time.time() * 1000):012x}7{uuid.uuid4().hex[13:]}")
        node.query("UPDATE counters SET value = value + 1 RETURNING randomblob(500000)"
                   f" WITH (request_id = '{request_id}')")

    with faults.hang_calls("read", "*.ids", thread_name="request_merge"):
        for _ in range(60):  # Twice the record store's memory.
            record_large_result()
        wait_until(lambda: faults.has_injected("read"), "a merge hangs")
        for _ in range(60):
            record_large_result()
        assert node.query("SELECT value FROM counters") == [(120,)]
        deployment.stop_node(node, timeout_s=60 * TIMEOUT_SCALE)
    assert "must replay" not in node.read_log()


def test_hung_compaction_delays_neither_writes_nor_a_stop(deploy, tmp_path):
    deployment = deploy("a1")
    deployment.set_keys(memory_limit="256MiB")
    [node] = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    deployment.start_node(node, env=faults.environment)
    deployment.run_command("status", "--wait-seconds", 60)
    node.query("CREATE PROCEDURE reject(image BYTEA) AS $$ SELECT fail('rejected') $$")
    job_ids = []

    def record_large_job():
        """Failed jobs stay in RocksDB."""
        job_ids.append(node.query("SELECT enqueue('reject', randomblob(500000))")[0][0])
        return faults.has_injected("flush")

    with faults.hang_calls("flush", "*.sst", thread_name="rocksdb:low"):
        wait_until(record_large_job, "a compaction hangs")
        for _ in range(60):  # Twice the record store's memory.
            record_large_job()
        wait_until(lambda: node.get_status()["pending_job_count"] == 0, "the jobs have failed")
        assert {node.query("SELECT job_state(%s)", job_id)[0][0] for job_id in job_ids} == {"failed"}
        deployment.stop_node(node, timeout_s=60 * TIMEOUT_SCALE)
    assert "must replay" not in node.read_log()
