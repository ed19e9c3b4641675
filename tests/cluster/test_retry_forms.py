"""Retries whose logged text differs from that of the first attempt, although the client's is equal."""

import os

from support.sql import expect_sqlstate


def test_retry_of_a_password_statement_gets_its_first_result_after_a_secret_rotation(deploy):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    request = "CREATE USER clerk PASSWORD 'first' ROLE read_only WITH (request_id = 'create-clerk')"
    node.query(request)
    node.query("ALTER USER clerk PASSWORD 'second'")
    next_secret_file = deployment.config_file.with_name("next.secret")
    next_secret_file.touch(mode=0o600)
    next_secret_file.write_text(os.urandom(32).hex())
    for secret_file, accepted_secret_file in (("cluster.secret", "next.secret"),
                                              ("next.secret", "cluster.secret"), ("next.secret", None)):
        deployment.set_keys(secret_file=secret_file, accepted_secret_file=accepted_secret_file)
        deployment.restart_nodes_in_turn()

    node.query(request)
    with expect_sqlstate("22023"):
        node.query(request.replace("first", "third"))
    node.connect(user="clerk", password="second").close()


def test_retry_of_a_write_from_a_temporary_table_gets_its_first_result_on_a_new_connection(deploy):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("CREATE TABLE receipts (id INTEGER)")
    for _ in range(2):
        with node.connect() as connection:
            connection.execute("CREATE TEMPORARY TABLE staged AS SELECT 7 AS id")
            cursor = connection.execute("INSERT INTO receipts SELECT id FROM staged RETURNING id "
                                        "WITH (request_id = 'upload')")
            assert cursor.fetchall() == [(7,)]
    assert node.query("SELECT id FROM receipts") == [(7,)]
