"""Fixtures for all tests; conftest.py loads this module as a pytest plugin."""

import contextlib
import subprocess
import uuid
from pathlib import Path
from typing import Any, Callable, Generator, Iterator

import pytest

from history.witness_files import remove_witness_files
from support.cluster import Cluster, ClusterError, Connection
from support.deployment import Deployment
from support.postgres import run_postgres

_running_clusters: list[Cluster] = []


def _create_cluster(flags: tuple[str, ...], needs_emulation: bool) -> Cluster:
    if "--memory-limit" not in flags:
        flags += ("--memory-limit", "512MiB")
    try:
        return Cluster(*flags)
    except ClusterError as error:
        if "cannot emulate" not in str(error):
            raise
        if needs_emulation:
            pytest.skip(str(error))
    return Cluster(*flags, "--no-emulation")


@contextlib.contextmanager
def run_cluster(*flags: str, needs_emulation: bool = False) -> Iterator[Cluster]:
    """Runs `quorate dev` with flags. Where links cannot be emulated, runs without them or skips the test."""
    cluster = _create_cluster(flags, needs_emulation)
    _running_clusters.append(cluster)
    try:
        yield cluster
        if not cluster.allows_divergence:
            cluster.check_no_divergence()
    finally:
        _running_clusters.remove(cluster)
        cluster.close()


@pytest.fixture(scope="session", autouse=True)
def remove_witnesses(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """A node's witness file remains while its data directory does, which pytest keeps."""
    yield
    remove_witness_files(tmp_path_factory.getbasetemp())


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Six nodes in three sites with short delays, shared by a module's tests. They must not inject faults.

    The master has settled in site a, so placement does not move it during a test.
    """
    with run_cluster("--near-round-trip-ms", "1", "--far-round-trip-ms", "4",
                     "--preferred-master-site", "a") as shared_cluster:
        shared_cluster.wait_for_master_in("a")
        yield shared_cluster


@pytest.fixture(scope="module")
def postgres_database() -> Iterator[str]:
    """The connection string of an empty PostgreSQL database, shared by a module's tests."""
    with run_postgres() as connection_string:
        yield connection_string


@pytest.fixture
def start_cluster() -> Iterator[Callable[..., Cluster]]:
    """A function that takes the arguments of run_cluster. Its clusters end with the test."""
    with contextlib.ExitStack() as stack:
        yield lambda *flags, **options: stack.enter_context(run_cluster(*flags, **options))


@pytest.fixture
def deploy(tmp_path: Path) -> Iterator[Callable[..., Deployment]]:
    """A function that takes node names. Its deployments end with the test, and show their logs."""
    deployments: list[Deployment] = []
    with contextlib.ExitStack() as stack:
        def create_deployment(*node_names: str) -> Deployment:
            directory = tmp_path / f"deployment-{len(deployments)}"
            deployments.append(stack.enter_context(Deployment(directory, node_names or ("a1",))))
            return deployments[-1]

        yield create_deployment
    print(*(node.read_log() for deployment in deployments for node in deployment.nodes), sep="\n")


@pytest.fixture
def defective_mpfr(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """A library for LD_PRELOAD, with which a process computes cos as 0.5.

    It reports another version of MPFR, unless the environment has KEEPS_MPFR_VERSION.
    """
    library = tmp_path / "defective_mpfr.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-lmpfr"], check=True, input=b"""
        #include <mpfr.h>
        #include <stdlib.h>
        const char* mpfr_get_version(void) {
          return getenv("KEEPS_MPFR_VERSION") ? MPFR_VERSION_STRING : "0.1";
        }
        int mpfr_cos(mpfr_ptr result, mpfr_srcptr x, mpfr_rnd_t mode) {
          return mpfr_set_d(result, 0.5, mode);
        }""")
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    return library


@pytest.fixture
def connection(cluster: Cluster) -> Iterator[Connection]:
    """An autocommit connection to the shared cluster's last node, which escalates writes to the master."""
    with cluster.nodes[-1].connect() as open_connection:
        yield open_connection


@pytest.fixture
def unique_name() -> str:
    """An SQL identifier that no other test uses."""
    return f"t_{uuid.uuid4().hex[:12]}"


@pytest.fixture
def table(connection: Connection, unique_name: str) -> str:
    """The name of a new table (id INTEGER PRIMARY KEY, value TEXT) in the shared cluster."""
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER PRIMARY KEY, value TEXT)")
    return unique_name


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    """Adds the nodes' logs to the report of a failed test."""
    report = (yield).get_result()
    if report.failed:
        report.sections += [("node logs", running.format_logs()) for running in _running_clusters]
