"""A node repairs a damaged page from a peer, also if the disk reports the damage with EIO.

One sector of c1's database file is unreadable. --control flips a bit in that sector instead.
"""

from common import Cluster, run_cases


def check_repair(is_control):
    with Cluster("--layout", "1,1,1", has_disk_faults=True) as cluster:
        cluster.execute_sql("c1", "CREATE TABLE accounts (name TEXT, amount INTEGER); INSERT INTO accounts VALUES ('first-row', 0)")
        cluster.send_control("stop", "c1")
        path = cluster.get_data_directory("c1") / "state/pages/database.sqlite"
        contents = bytearray(path.read_bytes())
        offset = contents.index(b"first-row")
        if is_control:
            contents[offset] ^= 1
            path.write_bytes(contents)
        else:
            (cluster.root_directory / "bad_file").hardlink_to(path)  # Prevents the reuse of the inode number.
            cluster.set_disk_faults("c1", unreadable_offset=offset, unreadable_inode_number=path.stat().st_ino)
        cluster.send_control("start", "c1")
        cluster.send_control("wait", "c1")
        cluster.execute_sql("a1", "UPDATE accounts SET amount = 1")
        outcome = cluster.retry_sql("c1", "SELECT amount FROM accounts", 40)
        log = cluster.read_log("c1")
        return outcome == [(1,)], (f"a read at c1 gives {outcome}; {log.count('restarting after a failure')} restarts after "
                                   f"a failure; {log.count('received a snapshot')} snapshots")


run_cases({"unreadable_page": check_repair})
