"""Runs shapes of tools/timing at a low rate. The tool raises an error unless each run took effect once."""

import dataclasses

import pytest

from timing.pgbench import time_shape
from timing.shapes import SCHEMA, SHAPES


@pytest.fixture(scope="module")
def origin(cluster):
    cluster.nodes[-1].query(SCHEMA)
    return cluster.nodes[-1]


@pytest.mark.parametrize("name", ["insert-literals", "rows-4kb", "jobs", "range-reads", "block-read-update"])
def test_shape_runs_and_is_verified(cluster, origin, name):
    shape = dataclasses.replace(SHAPES[name], client_count=4)
    initial_count = origin.query(shape.count_query)[0][0]
    time_shape(cluster, origin, shape, seconds=2, rate=50)
    assert origin.query(shape.count_query)[0][0] > initial_count
