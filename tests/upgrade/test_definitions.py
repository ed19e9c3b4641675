"""The definitions and values of release 279b3df keep their meaning, or the upgrade is refused."""

import pytest

from support.deployment import Deployment
from support.sql import expect_sqlstate
from support.upgrade_database import extract_fixture


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory):
    directory = tmp_path_factory.mktemp("definitions")
    extract_fixture("definitions_node_2", directory)
    with Deployment(directory) as deployment:
        deployment.start_nodes()
        yield deployment


@pytest.fixture
def connection(upgraded):
    """Its changes are rolled back."""
    with upgraded.nodes[0].connect() as connection, connection.transaction(force_rollback=True):
        yield connection


def fetch_rows(connection, query):
    return connection.execute(query).fetchall()


def test_database_is_consistent_and_changed_values_are_logged(upgraded):
    upgraded.run_command("verify")
    log = upgraded.nodes[0].read_log()
    assert 'column "login" of table "users" has a new generated value in 1 rows' in log
    assert 'view "failing" keeps its definition' in log and 'table "cards"' not in log


def test_objects_over_a_replaced_view_compare_numbers(connection):
    assert fetch_rows(connection, "SELECT * FROM large_totals") == [(2,)]
    connection.execute("INSERT INTO payouts VALUES (1)")
    assert fetch_rows(connection, "SELECT id FROM receipts") == [(1,)]


def test_conversions_to_text_stay(connection):
    connection.execute("INSERT INTO receipts VALUES (4, 4, 19.90, true, 3)")
    assert fetch_rows(connection, "SELECT * FROM audit") == [("19.90", "true", "3", "$21.8900")]
    assert fetch_rows(connection, "SELECT upload_key, last_digits, city FROM cards") == [
        ("2026-01-01|19.90", "4444", "Tampa")]
    assert repr(fetch_rows(connection, "SELECT * FROM settlement")) == "[(False, True)]"


def test_recursion_may_turn_an_integer_into_a_fraction(connection):
    assert fetch_rows(connection, "SELECT * FROM growth WHERE number > 6") == [(7, 1139.0625)]


@pytest.mark.parametrize("table, constraint", [("stored_logins", "stored_logins_login_key"),
                                               ("virtual_logins", "by_login")])
def test_only_equal_generated_keys_lose_their_uniqueness(upgraded, connection, table, constraint):
    assert f'index "{constraint}" is no longer unique' in upgraded.nodes[0].read_log()
    assert fetch_rows(connection, f"SELECT email FROM {table} WHERE login = 'ölaf'") == [("Ölaf",)]
    assert fetch_rows(connection, f"SELECT count(*) FROM {table} WHERE login = 'émile'") == [(2,)]
    with expect_sqlstate("23505"):
        connection.execute(f"INSERT INTO {table} (email) VALUES ('ÖLAF')")


@pytest.mark.parametrize("values", ["'a', 'new'", "'new', 'émile'"])
def test_other_keys_of_such_a_table_stay_unique(connection, values):
    with expect_sqlstate("23505"):
        connection.execute(f"INSERT INTO stored_logins VALUES ({values})")


def test_check_with_the_clock_is_translated(connection):
    assert fetch_rows(connection, "SELECT email FROM users WHERE login = 'émile'") == [("Émile",)]
    connection.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'")
    connection.execute("INSERT INTO users (email) VALUES ('new')")


def test_generated_key_of_a_foreign_key_keeps_its_value(connection):
    connection.execute("UPDATE vendors SET email = email")
    assert fetch_rows(connection, "SELECT login FROM invoices JOIN vendors USING (login)") == [("Émile",)]


def test_padded_char_values_and_defaults_are_found(connection):
    connection.execute("INSERT INTO categories (code) VALUES ('CD')")
    assert fetch_rows(connection, "SELECT count(*) FROM categories WHERE flag = ' '") == [(2,)]
    query = "SELECT code FROM expenses JOIN categories USING (code) WHERE code = 'AB'"
    assert fetch_rows(connection, query) == [("AB   ",)]


@pytest.mark.parametrize("values", ["""'{"min":1}', '4'""", "'{}', '1.0'"])
def test_jsonb_keys_compare_by_value(connection, values):
    assert fetch_rows(connection, "SELECT copy FROM filters ORDER BY document") == [(1,), (3,), (2,)]
    with expect_sqlstate("23505"):
        connection.execute(f"INSERT INTO filters VALUES ({values})")


def test_view_without_a_translation_stops_the_upgrade_with_the_data_unchanged(deploy):
    deployment = deploy()
    extract_fixture("refused_node_2", deployment.config_file.parent)
    [node] = deployment.nodes
    paths = [path for path in (node.data_directory / "state").rglob("*") if path.is_file()]
    expected_contents = [path.read_bytes() for path in paths]
    assert deployment.start_node(node).wait(timeout=60) == 1
    assert 'cannot keep the meaning of view "sorted_names"' in node.read_log()
    assert [path.read_bytes() for path in paths] == expected_contents
