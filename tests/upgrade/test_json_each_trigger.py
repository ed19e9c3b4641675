"""json_each in a definition of 279b3df keeps SQLite's meaning."""

import os
from pathlib import Path

import pytest


@pytest.mark.parametrize("column_type", ["JSON", "JSONB"])
def test_trigger_and_view_list_arrays_and_objects(deploy, column_type):
    binary = os.environ.get("QUORATE_EARLIER_BINARY") or pytest.skip("QUORATE_EARLIER_BINARY is not set")
    deployment = deploy()
    deployment.start_nodes(Path(binary))
    [node] = deployment.nodes
    node.query(f"""CREATE TABLE receipts (tags {column_type}); CREATE TABLE tags (tag TEXT);
        CREATE VIEW listed_tags AS SELECT value FROM receipts, json_each(receipts.tags);
        CREATE TRIGGER split_tags AFTER INSERT ON receipts BEGIN
            INSERT INTO tags SELECT value FROM json_each(NEW.tags); END""")
    deployment.stop_node(node)
    deployment.start_nodes()
    node.query("""INSERT INTO receipts VALUES ('["meal"]'), ('{"k": "hotel"}')""")
    for relation in ("tags", "listed_tags"):
        assert sorted(node.query(f"SELECT * FROM {relation}")) == [("hotel",), ("meal",)]
