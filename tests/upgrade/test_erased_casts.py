"""Definitions keep their answers, although the releases that stored them did not keep all of their source."""

import pytest

from support.deployment import Deployment
from support.erased_casts import ERASED_CASTS, JSONB_EACH_PROCEDURES
from support.load import wait_for_jobs
from support.recorded_answers import compute_answer, read_recorded_answer
from support.upgrade_database import extract_fixture


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory):
    directory = tmp_path_factory.mktemp("erased_casts")
    extract_fixture("casts_node_2", directory)
    with Deployment(directory) as deployment:
        deployment.start_nodes()
        yield deployment


@pytest.mark.parametrize("query", ERASED_CASTS.list_queries())
def test_upgrade_keeps_casts_and_scales(upgraded, query):
    [node] = upgraded.nodes
    assert compute_answer(node, query) == read_recorded_answer(node, query)


def test_generated_values_are_not_overwritten(upgraded):
    upgraded.run_command("verify")
    log = upgraded.nodes[0].read_log()
    assert "has a new generated value" not in log
    assert 'table "regions" keeps AS' in log and "would change its stored values" in log


def test_procedure_keeps_the_jsonb_each_of_sqlite(deploy):
    deployment = deploy()
    extract_fixture("procedures_node_3", deployment.config_file.parent)
    deployment.start_nodes()
    [node] = deployment.nodes
    for query in JSONB_EACH_PROCEDURES.list_queries():
        assert compute_answer(node, query) == read_recorded_answer(node, query)
    node.query("""SELECT enqueue('add_tags', '{"paid": true}')""")
    wait_for_jobs(node)
    assert node.query("SELECT * FROM tags") == [("paid", "1")]
