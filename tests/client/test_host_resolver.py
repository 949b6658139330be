"""Lookups are shared, and their answers outlast a slow or absent name server."""

import asyncio
import socket

import pytest

from forkline.client import host_resolver
from tests.client.name_server import HOST, name_server
from tests.client.test_deadlines import WATCHDOG, WATCHDOG_OUTPUT, run_program

__all__ = ["name_server"]


def resolve_host():
    return asyncio.run(asyncio.wait_for(host_resolver.RESOLVER.resolve_host(HOST), 20))


@pytest.fixture
def wait_for_every_lookup(monkeypatch):
    monkeypatch.setattr(host_resolver, "RECENT_ANSWER_DELAY_SECONDS", 3600)


@pytest.mark.parametrize("recent_seconds", [0, 3600])
def test_last_answer_is_used_while_a_lookup_is_slow(name_server, monkeypatch, recent_seconds):
    monkeypatch.setattr(host_resolver, "RECENT_ANSWER_SECONDS", recent_seconds)
    resolve_host()
    name_server.is_answering.clear()
    assert [resolve_host() for _ in range(3)] == [["127.0.0.1"]] * 3
    assert name_server.lookup_count <= 2


def test_answer_that_outlasts_its_caller_is_kept(name_server, monkeypatch):
    name_server.is_answering.clear()
    with monkeypatch.context() as patch:
        patch.setattr(host_resolver, "LOOKUP_TIMEOUT_SECONDS", 0.01)
        with pytest.raises(TimeoutError, match=r"lookup of 'node\.test'"):
            resolve_host()
    name_server.is_answering.set()
    host_resolver.RESOLVER._hosts[HOST].lookup.result(20)
    name_server.is_answering.clear()
    assert resolve_host() == ["127.0.0.1"]


def test_prompt_answer_replaces_the_last_one(name_server, wait_for_every_lookup):
    resolve_host()
    name_server.addresses = ["127.0.0.2"]
    assert resolve_host() == ["127.0.0.2"]


def test_last_answer_ends_only_if_the_name_is_unknown(name_server, wait_for_every_lookup):
    resolve_host()
    name_server.error_number = socket.EAI_AGAIN
    assert resolve_host() == ["127.0.0.1"]
    for name_server.error_number in socket.EAI_NONAME, socket.EAI_AGAIN:
        with pytest.raises(OSError, match="scripted error"):
            resolve_host()


def test_forked_process_does_not_wait_for_a_lookup_of_its_parent(start_node):
    program = f"""
import socket

def hang_once(*arguments, resolve=socket.getaddrinfo, **options):
    socket.getaddrinfo = resolve
    has_begun.set()
    threading.Event().wait()

socket.getaddrinfo, has_begun = hang_once, threading.Event()
threading.Thread(target=client.issue_request_id, args=["r1"], daemon=True).start()
has_begun.wait()
if (pid := os.fork()) == 0:
    {WATCHDOG}
    client.issue_request_id("r1")
    os._exit(0)
os._exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""
    run_program(program, start_node().url.replace("127.0.0.1", "localhost"), WATCHDOG_OUTPUT)
