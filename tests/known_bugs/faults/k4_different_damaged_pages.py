"""A damaged page is repaired from a peer that has it intact, and no intact copy of it is replaced.

Each node gets one flipped bit in a table of its own, so five nodes hold each page intact.
--control leaves c2 undamaged.
"""

import functools
import time

from common import Cluster, require_until, run_cases


def flip_stored_bit(cluster, node, text):
    path = cluster.get_data_directory(node) / "state/pages/database.sqlite"
    contents = bytearray(path.read_bytes())
    contents[contents.index(text.encode())] ^= 1
    path.write_bytes(contents)


def list_readers(cluster):
    """Maps each table to the nodes that can read it."""
    return {table: [node for node in cluster.nodes
                    if isinstance(cluster.retry_sql(node, f"SELECT * FROM table_{table}", 25), list)]
            for table in cluster.nodes}


def check_damage(should_write, is_control):
    with Cluster() as cluster:
        for node in cluster.nodes:
            cluster.execute_sql("a1", f"CREATE TABLE table_{node} (note TEXT, amount INTEGER);"
                                      f"INSERT INTO table_{node} VALUES ('row-of-{node}', 0)")
        for node in cluster.nodes:
            cluster.execute_sql(node, "SELECT * FROM table_c2")
        cluster.send_control("stop", "all")
        for node in list(cluster.nodes)[:5 if is_control else 6]:
            flip_stored_bit(cluster, node, f"row-of-{node}")
        cluster.restart_all()
        if should_write:
            for _ in range(3):
                for table in cluster.nodes:
                    master = require_until(cluster.find_master, 30, "there is a master")
                    outcome = cluster.retry_sql(master, f"UPDATE table_{table} SET amount = amount + 1", 30)
                    if outcome:
                        print(f"  UPDATE table_{table} at {master}: {outcome}", flush=True)
                    for node in cluster.nodes:
                        cluster.retry_sql(node, "SELECT count(*) FROM pg_class", 40)
        else:
            list_readers(cluster)
            time.sleep(15)
        readers = list_readers(cluster)
        intact_counts = {table: sum(f"row-of-{table}".encode() in
                                    (cluster.get_data_directory(node) / "state/pages/database.sqlite").read_bytes()
                                    for node in cluster.nodes) for table in cluster.nodes}
        exit_code, output = cluster.run_subcommand("backup", "--output", cluster.root_directory / "backup")
        holds = min(intact_counts.values()) >= 5 if should_write else all(len(nodes) == 6 for nodes in readers.values())
        return holds, (f"nodes that read each table { {table: len(nodes) for table, nodes in readers.items()} }; intact "
                       f"copies outside damaged/ {intact_counts}; backup exits {exit_code}: {output.splitlines()[-1][:150]}")


run_cases({"reads": functools.partial(check_damage, False), "writes": functools.partial(check_damage, True)})
