"""After the documented acceptance of a damaged log, a single node serves one consistent state.

The record store flushes when its buffer is full, so it can be ahead of the log's intact prefix.
--control records small results, so that the record store is not ahead.
"""

import time

from common import Cluster, require_until, run_cases

OPTIONS = ("--layout", "1", "--no-emulation", "--memory-limit", "256MiB")
SCHEMA = ("CREATE TABLE receipts (note TEXT);"
          "CREATE PROCEDURE add_note(note TEXT) AS $$ INSERT INTO receipts VALUES (:note); $$")


def make_insert(number, result_bytes):
    return f"INSERT INTO receipts VALUES ('row-{number}') RETURNING zeroblob({result_bytes}) WITH (request_id = 'id-{number}')"


def damage_log_and_accept_loss(cluster):
    cluster.send_control("kill", "a1")
    directory = cluster.get_data_directory("a1")
    path = max(path for path in directory.glob("log/*.log") if b"row-0" in path.read_bytes())
    contents = bytearray(path.read_bytes())
    contents[contents.index(b"row-0")] ^= 1
    path.write_bytes(contents)
    cluster.send_control("start", "a1")
    require_until(lambda: "lost data" in str(cluster.get_status("a1")), 20, "the node reports the loss")
    cluster.send_control("stop", "a1")
    (directory / "has_lost_commits").unlink()
    cluster.send_control("start", "a1")


def check_login(is_control):
    with Cluster(*OPTIONS) as cluster:
        with cluster.connect("a1") as connection:
            connection.execute(SCHEMA)
            for number in range(200):
                connection.execute(make_insert(number, 1 if is_control else 20_000))
        time.sleep(1)
        damage_log_and_accept_loss(cluster)
        outcome = cluster.retry_sql("a1", "SELECT count(*) FROM receipts", 30)
        return outcome == [(0,)], (f"within 30 s of the accepted loss, a login and read give {outcome}; "
                                   f"/health is 200: {cluster.fetch_http('a1', '/health') is not None}")


def check_records(is_control):
    result_bytes = 1 if is_control else 400_000
    with Cluster(*OPTIONS) as cluster:
        with cluster.connect("a1") as connection:
            connection.execute(SCHEMA)
            connection.execute("SELECT enqueue_unique('add_note', 'job')")  # It starts after 1 s.
            for number in range(6):
                connection.execute(make_insert(number, result_bytes))
        time.sleep(0.5)
        damage_log_and_accept_loss(cluster)
        for _ in range(4):  # Each start adds a log entry.
            cluster.send_control("wait", "a1")
            time.sleep(1.5)
            cluster.send_control("kill", "a1")
            cluster.send_control("start", "a1")
        retry_outcome = cluster.retry_sql("a1", make_insert(0, result_bytes), 30)
        retry_outcome = retry_outcome if isinstance(retry_outcome, str) else "success"
        rows = cluster.retry_sql("a1", "SELECT note, count(*) FROM receipts GROUP BY note ORDER BY note", 10)
        return rows == [("job", 1), ("row-0", 1)], f"the resent insert of row-0 gives {retry_outcome}; the table has {rows}"


run_cases({"login": check_login, "records": check_records})
