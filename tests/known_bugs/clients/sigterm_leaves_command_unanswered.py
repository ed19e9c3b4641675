"""On SIGTERM a node closes the connection of a command that needs over 2 s more, with no reply."""

import time

from common import IS_CONTROL, Cluster, RawClient, make_query, run_check


def check_shutdown():
    row_count = 2 * 10**6 if IS_CONTROL else 4 * 10**7
    with Cluster() as cluster:
        cluster.run_query("a1", "CREATE TABLE totals (value INTEGER)")
        client = RawClient(cluster.get_connection_string("c1"))
        client.send_bytes(make_query("INSERT INTO totals WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 "
                                     f"FROM n WHERE i < {row_count}) SELECT count(*) FROM n"))
        time.sleep(0.2)
        cluster.run_control("stop c1")
        replies = []
        try:
            while True:
                replies.append(client.read_message())
        except ConnectionError:
            print(f"replies {replies}")
    return [] if len(replies) > 1 and replies[-1] == "E 57P01" else [f"expected a reply and then 57P01, got {replies}"]


run_check(check_shutdown)
