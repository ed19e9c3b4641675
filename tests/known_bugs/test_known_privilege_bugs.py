"""Known issues of privileges and access. Each test states the right behavior, and fails."""

import subprocess

import pytest

from support.postgres import PROGRAM_DIRECTORY
from support.sql import expect_sqlstate
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


@pytest.fixture
def node(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("CREATE USER reports PASSWORD 'secret' ROLE read_only; CREATE USER guest PASSWORD 'secret'")
    return node


def test_job_state_hides_the_committed_job_of_another_user(node):
    node.query("CREATE PROCEDURE run() AS $$ SELECT 1 $$")
    [(job_id,)] = node.query("SELECT enqueue('run')")
    wait_until(lambda: node.query("SELECT job_state(%s)", job_id) == [("committed",)], "the job commits")
    with node.connect(user="guest", password="secret") as guest:
        assert guest.execute("SELECT job_state(%s)", [job_id]).fetchone() == (None,)


@pytest.mark.parametrize("revocation", ["ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM reports",
                                        "REVOKE USAGE ON SCHEMA public FROM PUBLIC, reports"])
def test_dump_has_every_revocation_from_a_role(node, revocation):
    node.query(revocation)
    assert b"FROM reports" in subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", node.connection_string])


def test_type_needs_usage_on_its_schema(node):
    node.query("CREATE SCHEMA private; CREATE TYPE private.mood AS ENUM ('sad')")
    with node.connect(user="guest", password="secret") as guest, expect_sqlstate("42501"):
        guest.execute("SELECT 'sad'::private.mood")


def test_request_from_loopback_needs_the_token(node):
    assert node.fetch("/metrics")[0] == 401


def test_dropped_column_leaves_no_value_in_the_files(deploy):
    deployment = deploy()
    deployment.start_nodes()
    node = deployment.nodes[0]
    node.query("CREATE TABLE people AS SELECT 1 AS id, repeat('tax', 2) || 'number' AS tax_number")
    node.query("ALTER TABLE people DROP tax_number")
    deployment.stop_node(node)
    assert not any(b"taxtaxnumber" in path.read_bytes()
                   for path in (node.data_directory / "state").rglob("*") if path.is_file())
