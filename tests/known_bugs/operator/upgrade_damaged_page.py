"""O13: if no node has an intact copy, a damaged page fails only the statements that need it.

Each of three nodes has one damaged page, each another, in a table with an expression index. The cluster is upgraded.
--single uses one node. --control creates a plain index, which the upgrade does not rebuild.
"""
import sys
import time

from common import BINARY, IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_test


def test_upgrade(directory):
    cluster = Cluster(directory / "cluster", ("a1",) if "--single" in sys.argv else ("a1", "b1", "c1"), OLD_BINARY)
    run_statements(cluster.start_nodes().open_connection(), [
        "CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT, body TEXT)", "CREATE TABLE receipts AS SELECT 1 AS id",
        f"CREATE INDEX by_email ON users ({'email' if IS_CONTROL else 'lower(email)'})"] + [
        f"INSERT INTO users VALUES ({number}, '{number}@x', 'marker{number:04}{'z' * 900}')" for number in range(200)])
    time.sleep(0.5)
    cluster.stop_nodes()
    for index, name in enumerate(cluster.node_names):
        with open(cluster.get_data_directory(name) / "state/pages/database.sqlite", "r+b") as file:
            file.seek(file.read().index(b"marker%04d" % (100 + 30 * index)))
            file.write(b"M")
    cluster.binary = BINARY
    for name in cluster.node_names:
        cluster.start_node(name)
    try:
        cluster.wait_until_serving(timeout=25)
    except TimeoutError:
        print("\n".join(line for line in cluster.read_log().splitlines() if " info " not in line)[-1000:])
        return ["no node serves after 25 s"]
    return compare_results([("another table", [("1",)], run_query(cluster.open_connection(), "SELECT * FROM receipts"))])


run_test(test_upgrade, needs_old_binary=True)
