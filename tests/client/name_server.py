"""A replacement for the system's resolver, whose delays and answers a test controls."""

import socket
import threading

import pytest

from forkline.client import dialing, host_resolver

HOST = "node.test"


class NameServer:
    """A lookup of a name other than `prompt_hosts` waits while `is_answering` is clear."""

    def __init__(self):
        self.addresses, self.error_number, self.lookup_count = ["127.0.0.1"], None, 0
        self.prompt_hosts = set()
        self.is_answering = threading.Event()
        self.is_answering.set()
        self._look_up_address = socket.getaddrinfo

    def look_up(self, host, port, *arguments, **options):
        if not host.endswith(".test"):
            return self._look_up_address(host, port, *arguments, **options)
        self.lookup_count += 1
        if host not in self.prompt_hosts:
            self.is_answering.wait()
        if self.error_number:
            raise socket.gaierror(self.error_number, "scripted error")
        entries = (
            self._look_up_address(item, port, *arguments, **options) for item in self.addresses
        )
        return [entry[0] for entry in entries]


@pytest.fixture
def name_server(monkeypatch):
    server = NameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.look_up)
    monkeypatch.setattr(host_resolver, "RESOLVER", host_resolver.HostResolver())
    monkeypatch.setattr(dialing, "_overtaken_addresses", {})
    yield server
    server.is_answering.set()
