"""After 30 s of multi-row INSERTs, an idle node refuses every transaction block with 53000.

The clients upload 50 to 300 receipts in each INSERT, and disconnect. --control always uploads 100.
"""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import wire
from common import run_check, start_cluster, wait_until

CLIENT_COUNT = 36
LOAD_SECONDS = 30
RECOVERY_TIMEOUT_SECONDS = 60
MAX_RESIDENT_MIB = 600  # The load ends early above this size. memory_limit is 512 MiB.


def get_resident_mib(node):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node['process_id']}/status").read_text())[1]) // 1024


def upload_receipts(nodes, client_index, is_control):
    """Returns the number of committed uploads."""
    random_generator = random.Random(client_index)
    connection = wire.Connection(nodes[client_index % len(nodes)]["connection_string"])
    deadline = time.monotonic() + LOAD_SECONDS
    upload_count = 0
    while time.monotonic() < deadline and max(map(get_resident_mib, nodes)) < MAX_RESIDENT_MIB:
        row_count = 100 if is_control else random_generator.randint(50, 300)
        rows = ",".join(f"(${number},${number + 1},${number + 2},${number + 3})" for number in range(1, 4 * row_count, 4))
        reply = connection.execute_statement(f"INSERT INTO receipts (account_id, amount, merchant, spent_on) VALUES {rows}",
                                             [client_index, "12.50", "taxi", "2026-04-01"] * row_count)
        upload_count += reply.outcome == "ok"
    connection.close()
    return upload_count


def try_block(node):
    connection = wire.Connection(node["connection_string"])
    outcome = connection.execute_query("BEGIN; SELECT 1").outcome
    connection.close()
    return outcome


def find_violations(is_control):
    with start_cluster() as cluster:
        nodes = list(cluster.nodes.values())
        cluster.open_connection("a1").execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, account_id INTEGER, "
                                              "amount NUMERIC(12,2), merchant VARCHAR(80), spent_on DATE)")
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            upload_count = sum(executor.map(lambda index: upload_receipts(nodes, index, is_control), range(CLIENT_COUNT)))

        def list_refusing_nodes():
            time.sleep(1)
            return [node["name"] for node in nodes if try_block(node) == "53000"]

        wait_until(lambda: not list_refusing_nodes(), RECOVERY_TIMEOUT_SECONDS)
        print(f"{upload_count} uploads; resident MiB: { {node['name']: get_resident_mib(node) for node in nodes} }")
        if names := list_refusing_nodes():
            return [f"{names} refuse BEGIN; SELECT 1 with 53000 after {RECOVERY_TIMEOUT_SECONDS} s without load"]
        return []


run_check(find_violations, "every idle node accepts a block")
