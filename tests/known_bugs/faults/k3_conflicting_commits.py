"""A node that holds commits which the cluster lacks raises an alarm and keeps its files, or at least
copies the entries to damaged/tail-* before it drops them. It never serves another history than the cluster's.

--control rolls no disk back.
"""

import functools
import os
import sqlite3
import time

from common import Cluster, SetupError, run_cases, wait_until

MARKER = "acknowledged-7f3a9c"
COUNT_QUERY = "SELECT note, count(*) FROM receipts GROUP BY note ORDER BY note"


def list_files_with_marker(cluster, node):
    directory = cluster.get_data_directory(node)
    return [str(path.relative_to(directory)) for path in directory.rglob("*")
            if path.is_file() and MARKER.encode() in path.read_bytes()]


def insert_rows(cluster, node, note, row_count, image_bytes=0):
    with cluster.connect(node) as connection:
        for _ in range(row_count):
            connection.execute("INSERT INTO receipts VALUES (%s, %b)", (note, os.urandom(image_bytes)))


def wait_for_verdict(cluster, node):
    """Returns whether the node has raised the alarm."""
    wait_until(lambda: (status := cluster.get_status(node)).get("alarm") or status.get("can_serve"), 30)
    return bool(cluster.get_status(node).get("alarm"))


def check_returning_site(row_count, is_log_trimmed, is_control, idle_seconds=0):
    with Cluster("--log-retention", "1MiB" if is_log_trimmed else "4GiB") as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (note TEXT, image BYTEA)")
        cluster.send_control("pause", "b")
        for node in ("b1", "b2"):
            cluster.save_disk(node)
        cluster.send_control("resume", "b")
        cluster.send_control("kill", "c")
        cluster.retry_sql("a1", COUNT_QUERY, 20)
        insert_rows(cluster, "a1", MARKER, row_count)
        time.sleep(idle_seconds)
        cluster.send_control("kill", "all")
        for node in () if is_control else ("b1", "b2"):
            cluster.restore_disk(node, is_detectable=False)
        start_sites(cluster, "bc")
        insert_rows(cluster, "b1", "later", 100, image_bytes=1_000_000 if is_log_trimmed else 0)  # More than the log cache.
        if is_log_trimmed:
            index = cluster.get_status("b1")["commit_index"]
            if not wait_until(lambda: all(cluster.get_status(node).get("checkpoint_index", 0) >= index
                                          for node in ("b1", "b2", "c1", "c2")), 70):
                raise SetupError("no checkpoint within 70 s")
        cluster.send_control("start", "a")
        alarms = [wait_for_verdict(cluster, node) for node in ("a1", "a2")]
        if all(alarms):
            cluster.send_control("kill", "a")
            cluster.send_control("start", "a")
            alarms = [wait_for_verdict(cluster, node) for node in ("a1", "a2")]
            outcome = cluster.try_sql("a1", COUNT_QUERY, "-c quorate.read_consistency=session")
            cluster.send_control("stop", "a")
            path = cluster.get_data_directory("a1") / "state/pages/database.sqlite"
            ((kept_count,),) = sqlite3.connect(f"file:{path}?immutable=1", uri=True).execute("SELECT count(*) FROM receipts")
            return (all(alarms) and isinstance(outcome, str) and kept_count >= row_count - 1,
                    f"alarms after a second start {alarms}; a session read gives {outcome}; "
                    f"database.sqlite has {kept_count} of {row_count} acknowledged rows")
        rows = cluster.retry_sql("a1", COUNT_QUERY, 20)
        insert_rows(cluster, "b1", "later", 30, image_bytes=200_000)
        cluster.send_control("stop", "a")
        files = {node: list_files_with_marker(cluster, node) for node in ("a1", "a2")}
        has_snapshot = "received a snapshot" in cluster.read_log("a1")
        is_kept = any(name.startswith("damaged/") for names in files.values() for name in names)
        return ((MARKER, row_count) in rows or any(alarms) or (is_kept and idle_seconds == 0),
                f"alarms {alarms}; a1 serves {rows}; took a snapshot: {has_snapshot}; files with the write: {files}")


def start_sites(cluster, sites):
    for command in ("start", "wait"):
        for site in sites:
            cluster.send_control(command, site)


def check_resumptions(earlier_count, is_control):
    """Sites a and b resume without c. Later b is rolled back to before that, and resumes with c and without a."""
    with Cluster() as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (note TEXT, image BYTEA)")
        cluster.send_control("kill", "all")
        for node in ("b1", "b2"):
            cluster.save_disk(node)
        terms = []
        for _ in range(earlier_count):
            start_sites(cluster, "ab")
            insert_rows(cluster, "a1", MARKER, 10 // earlier_count)
            terms.append(cluster.get_status("b1")["term"])
            cluster.send_control("kill", "all")
        for node in () if is_control else ("b1", "b2"):
            cluster.restore_disk(node, is_detectable=False)
        start_sites(cluster, "bc")
        insert_rows(cluster, "b1", "later", 20)
        terms.append(cluster.get_status("b1")["term"])
        cluster.send_control("start", "a")
        has_alarm = wait_for_verdict(cluster, "a1")
        write_outcome = cluster.retry_sql("a1", "INSERT INTO receipts VALUES ('at a1', NULL)", 3)
        rows = {node: cluster.retry_sql(node, COUNT_QUERY, 5) for node in ("a1", "b1")}
        alarms = [node for node in cluster.nodes if cluster.get_status(node).get("alarm")]
        return (isinstance(rows["b1"], list) and (isinstance(rows["a1"], str) and has_alarm or rows["a1"] == rows["b1"]),
                f"terms of the resumptions {terms}; alarms on {alarms}; a write at a1 gives {write_outcome or 'success'}; "
                f"linearizable reads {rows}")


def check_non_voter(is_control):
    voters = ("a1", "b1", "c1")
    with Cluster("--layout", "1+1,1,1") as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (note TEXT, image BYTEA)")
        cluster.send_control("kill", "all")
        for node in voters:
            cluster.save_disk(node)
        cluster.restart_all()
        insert_rows(cluster, "a2", MARKER, 10)
        cluster.send_control("stop", "a2")
        cluster.send_control("kill", "all")
        for node in () if is_control else voters:
            cluster.restore_disk(node, is_detectable=True)
        for command in ("start", "wait"):
            for node in voters:
                cluster.send_control(command, node)
        insert_rows(cluster, "a1", "later", 20)
        cluster.send_control("start", "a2")
        has_alarm = wait_for_verdict(cluster, "a2")
        write_outcome = cluster.try_sql("a2", "INSERT INTO receipts VALUES ('at a2', NULL)")
        rows = {node: cluster.retry_sql(node, COUNT_QUERY, 5) for node in ("a1", "a2")}
        return (isinstance(rows["a2"], str) and has_alarm or rows["a1"] == rows["a2"],
                f"alarm on the non-voter a2: {has_alarm}; a write there gives {write_outcome}; linearizable reads {rows}")


run_cases({
    "alarm": functools.partial(check_returning_site, 10, False),
    "alarm_with_trimmed_log": functools.partial(check_returning_site, 10, True),
    "last_write": functools.partial(check_returning_site, 1, False),
    "last_write_with_trimmed_log": functools.partial(check_returning_site, 1, True),
    "write_8_seconds_before_crash": functools.partial(check_returning_site, 1, False, idle_seconds=8),
    "two_resumptions": functools.partial(check_resumptions, 1),
    "three_resumptions": functools.partial(check_resumptions, 2),
    "non_voter": check_non_voter,
})
