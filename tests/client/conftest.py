"""Fixtures for the client's tests."""

import os
import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

from tests.client.scripted_node import Handler, ScriptedNode


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    proxy_variables = [name for name in os.environ if name.lower().endswith("_proxy")]
    for name in ("FORKLINE_URL", "FORKLINE_TOKEN", "FORKLINE_CA_FILE", *proxy_variables):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture
def start_node() -> Iterator[Callable[..., ScriptedNode]]:
    """A function that starts a `ScriptedNode` for this test."""
    with ExitStack() as stack:

        def start(*handlers: Handler) -> ScriptedNode:
            return stack.enter_context(ScriptedNode(*handlers))

        yield start


@pytest.fixture
def refusing_url() -> Iterator[str]:
    """A port that this test holds without listening on it."""
    with socket.socket() as holder:
        holder.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{holder.getsockname()[1]}"


@pytest.fixture
def paused_url() -> Iterator[str]:
    """Behaves like a stopped process: the kernel accepts connections, and nothing answers."""
    with socket.create_server(("127.0.0.1", 0), backlog=128) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
