"""A node that was removed and added again must commit or refuse its clients' writes.

The non-voter d1 is 0.5 s behind, because of one large write on a link of 20 Mbit/s. An administrator removes d1 and
undoes that 0.1 s later. A client of d1 sends one write in between, and another client sends one afterwards.
--control sends no write in between.
"""

import os
import re
import time

import psycopg

from common import DevCluster, require_until, run_check, start_statement

MAX_ROUND_COUNT = 4
TIMEOUT_SECONDS = 30


def check_writes_end(is_control):
    with DevCluster("--layout", "2,2,2,0+1", "--preferred-master-site", "a") as cluster:
        def open_connection(node):
            return psycopg.connect(cluster.nodes[node]["connection_string"], autocommit=True)

        require_until(lambda: cluster.find_master() in ("a1", "a2"), 30, "a master in site a")
        cluster.execute_sql("d1", "CREATE TABLE t (id INTEGER); CREATE TABLE padding (contents BYTEA)")
        for site in "abc":
            cluster.send_control("link", site, "d", "--bandwidth-mbit", 20)
        addresses = re.findall(r'_address = "(.*)"', cluster.config_path.read_text().split('name = "d1"')[1])
        administrator = open_connection(cluster.find_master())
        for round_number in range(1, MAX_ROUND_COUNT + 1):
            client = open_connection("d1")
            administrator.execute("INSERT INTO padding VALUES (%b)", [os.urandom(1200 << 10)])
            administrator.execute("SELECT quorate_remove_node('d1')")
            if not is_control:
                start_statement(client, "INSERT INTO t VALUES (1)")
            time.sleep(0.1)
            administrator.execute("SELECT quorate_add_node('d1', 'd', %s, %s, %s, false)", addresses)
            time.sleep(3)
            thread, outcomes = start_statement(open_connection("d1"), "INSERT INTO t VALUES (2)")
            thread.join(TIMEOUT_SECONDS)
            if not outcomes:
                cluster.print_statuses()
                return False, f"after round {round_number}, a new write at d1 has no reply in {TIMEOUT_SECONDS} s"
        return True, f"a new write at d1 ended after each of {MAX_ROUND_COUNT} rounds"


run_check(check_writes_end)
