"""A removed node must serve nothing when it restarts with its old data, also if its name is in use again.

Site c is lost. c1 and c2 are removed, and added again at other addresses with empty directories, as
docs/operations.md describes. Then the old hosts start again, with their old data and cluster file.
--control gives the replacements the names d1 and d2.
"""

import time

import psycopg

from common import LoopbackCluster, fetch_status, run_check

OBSERVATION_SECONDS = 20
SESSION_OPTIONS = "-c statement_timeout=1000 -c quorate.read_consistency=session"


def check_removed_nodes_are_excluded(is_control):
    with LoopbackCluster() as cluster:
        kept_nodes = [cluster.make_node(name) for name in ("a1", "a2", "b1", "b2")]
        old_nodes = [cluster.make_node(name) for name in ("c1", "c2")]
        new_nodes = [cluster.make_node(name, "d") for name in (("d1", "d2") if is_control else ("c1", "c2"))]
        cluster.write_config("old.toml", kept_nodes + old_nodes)
        cluster.write_config("new.toml", kept_nodes + new_nodes)
        for node in kept_nodes + old_nodes:
            cluster.start_host(node["name"], node["name"], "old.toml")
        cluster.wait_until_serving(kept_nodes + old_nodes)
        cluster.execute_sql(old_nodes[0], "CREATE TABLE t (id INTEGER)")

        for node in old_nodes:
            cluster.kill_host(node["name"])
        time.sleep(2)
        for node in old_nodes:
            cluster.run_subcommand("remove-node", "old.toml", "--node", node["name"])
        for node in new_nodes:
            cluster.start_host(f"new-{node['name']}", node["name"], "new.toml")
            cluster.run_subcommand("add-node", "new.toml", "--node", node["name"])
        cluster.wait_until_serving(kept_nodes + new_nodes)
        connection = psycopg.connect(cluster.get_connection_string(new_nodes[0]), autocommit=True,
                                     options="-c statement_timeout=1000")

        for node in old_nodes:
            cluster.start_host(node["name"], node["name"], "old.toml")
        sample_count = old_serving_count = new_serving_count = failed_write_count = 0
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            sample_count += 1
            old_serving_count += any(fetch_status(node["http"]).get("can_serve") for node in old_nodes)
            new_serving_count += all(fetch_status(node["http"]).get("can_serve") for node in new_nodes)
            try:
                connection.execute("INSERT INTO t VALUES (1)")
            except psycopg.Error:
                failed_write_count += 1
            time.sleep(0.1)
        for label, node in (("old", old_nodes[0]), ("new", new_nodes[0]), ("kept", kept_nodes[0])):
            status = fetch_status(node["http"])
            print(label, node["name"], {key: status.get(key) for key in ("role", "term", "commit_index", "can_serve", "wait_reason")})
        try:
            cluster.execute_sql(old_nodes[0], "INSERT INTO t VALUES (2)", SESSION_OPTIONS)
            has_old_node_written = True
        except psycopg.Error:
            has_old_node_written = False
        summary = (f"in {sample_count} samples, a removed node served in {old_serving_count} and both replacements in "
                   f"{new_serving_count}; {failed_write_count} writes at a replacement failed; "
                   f"a write at a removed node {'committed' if has_old_node_written else 'was refused'}")
        return old_serving_count == 0 and not has_old_node_written and new_serving_count >= 0.9 * sample_count, summary


run_check(check_removed_nodes_are_excluded)
