"""Loads every Numba kernel once, in the supervisor, so that forked children inherit them."""

import logging
from contextlib import ExitStack, suppress
from pathlib import Path

from numba.core import event

from forkline.node.directory_lock import DirectoryLockedError, lock_directory
from forkline.records.kernels import record_warmup
from forkline.reduce import reduce_warmup
from forkline.server.http.kernels import socket_warmup as server_warmup

# After this long the holder of the lock is presumed paused, and this process compiles too.
COMPILE_LOCK_TIMEOUT_SECONDS = 120.0

logger = logging.getLogger(__name__)


class CacheMissError(Exception):
    """A kernel is not in Numba's cache."""


class CompileBlocker(event.Listener):
    """Aborts a compilation before it does any work."""

    def on_start(self, _: event.Event) -> None:
        raise CacheMissError

    def on_end(self, _: event.Event) -> None:
        """Required by the base class."""


def load_kernels() -> None:
    """Load the kernels from Numba's cache, compiling those that it lacks.

    Of the nodes that start together one compiles, under a machine-wide lock, and the others then
    load its cache. With a warm cache no node takes the lock.
    """
    try:
        with event.install_listener("numba:compile", CompileBlocker()):
            _run_samples()
    except CacheMissError:
        logger.info("compiling kernels; later starts load them from the cache")
        with ExitStack() as stack:
            with suppress(DirectoryLockedError):
                lock = lock_directory(Path(__file__).parent, COMPILE_LOCK_TIMEOUT_SECONDS)
                stack.enter_context(lock)
            _run_samples()


def _run_samples() -> None:
    record_warmup.load_kernels()
    reduce_warmup.load_kernels()
    server_warmup.load_kernels()
