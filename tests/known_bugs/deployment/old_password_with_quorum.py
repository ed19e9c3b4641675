"""A password is checked against the newest committed state, unless the node reaches no quorum.

c1 is paused while a backlog of writes and then ALTER USER commit. It resumes, reaches all voters, and catches up.
Meanwhile clients log in at c1 with the new and the old password. The latter sets quorate.min_commit_index, and reads a
row that was committed after the change. --control logs in once c1 has caught up.
"""

import signal
import time

import psycopg
from common import Deployment, SetupError, require_until, run_check

SLOW_WRITE = ("UPDATE totals SET amount = amount + (WITH RECURSIVE numbers(i) AS "
              "(SELECT 1 UNION ALL SELECT i + 1 FROM numbers WHERE i < 100000) SELECT count(*) FROM numbers)")
BACKLOG_SECONDS = 12


def check_newest_password(is_control):
    with Deployment(["a1", "b1", "c1"], extra_keys='preferred_master_site = "a"') as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        require_until(lambda: cluster.get_report()["master"] == "a1", 30, "a1 is the master")
        cluster.execute_sql("c1", "CREATE TABLE totals (amount BIGINT); INSERT INTO totals VALUES (0); "
                                  "CREATE TABLE notes (body TEXT); CREATE USER clerk PASSWORD 'old'")
        cluster.processes["c1"].send_signal(signal.SIGSTOP)
        with cluster.connect("a1") as connection:
            deadline = time.monotonic() + BACKLOG_SECONDS
            while time.monotonic() < deadline:
                connection.execute(SLOW_WRITE)
            connection.execute("ALTER USER clerk PASSWORD 'new'")
            connection.execute("INSERT INTO notes VALUES ('written after the change')")
            commit_index = connection.execute("SHOW quorate.commit_index").fetchone()[0]
        cluster.processes["c1"].send_signal(signal.SIGCONT)

        def has_quorum():
            status = cluster.get_status("c1")
            return status.get("master") and sum(member["round_trip_ms"] is not None for member in status["members"]) == 2

        time.sleep(0.5)
        require_until(has_quorum, 5, "c1 reaches the master and both other voters")
        if is_control:
            require_until(lambda: cluster.get_status("c1")["applied_index"] >= int(commit_index), 60, "c1 catches up")
        new_result = cluster.try_sql("c1", "SELECT 1", user="clerk", password="new")
        old_result = "refused"
        try:
            connection = cluster.connect("c1", user="clerk", password="old", options=(
                f"-c quorate.read_consistency=session -c quorate.min_commit_index={commit_index}"))
            for _ in range(15):
                try:
                    old_result = connection.execute("SELECT body FROM notes").fetchall()
                    break
                except psycopg.errors.CannotConnectNow:
                    time.sleep(1)
        except psycopg.Error as error:
            old_result = " ".join(str(error).split())
        if not has_quorum():
            raise SetupError("c1 has lost its quorum")
        holds = "authentication failed" not in str(new_result) and isinstance(old_result, str)
        return holds, f"at a node with a quorum, the new password gives {new_result!r}, and the old one {old_result!r}"


run_check(check_newest_password)
