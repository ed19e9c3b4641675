"""`verify` checks each index against its table, also if a virtual column of that table fails for some row.

One index entry of a stopped node is changed under a valid checksum. --control omits the virtual column.
"""
import ctypes

from common import IS_CONTROL, Cluster, run_statements, run_subcommand, run_test

PAGE_BYTES = 4096
CHECKSUM_OFFSET = 4088


def replace_stored_text(path, original, replacement):
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_bytes.argtypes, hash_bytes.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
    contents = bytearray(path.read_bytes())
    offset = contents.index(original)
    contents[offset:offset + len(original)] = replacement
    page_offset = offset - offset % PAGE_BYTES
    checksum = hash_bytes(bytes(contents[page_offset:page_offset + CHECKSUM_OFFSET]), CHECKSUM_OFFSET)
    contents[page_offset + CHECKSUM_OFFSET:page_offset + PAGE_BYTES] = checksum.to_bytes(8, "big")
    path.write_bytes(contents)


def test_verify(directory):
    cluster = Cluster(directory / "cluster", ("a1", "b1", "c1")).start_nodes()
    with cluster.open_connection("b1") as connection:
        run_statements(connection, ["CREATE TABLE items (name TEXT, cents INTEGER, quantity INTEGER)",
                                    "CREATE INDEX items_by_name ON items (upper(name))",
                                    "INSERT INTO items VALUES ('item-one', 100, 0)"])
        if not IS_CONTROL:
            run_statements(connection, ["ALTER TABLE items ADD price INTEGER GENERATED ALWAYS AS (cents / quantity)"])
    cluster.stop_nodes(["b1"])
    replace_stored_text(cluster.get_data_directory("b1") / "state/pages/database.sqlite", b"ITEM-ONE", b"ITEM-TWO")
    cluster.start_nodes(["b1"])
    result = run_subcommand("verify", "--config", cluster.config_path, "--scratch-dir", directory, check=False)
    print(result.stderr + result.stdout, end="")
    if result.returncode == 0 and "warning" not in result.stderr:
        return ["verify exited with 0 and no warning, although an index of b1 disagrees with its table"]
    return []


run_test(test_verify)
