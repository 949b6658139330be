"""A TCP proxy whose connections can become half-open, as they do when a host loses power."""

import socket
import threading
from contextlib import suppress
from typing import Self
from urllib.parse import urlsplit


class LossyProxy:
    """Forwards connections to `target_url`. A lost one accepts bytes, and never sends or closes.

    Its kernel still answers TCP keepalives, so only the client's own probes can detect the loss.
    """

    def __init__(self, target_url: str) -> None:
        target = urlsplit(target_url)
        self.is_down = False  # each new connection is lost at once
        self._target_address = target.hostname, target.port
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self._sockets = [self._listener]
        self._lost_events: list[threading.Event] = []
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"

    def __enter__(self) -> Self:
        threading.Thread(target=self._accept_connections, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        for item in self._sockets:
            with suppress(OSError):
                item.shutdown(socket.SHUT_RDWR)
            item.close()

    def lose_connections(self) -> None:
        """Make every present connection half-open."""
        for is_lost in self._lost_events:
            is_lost.set()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, is_lost = self._listener.accept()[0], threading.Event()
                self._lost_events.append(is_lost)
                if self.is_down:
                    is_lost.set()
                node = socket.create_connection(self._target_address)
                self._sockets += client, node
                for ends in (client, node), (node, client):
                    threading.Thread(target=_copy_bytes, args=(*ends, is_lost), daemon=True).start()


def _copy_bytes(source: socket.socket, target: socket.socket, is_lost: threading.Event) -> None:
    with suppress(OSError):
        while data := source.recv(2**16):
            if not is_lost.is_set():
                target.sendall(data)
        if not is_lost.is_set():
            target.shutdown(socket.SHUT_WR)
