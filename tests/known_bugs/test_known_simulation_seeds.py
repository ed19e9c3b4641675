"""Simulator seeds that miss a deadline for progress."""

import subprocess

import pytest

from support.cluster import BINARY


# Not strict, since any change to the consensus core gives a seed another history.
@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue", raises=subprocess.CalledProcessError)
@pytest.mark.parametrize("seed", [21077, 23308, 29772])
def test_seed_makes_progress(seed):
    subprocess.run([BINARY.with_name("simulate"), "--seed", str(seed)], check=True)
