"""Release 0.4.0 stored the options clause of a CREATE statement in the definition."""

import pytest

from support.sql import expect_sqlstate
from support.upgrade_database import LAST_UPGRADE_PROGRAM

pytestmark = pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(), reason="needs the upgrade program")


def test_upgrade_removes_the_clause(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    node.query("CREATE TABLE claims (id INT)")
    node.query("CREATE VIEW all_claims AS SELECT id FROM claims WITH (request_id = 'view')")
    node.query("CREATE UNIQUE INDEX ON claims (id) WHERE id > 0 WITH (request_id = %s)", "index")
    node.query("CREATE TRIGGER audit AFTER INSERT ON claims BEGIN SELECT 1; END WITH (priority = 'low')")
    deployment.stop_node(node)
    deployment.start_nodes()

    definitions = node.query("""SELECT definition FROM pg_views UNION ALL SELECT indexdef FROM pg_indexes
                                UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger""")
    assert len(definitions) == 3 and "WITH" not in str(definitions)
    node.query("INSERT INTO all_claims VALUES (1); CREATE TABLE copied (LIKE claims INCLUDING ALL)")
    with expect_sqlstate("23505"):
        node.query("INSERT INTO copied VALUES (1), (1)")
