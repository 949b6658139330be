import pytest

from forkline.records import record_warmup
from forkline.server.http.kernels import socket_warmup as server_warmup
from tests.server.harness import run_server


@pytest.fixture(scope="session", autouse=True)
def _load_kernels():
    """Compile before a client's timeout runs."""
    record_warmup.load_kernels()
    server_warmup.load_kernels()


@pytest.fixture
def server():
    with run_server() as server:
        yield server
