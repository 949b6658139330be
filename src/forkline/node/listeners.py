"""Listening sockets. The supervisor owns them, so a restarted child keeps its address."""

import socket

from forkline.errors import ConfigurationError

BACKLOG = 65535  # the kernel caps it at net.core.somaxconn


def reserve_port(host: str, port: int) -> socket.socket:
    """Bind `port` (0: a free one) without listening; fail if another socket listens on it.

    While the socket is open the kernel assigns the port to no other socket, yet a server that
    names the port and sets SO_REUSEADDR can listen on it.
    """
    return _bind_socket(host, port, is_shared=False)


def open_listener(host: str, port: int) -> socket.socket:
    """Listen on `port` (0: a free one)."""
    listener = reserve_port(host, port)
    try:
        listener.listen(BACKLOG)
    except OSError as error:  # another socket that was bound to the port has listened first
        listener.close()
        raise ConfigurationError(f"cannot listen on {host} port {port}: {error}") from error
    return listener


def open_shared_listeners(host: str, port: int, count: int) -> list[socket.socket]:
    """Open `count` listeners on `port`, over which the kernel spreads new connections."""
    # SO_REUSEPORT alone would silently share the port with another node of the same user.
    reserve_port(host, port).close()
    listeners = [_bind_socket(host, port, is_shared=True) for _ in range(count)]
    for listener in listeners:
        listener.listen(BACKLOG)
    return listeners


def _bind_socket(host: str, port: int, *, is_shared: bool) -> socket.socket:
    try:
        family, kind, protocol, _, address = socket.getaddrinfo(
            host, port, type=socket.SOCK_STREAM
        )[0]
        bound = socket.socket(family, kind, protocol)
        try:
            bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, is_shared)
            bound.bind(address)
        except OSError:
            bound.close()
            raise
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host} port {port}: {error}") from error
    return bound
