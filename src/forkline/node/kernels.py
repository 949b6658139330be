"""Loads every Numba kernel once, in the supervisor, so that forked children inherit them."""

from forkline.compiled.parallel_compile import FIRST_USE_COMPILER
from forkline.records import record_warmup
from forkline.reduce import reduce_warmup
from forkline.server.http.kernels import socket_warmup as server_warmup


def load_kernels() -> None:
    """Load the kernels from Numba's cache, compiling those that it lacks."""
    FIRST_USE_COMPILER.needs_all_kernels = True
    record_warmup.load_kernels()
    reduce_warmup.load_kernels()
    server_warmup.load_kernels()
