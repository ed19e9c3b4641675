"""The service in examples/ledger, through its HTTP interface."""

import collections
import contextlib
import http.client
import json
import os
import random
import subprocess
import sys
import threading
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

import cluster_client
from support.waiting import wait_until

SERVER = Path(__file__).parents[2] / "examples/ledger/server.py"
CSV_HEADER = "\ufeffuser_id,amount_cents,merchant\r\n"


def make_connection_string(cluster, nodes):
    return f"postgresql://admin@{','.join(f'127.0.0.1:{node.sql_port}' for node in nodes)}/{cluster.name}"


class Service:
    def __init__(self, port):
        self.port = port

    def send_request(self, path, body=None, key=None):
        """Returns the status code and the JSON document. With a body, the method is POST."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as connection:
            connection.request("GET" if body is None else "POST", path, body and body.encode(),
                               {"Idempotency-Key": key} if key else {})
            response = connection.getresponse()
            assert (response.status == 503) == ("Retry-After" in response.headers)
            return response.status, json.load(response)

    def fetch_result(self, *arguments):
        status, document = self.send_request(*arguments)
        assert status == 200, document
        return document

    def read_total(self, user_id, min_commit_index=""):
        document = self.fetch_result(f"/total?user_id={user_id}&min_commit_index={min_commit_index}")
        return document["receipt_count"], document["total_cents"]


@contextlib.contextmanager
def run_service(cluster, nodes, *flags):
    command = [sys.executable, SERVER, make_connection_string(cluster, nodes), "--port=0", *flags]
    with subprocess.Popen(command, env={**os.environ, "PGPASSWORD": cluster.password},
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Service(int(process.stdout.readline().rpartition(":")[2]))
        finally:
            process.terminate()


def format_receipt(user_id, amount_cents):
    return json.dumps({"user_id": user_id, "amount_cents": amount_cents, "merchant": "Café"})


def make_write(user_id, amounts, key):
    """Returns the arguments of send_request: a receipt for one amount, and an upload for several."""
    if len(amounts) == 1:
        return "/receipts", format_receipt(user_id, amounts[0]), key
    return "/uploads", CSV_HEADER + "".join(f'{user_id},{amount},"a,\r\nb"\r\n' for amount in amounts), key


@pytest.mark.parametrize("fault", ["kill", "isolate"])
def test_totals_are_exact_after_the_loss_of_the_masters_site(start_cluster, fault):
    cluster = start_cluster(needs_emulation=fault == "isolate")
    lost_site = cluster.wait_for_master().site
    nodes = sorted(cluster.nodes, key=lambda node: node.site != lost_site)
    user_ids = range(4)
    write_counts = collections.Counter()
    is_stopping = threading.Event()

    def write_and_read(user_id):
        generator = random.Random(user_id)
        all_amounts, results = [], {}
        while not is_stopping.is_set():
            amounts = [generator.randint(1, 10**6) for _ in range(generator.choice([1, 50]))]
            write = make_write(user_id, amounts, f"it's {user_id}-{len(results)}")
            results[write] = writer.fetch_result(*write)
            all_amounts += amounts
            commit_index = results[write].pop("commit_index")
            assert reader.read_total(user_id, commit_index) == (len(all_amounts), sum(all_amounts))
            write_counts[user_id] += 1
        for write, first_result in results.items():
            assert reader.fetch_result(*write).items() > first_result.items()
        return user_id, len(all_amounts), sum(all_amounts)

    def wait_for_progress():
        initial_counts = write_counts.copy()
        wait_until(lambda: any(future.done() for future in futures) or
                   all(write_counts[user_id] >= initial_counts[user_id] + 5 for user_id in user_ids),
                   "every user has written 5 more times")

    with (run_service(cluster, nodes) as writer, run_service(cluster, nodes[::-1]) as reader,
          ThreadPoolExecutor(len(user_ids)) as pool):
        futures = [pool.submit(write_and_read, user_id) for user_id in user_ids]
        try:
            wait_for_progress()
            cluster.control(f"{fault} {lost_site}")
            wait_for_progress()
        finally:
            is_stopping.set()
        expected_totals = [future.result() for future in futures]
        assert [(user_id, *writer.read_total(user_id)) for user_id in user_ids] == expected_totals

    cluster.control("heal" if fault == "isolate" else "start all")
    cluster.wait_for_master()
    assert cluster.query_replicas(
        "SELECT user_id, count(*), sum(amount_cents) FROM receipts GROUP BY 1 ORDER BY 1") == expected_totals


def test_invalid_requests_store_nothing(cluster):
    with run_service(cluster, cluster.nodes) as service:
        service.fetch_result("/receipts", format_receipt(1, 100), "used")
        for request, expected_status, expected_text in [
            (("/receipts", format_receipt(1, 101), "used"), 409, "already been used"),
            (("/receipts", format_receipt(1, -1), "negative"), 400, "amount_cents"),
            (("/receipts", format_receipt(1, 1.5), "fraction"), 400, "integer"),
            (("/receipts", "[", "malformed"), 400, "JSON"),
            (("/receipts", format_receipt(1, 1)), 400, "Idempotency-Key"),
            (("/uploads", CSV_HEADER + "1,5,a\r\n1,$12.50,b\r\n", "dollars"), 400, "line 3"),
            (("/uploads", "amount_cents,user_id,merchant\n1,1,a\n", "swapped"), 400, "line 1"),
            (("/uploads", "user_id, amount_cents, merchant\n1, 1, a\n", "spaces"), 400, "spaces"),
            (("/uploads", "", "empty"), 400, "empty"),
            (("/total?user_id=x",), 400, "user_id"),
            (("/other",), 404, "/total"),
        ]:
            status, document = service.send_request(*request)
            assert status == expected_status and expected_text in document["error"], document
        assert service.read_total(1) == (1, 100)


def test_upload_past_a_limit_of_the_nodes_gives_413(start_cluster):
    cluster = start_cluster("--layout", "1", "--memory-limit", "256MiB")
    with run_service(cluster, cluster.nodes) as service:
        body = CSV_HEADER + f"1,5,{'a' * 95}\n" * 100_000
        assert service.fetch_result("/uploads", body, "in-steps")["row_count"] == 100_000
        # A trigger that queues jobs makes the COPY one command.
        cluster.nodes[0].query("CREATE PROCEDURE audit() AS $$ SELECT 1; $$")
        cluster.nodes[0].query("CREATE TRIGGER audit AFTER INSERT ON receipts "
                               "BEGIN SELECT enqueue_unique('audit'); END")
        total = service.read_total(1)
        status, document = service.send_request("/uploads", body, "key")
        assert status == 413 and "limit" in document["error"], document
        assert service.read_total(1) == total


def test_upload_accepts_what_spreadsheets_save(cluster):
    with run_service(cluster, cluster.nodes) as service:
        for index, delimiter in enumerate(",;\t"):
            body = (CSV_HEADER + "2,5,007 \r\n,,\r\n\r\n").replace(",", delimiter)
            service.fetch_result("/uploads", body, f"delimiter-{index}")
    assert cluster.nodes[0].query("SELECT merchant FROM receipts WHERE user_id = 2") == [("007 ",)] * 3


def test_paused_node_is_left_for_another(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    with run_service(cluster, cluster.nodes, "--retry-timeout-s=20") as service:
        service.fetch_result("/receipts", format_receipt(1, 1), "first")
        cluster.control("pause a")
        service.fetch_result("/receipts", format_receipt(1, 1), "second")
        cluster.control("resume a")


def test_outage_gives_503(start_cluster):
    cluster = start_cluster("--layout", "1")
    with run_service(cluster, cluster.nodes, "--retry-timeout-s=1") as service:
        cluster.control("kill all")
        assert service.send_request("/receipts", format_receipt(1, 1), "key")[0] == 503


def test_busy_error_delays_the_retry_on_the_same_connection(cluster, monkeypatch):
    class BusyError(psycopg.errors.InsufficientResources):
        diag = types.SimpleNamespace(message_detail="retry_after_ms=700")

    delays_s, connections = [], []

    def fail_once(connection):
        connections.append(connection)
        if len(connections) == 1:
            raise BusyError()

    monkeypatch.setenv("PGPASSWORD", cluster.password)
    monkeypatch.setattr(cluster_client.time, "sleep", delays_s.append)
    client = cluster_client.ClusterClient(make_connection_string(cluster, cluster.nodes), 30)
    client.run_with_retries(fail_once)
    connections[0].close()
    assert connections == [connections[0]] * 2
    assert len(delays_s) == 1 and 0.7 <= delays_s[0] <= 1.05
