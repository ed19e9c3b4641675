"""The README's known wrong answers of SQL statements. Each test states the right behavior, and fails."""

import os
from pathlib import Path

import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


@pytest.mark.skipif("QUORATE_EARLIER_BINARY" not in os.environ, reason="needs QUORATE_EARLIER_BINARY")
@pytest.mark.parametrize("expression", ["packed", "code::text", "coalesce(sum(discount), 0.00)"])
def test_upgrade_keeps_casts_and_scales(deploy, expression):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ["QUORATE_EARLIER_BINARY"]))
    node.query("""CREATE TABLE t (code CHAR(8), cents INT4, discount NUMERIC(10,2),
                                  packed BIGINT GENERATED ALWAYS AS (cents::bigint << 32) STORED)""")
    node.query("INSERT INTO t (code, cents) VALUES ('A1-EU', 5)")
    node.query(f"CREATE VIEW report AS SELECT {expression} AS value FROM t")
    expected = str(node.query("SELECT value FROM report"))
    deployment.stop_node(node)
    deployment.start_nodes()
    assert str(node.query("SELECT value FROM report")) == expected
