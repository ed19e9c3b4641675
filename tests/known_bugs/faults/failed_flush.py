"""One flush fails with EIO and its writes are lost; later flushes succeed.

Each round aims at one kind of file on the given nodes, under writes with request IDs, and then restarts or kills all
nodes. Every acknowledged write must exist exactly once on every node. --control injects no failure.
"""

import functools
import itertools
import random
import threading
import time

import psycopg

from common import Cluster, run_cases, wait_until

PATTERNS = ("*/log/*.log", "*/log", "*/log/spare.tmp", "*/database.sqlite", "*/double_write", "*/checkpoint.tmp",
            "*/state/pages", "*.sst", "*/MANIFEST-*", "*/state/records", "*.dbtmp", "*/consensus.tmp", "*/cluster/??")


def make_statement(number):
    return f"INSERT INTO receipts VALUES ({number}, randomblob(300)) WITH (request_id = 'request-{number}')"


def run_client(cluster, numbers, acknowledged_numbers, is_stopping):
    connection, number = None, next(numbers)
    while not is_stopping.is_set():
        try:
            if connection is None or connection.closed:
                connection = cluster.connect(random.choice(list(cluster.nodes)))
            connection.execute(make_statement(number))
            acknowledged_numbers.append(number)
            number = next(numbers)
            time.sleep(0.005)
        except psycopg.Error:
            time.sleep(0.05)


def check_failed_flushes(layout, faulty_nodes, is_control):
    with Cluster("--layout", layout, "--no-emulation", has_disk_faults=True) as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (number INTEGER, image BLOB); CREATE INDEX by_image ON receipts (image)")
        numbers, acknowledged_numbers, is_stopping = itertools.count(), [], threading.Event()
        clients = [threading.Thread(target=run_client, args=(cluster, numbers, acknowledged_numbers, is_stopping), daemon=True)
                   for _ in range(3)]
        for client in clients:
            client.start()
        for pattern in PATTERNS:
            for node in faulty_nodes:
                cluster.set_disk_faults(node, path_pattern=pattern, reverts_failed_writes=1)
            time.sleep(0.3)
            for node in faulty_nodes:
                cluster.set_disk_faults(node, flushes_until_failure=0 if is_control else random.randint(1, 3))
            for command in ("stop", "kill"):  # SIGTERM writes a checkpoint.
                time.sleep(0.3)
                cluster.send_control(command, "all")
                cluster.send_control("start", "all")
                count = len(acknowledged_numbers)
                if not wait_until(lambda: len(acknowledged_numbers) > count + 20, 40):
                    return False, f"writes do not resume after a failed flush of {pattern}"
            for node in faulty_nodes:
                cluster.set_disk_faults(node, flushes_until_failure=0)
        is_stopping.set()
        for client in clients:
            client.join(30)
        cluster.send_control("wait", "all")
        with cluster.connect("a1") as connection, connection.pipeline():
            for number in acknowledged_numbers:
                connection.execute(make_statement(number))
        problems = {}
        for node in cluster.nodes:
            counts = dict(cluster.retry_sql(node, "SELECT number, count(*) FROM receipts GROUP BY number", 30))
            if wrong_numbers := [number for number in acknowledged_numbers if counts.get(number) != 1]:
                problems[node] = len(wrong_numbers)
        failure_count = sum(cluster.read_log(node).count("injected EIO") for node in cluster.nodes)
        return not problems, (f"{failure_count} failed flushes; {len(acknowledged_numbers)} acknowledged writes; "
                              f"missing or repeated: {problems}")


def check_snapshot_transfer(is_control):
    with Cluster("--layout", "1,1,1", "--no-emulation", "--log-retention", "1MiB", has_disk_faults=True) as cluster:
        with cluster.connect("a1") as connection:
            connection.execute("CREATE TABLE receipts (number INTEGER, image BYTEA)")
            for number in range(30):
                connection.execute(f"INSERT INTO receipts VALUES ({number}, %b) WITH (request_id = 'id-{number}')",
                                   (random.randbytes(1_000_000),))
        cluster.restart_all()
        for flush_number in range(1, 15):
            cluster.send_control("wipe", "c1")
            cluster.set_disk_faults("c1", path_pattern="*/incoming*", reverts_failed_writes=1,
                                    flushes_until_failure=0 if is_control else flush_number)
            cluster.send_control("start", "c1")
            if (rows := cluster.retry_sql("c1", "SELECT sum(length(hex(image))) FROM receipts", 60)) != [(60_000_000,)]:
                return False, f"after a failure of flush {flush_number}, c1 answers {rows}"
        log = cluster.read_log("c1")
        return "data is damaged" not in log, f"{log.count('injected EIO')} failed flushes; {log.count('received a snapshot')} snapshots"


run_cases({"snapshot_transfer": check_snapshot_transfer,
           "single_node": functools.partial(check_failed_flushes, "1", ["a1"]),
           "one_site": functools.partial(check_failed_flushes, "2,2,2", ["a1", "a2"]),
           "all_nodes": functools.partial(check_failed_flushes, "1,1,1", ["a1", "b1", "c1"])})
