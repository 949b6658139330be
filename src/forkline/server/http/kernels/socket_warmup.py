"""Loading of the socket kernels, so that no request waits for the compiler."""

from forkline.records.kernels.workspace import thread_memory
from forkline.server.http.kernels import socket_kernels
from forkline.server.http.kernels.poll_state import allocate_poll_state
from forkline.server.http.kernels.request_scanner import add_template

_NO_DESCRIPTOR = -1


def load_kernels() -> None:
    """Compile, or load from the cache, every kernel signature that an ingress uses."""
    states = allocate_poll_state()
    states["epoll"] = states["listener"] = _NO_DESCRIPTOR
    add_template(states, b"", 0, 0, False, False)
    socket_kernels.poll_sockets(states, thread_memory.workspace, 0.0, 0)
    socket_kernels.take_groups(states, thread_memory.workspace)
    socket_kernels.send_responses(states, b"", 0, b"", False, False)
    socket_kernels.acquire_connection(states, _NO_DESCRIPTOR)
    socket_kernels.take_input(states, _NO_DESCRIPTOR)
    socket_kernels.release_connection(states, _NO_DESCRIPTOR, False)
    socket_kernels.close_connection(states, _NO_DESCRIPTOR)
