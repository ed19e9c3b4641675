"""The users of release 0.4.0 keep their privileges, jobs and request IDs, and new users get none of them."""

from support.sql import expect_sqlstate

REQUEST = "INSERT INTO reports SELECT max(id) + 1 FROM reports RETURNING id WITH (request_id = 'report')"


def test_only_a_stored_user_has_the_records_of_its_name(deploy_fixture):
    deployment = deploy_fixture("stopped_node_5")
    deployment.start_nodes()
    node = deployment.nodes[0]
    with node.connect(user="plain_user", password="secret") as user:
        assert user.execute(REQUEST).fetchall() == [(3,)]
        assert user.execute("SELECT arguments FROM quorate_jobs").fetchall() == [('["job of plain_user"]',)]
        user.execute("TABLE payouts")
        node.query("GRANT SELECT ON reports TO plain_user")  # It ends the role that 0.4.0 gave by default.
        with expect_sqlstate("42501"):
            user.execute("TABLE payouts")
    for name in "plain_user", "dropped_user":
        node.query(f"DROP USER IF EXISTS {name}; CREATE USER {name} PASSWORD 'new' ROLE read_write")
        with node.connect(user=name, password="new") as user:
            assert user.execute("SELECT arguments FROM quorate_jobs").fetchall() == []
            with expect_sqlstate("22023"):
                user.execute(REQUEST)
