"""Known issues of damaged data. Each test states the ideal behavior."""

import contextlib

import psycopg
import pytest

from support.database_file import replace_stored_text

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue")]


def test_row_that_was_altered_under_a_valid_checksum_is_not_served(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a", verify_interval="1000d")
    deployment.start_nodes()
    node = deployment.nodes[1]
    node.query("CREATE TABLE notes AS SELECT 'orig' || 'inal' AS value")
    node.query("SELECT 1")
    deployment.stop_node(node)
    replace_stored_text(node, "original", "modified")
    deployment.start_nodes()
    with contextlib.suppress(psycopg.OperationalError):
        assert node.query("SELECT value FROM notes") == [("original",)]
