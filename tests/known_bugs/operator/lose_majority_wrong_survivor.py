"""The steps of "Lose a majority" in docs/operations.md keep the acknowledged writes that a survivor holds.

The master's site is cut off while clients write to it, so its log gets a tail that never commits. The other sites
elect a master and acknowledge writes. Then one site and one more node are lost for good. The first site restarts
and reaches the third survivor again. All three report the same term, and the deposed master's backup prints the highest
commit index.

choose_backup encodes steps 1 and 2 of the document; a fix of the document must change it alike.
--control sends no writes to the cut-off master. The cut needs the link emulation of `quorate dev`.
"""
import re
import time

from common import IS_CONTROL, Cluster, DevCluster, run_query, run_statements, run_subcommand, run_test


def choose_backup(terms, commit_indexes):
    return max((name for name, term in terms.items() if term == max(terms.values())), key=commit_indexes.get)


def test_procedure(directory):
    acknowledged_ids = set(range(1, 21))
    with DevCluster(directory / "dev") as cluster:
        old_master = cluster.find_master(("a1", "a2"))
        connections = [cluster.open_connection(old_master) for _ in range(100)]
        run_statements(connections[0], ["CREATE TABLE receipts (id INTEGER PRIMARY KEY)"])
        cluster.run_control("isolate", "a")
        if not IS_CONTROL:
            for row_id, connection in enumerate(connections, 1001):
                connection.pgconn.send_query(f"INSERT INTO receipts VALUES ({row_id})".encode())

        cluster.find_master(("b1", "b2"))
        cluster.run_control("wait", "c1")
        run_statements(cluster.open_connection("c1"),
                       [f"INSERT INTO receipts VALUES ({row_id})" for row_id in acknowledged_ids])
        for command in (("wipe", "b"), ("wipe", "c2"), ("restart", "a"), ("heal", "a", "c1")):
            cluster.run_control(*command)
        time.sleep(8)
        terms = {name: cluster.get_status(name)["term"] for name in ("a1", "a2", "c1")}
        cluster.run_control("stop", "all")

    commit_indexes = {}
    for name, term in terms.items():
        output = run_subcommand("backup", "--config", cluster.config_path, "--node", name, "--data-dir",
                                cluster.get_data_directory(name), "--output", directory / name).stdout
        commit_indexes[name] = int(re.search(r"commit index (\d+)", output)[1])
        print(f"{name}: term {term} in /status; backup: {output.split(': ', 1)[1].strip()}")
    chosen_name = choose_backup(terms, commit_indexes)
    connection = Cluster(directory / "restored").restore_nodes(directory / chosen_name).start_nodes().open_connection()
    row_ids = {int(row_id) for (row_id,) in run_query(connection, "SELECT id FROM receipts")}
    if acknowledged_ids <= row_ids:
        return []
    return [f"the procedure chose {chosen_name}: its backup lacks {len(acknowledged_ids - row_ids)} writes that "
            f"survivor c1 acknowledged, and has {len(row_ids - acknowledged_ids)} that never committed"]


run_test(test_procedure)
