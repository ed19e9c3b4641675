"""If `quorate status` says "can lose any one site: yes", writes resume after the loss of a site.

c2 cannot reach site b. All six nodes serve, since the master is in site a, and c1 reaches b1, b2 and c2, which are a
quorum with it. Site a is then lost while one write has reached site b, but not site c.
--control leaves the route from c2 to site b intact. --idle sends no write during the loss, so that all logs are equal.
"""

import contextlib
import json
import sys
import threading
import time

import psycopg
from common import DevCluster, require_until, run_check, wait_until

TIMEOUT_SECONDS = 40


def send_write(connection):
    with contextlib.suppress(psycopg.Error):
        connection.execute("INSERT INTO receipts VALUES (1)")


def check_writes_resume(is_control):
    with DevCluster("--preferred-master-site", "a") as cluster:
        def get_report():
            return json.loads(cluster.run_subcommand("status", "--json")[1].splitlines()[0])

        require_until(lambda: get_report()["master"] in ("a1", "a2"), 30, "the master is in site a")
        cluster.execute_sql("a1", "CREATE TABLE receipts (amount BIGINT)")
        if not is_control:
            cluster.send_control("cut", "c2", "b")
        time.sleep(3)
        exit_code, output = cluster.run_subcommand("status", "--wait-seconds", 5)
        print(f"{output}\nexit code {exit_code}")
        claims_safety = "can lose any one site: yes" in output

        master = get_report()["master"]
        connection = cluster.connect(master)
        cluster.send_control("cut", "a", "c")
        cluster.send_control("isolate", "a1" if master == "a2" else "a2")
        if "--idle" not in sys.argv:
            threading.Thread(target=send_write, args=(connection,), daemon=True).start()
        time.sleep(0.03)
        cluster.send_control("isolate", "a")
        cluster.send_control("kill", "a")
        if wait_until(lambda: cluster.try_sql("c1", "INSERT INTO receipts VALUES (2)") == [], TIMEOUT_SECONDS):
            return True, "writes resumed without site a"
        print(cluster.run_subcommand("status")[1])
        reached_names = next(node["peer_round_trips_ms"] for node in get_report()["nodes"] if node["name"] == "c1")
        return False, (f"no write in {TIMEOUT_SECONDS} s without site a, although c1 reaches {', '.join(reached_names)}; "
                       f"`can lose any one site` was {'yes' if claims_safety else 'no'}")


run_check(check_writes_resume)
