"""A node restored from a file copy of its running data directory serves a state that never existed.

The script copies the files of b2 in name order and from start to end, as rsync does. One UPDATE and one checkpoint
happen while it is inside database.sqlite. b2 is then restored from that copy. The other five nodes are untouched.
--control finishes the copy before the UPDATE.
"""

import json
import shutil
import urllib.request
from pathlib import Path

import psycopg

from common import fetch_value, run_check, start_cluster, wait_until

ROW_COUNT = 2000
FIRST_PART_BYTES = 64 * 1024


def wait_for_checkpoint(cluster, connection):
    def get_checkpoint_index():
        with urllib.request.urlopen(f"http://127.0.0.1:{cluster.nodes['b2']['http_port']}/status", timeout=5) as response:
            return json.load(response)["checkpoint_index"]

    commit_index = int(connection.info.parameter_status("quorate.commit_index"))
    if not wait_until(lambda: get_checkpoint_index() >= commit_index, 45):
        raise RuntimeError(f"b2 wrote no checkpoint at index {commit_index}")


def copy_directory(source_directory, target_directory, copy_file):
    target_directory.mkdir()
    for source_path in sorted(source_directory.iterdir()):
        if source_path.is_dir():
            copy_directory(source_path, target_directory / source_path.name, copy_file)
        elif source_path.exists():
            copy_file(source_path, target_directory / source_path.name)


def find_violations(is_control):
    with start_cluster() as cluster:
        connection = cluster.open_connection("a1")
        connection.execute(f"""
            CREATE TABLE receipts (id INTEGER PRIMARY KEY, note TEXT);
            WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < {ROW_COUNT})
            INSERT INTO receipts SELECT id, '{'x' * 100}' FROM series""")
        wait_for_checkpoint(cluster, connection)

        def update_receipt():
            connection.execute("UPDATE receipts SET note = %s WHERE id = 1500", ["y" * 400])
            wait_for_checkpoint(cluster, connection)

        data_directory, copy_path = Path(cluster.directory, "b2"), Path(cluster.directory, "b2.copy")

        def copy_file(source_path, target_path):
            with open(source_path, "rb", buffering=0) as source_file, open(target_path, "wb") as target_file:
                if source_path.name == "database.sqlite" and not is_control:
                    target_file.write(source_file.read(FIRST_PART_BYTES))
                    update_receipt()
                shutil.copyfileobj(source_file, target_file)

        copy_directory(data_directory, copy_path, copy_file)
        if is_control:
            update_receipt()
        cluster.send_control("wipe", "b2")
        copy_path.rename(data_directory)
        cluster.send_control("start", "b2")

        def count_rows():
            try:
                return [fetch_value(cluster.open_connection("b2"), "SELECT count(*) FROM receipts")]
            except psycopg.OperationalError:
                return None

        result = wait_until(count_rows, 40)
        if result in (None, [ROW_COUNT]):
            return []
        return [f"a linearizable read at b2 counts {result[0]} of {ROW_COUNT} acknowledged rows"]


run_check(find_violations, "the restored node gave no wrong answer")
