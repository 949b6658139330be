"""The `slow` marker, and the fixtures for tests that need real nodes."""

import gc
import os
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
import trustme

from forkline import Client
from forkline.node import local_process
from forkline.node.linux_host import remove_memory_files_on_exit
from forkline.node.local_cluster import LocalCluster
from forkline.settings import TlsSettings
from forkline.storage.disk import LocalDisk
from tests.cli.command_fixtures import open_client, run_command, run_on_cluster, write_records
from tests.float_sums import ban_float_sums
from tests.node_fork_server import fork_or_spawn_process
from tests.record_senders import stop_record_senders

__all__ = [
    "ban_float_sums",
    "open_client",
    "run_command",
    "run_on_cluster",
    "stop_record_senders",
    "write_records",
]

# These test a node's start, depend on its duration, or need a different hash seed in each node.
NEW_INTERPRETER_PATHS = ("tests/node/", "tests/faults/", "tests/cluster/test_reproducibility.py")


@pytest.hookimpl(tryfirst=True)  # before `-m` selects tests
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Mark the tests that scripts/list-slow-tests has listed, and start the longest first."""
    slow_names = set(Path(__file__).with_name("slow_tests.txt").read_text().split())
    for item in items:
        if item.originalname in slow_names:
            item.add_marker(pytest.mark.slow)

    # xdist gives each worker an equal slice of `items`. Put these at the starts of the slices.
    if worker_count := int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0)):
        long_items = [item for item in items if item.get_closest_marker("starts_first")]
        indexes = [i % worker_count * len(items) // worker_count for i in range(len(long_items))]
        items[:] = [item for item in items if item not in long_items]
        for index, item in zip(sorted(indexes), long_items, strict=True):
            items.insert(index, item)


def pytest_collection_finish() -> None:
    gc.freeze()  # Each full collection would otherwise scan all tests and imported libraries.


@pytest.fixture(scope="module", autouse=True)
def use_node_fork_server(request: pytest.FixtureRequest) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        if not request.node.nodeid.startswith(NEW_INTERPRETER_PATHS):
            patch.setattr(local_process, "spawn_process", fork_or_spawn_process)
        yield


# Idle nodes poll, so keeping them between modules costs more CPU time than a new start.
@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Three nodes on SQLite that a module's tests share, so none may inject a fault into them."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), processes=2) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with Client(cluster.urls) as cluster_client:
        yield cluster_client


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., LocalCluster]]:
    """A function that takes `LocalCluster`'s options and starts a cluster for this test alone."""
    with ExitStack() as stack:

        def start(node_count: int = 3, **options: Any) -> LocalCluster:
            options.setdefault("processes", 1)
            options.setdefault("data_directory", tmp_path / f"cluster-{uuid.uuid4().hex[:8]}")
            return stack.enter_context(LocalCluster(node_count=node_count, **options))

        yield start


@pytest.fixture(scope="session", autouse=True)
def remove_memory_files(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Leave no file in /dev/shm for the data directories of shared fixtures."""
    with remove_memory_files_on_exit(tmp_path_factory.getbasetemp()):
        yield


@pytest.fixture
def tmp_path(tmp_path: Path) -> Iterator[Path]:
    """The same for one test's data directories, which pytest may delete before the session ends."""
    with remove_memory_files_on_exit(tmp_path):
        yield tmp_path


@pytest.fixture
def run_id() -> str:
    """A run ID that no other test uses."""
    return f"run-{uuid.uuid4().hex}"


@pytest.fixture(scope="session")
def tls_settings(tmp_path_factory: pytest.TempPathFactory) -> TlsSettings:
    """A new CA, and a certificate from it for 127.0.0.1 as a server or a client."""
    directory = tmp_path_factory.mktemp("tls")
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1", "localhost")
    authority.cert_pem.write_to_path(directory / "ca.pem")
    certificate.cert_chain_pems[0].write_to_path(directory / "certificate.pem")
    certificate.private_key_pem.write_to_path(directory / "key.pem")
    return TlsSettings(
        certificate_file=str(directory / "certificate.pem"),
        key_file=str(directory / "key.pem"),
        ca_file=str(directory / "ca.pem"),
    )


@pytest.fixture
def require_inode_generations(tmp_path):
    if not any(LocalDisk(str(tmp_path)).identify_inode(".").generation):
        pytest.skip("without inode generations, chmod counts as a restore of files")
