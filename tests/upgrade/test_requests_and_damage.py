"""Retries, and damaged pages, across an upgrade."""

import datetime
import os
from pathlib import Path

import pytest

from support.database_file import find_database_file
from support.legacy_requests import PAID_AT, send_requests
from support.sql import expect_sqlstate
from support.upgrade_database import extract_fixture


def test_retries_return_their_first_results(deploy):
    deployment = deploy()
    extract_fixture("requests_node_2", deployment.config_file.parent)
    deployment.start_nodes()
    [node] = deployment.nodes
    assert send_requests(node) == [(1,), ("USD",), (1990, 1990, "USD")]
    with expect_sqlstate("22023"):
        send_requests(node, PAID_AT + datetime.timedelta(hours=1))
    assert node.query("SELECT count(*) FROM payments") == [(3,)]
    assert node.query("CALL add_payment(10, 'VND')") == [(2000, 1000, "VND")]


def test_damaged_page_under_an_expression_index_fails_only_its_statements(deploy):
    deployment = deploy()
    extract_fixture("stopped_node_3", deployment.config_file.parent)
    [node] = deployment.nodes
    path = find_database_file(node)
    path.write_bytes(path.read_bytes().replace(b"Ann@example.com", b"Bnn@example.com"))
    deployment.start_nodes()
    assert node.query("SELECT count(*) FROM polls") == [(1,)]
    with expect_sqlstate("XX001"):
        node.query("SELECT * FROM people")


@pytest.mark.skipif("QUORATE_EARLIER_BINARY" not in os.environ, reason="needs QUORATE_EARLIER_BINARY")
@pytest.mark.parametrize("marker", [b"in the table", b"IN THE TABLE"], ids=["table", "index"])
def test_upgrade_from_279b3df_migrates_all_but_the_damaged_table(deploy, marker):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ["QUORATE_EARLIER_BINARY"]))
    for table, body in (("damaged", "in the table"), ("intact", "")):
        node.query(f"""CREATE TABLE {table} (email TEXT CHECK (email <> ''), body TEXT, code CHAR(3),
                           login TEXT GENERATED ALWAYS AS (lower(email)) STORED);
                       CREATE UNIQUE INDEX {table}_by_email ON {table} (lower(email));
                       CREATE INDEX {table}_by_body ON {table} (upper(body));
                       INSERT INTO {table} VALUES ('É', '{body}', 'a ')""")
    deployment.stop_node(node)
    path = find_database_file(node)
    path.write_bytes(path.read_bytes().replace(marker, marker[::-1]))

    deployment.start_nodes()
    assert node.query("SELECT login FROM intact WHERE lower(email) = 'é' AND code = 'a'") == [("é",)]
    query = "SELECT email FROM damaged WHERE lower(email) = 'é'"
    if marker.islower():
        with expect_sqlstate("XX001"):
            node.query(query)
    else:
        assert node.query(query) == [("É",)]
