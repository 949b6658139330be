"""Exclusive locks on directories. The kernel releases one when its last holder exits."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from forkline.errors import ConfigurationError

POLL_INTERVAL_SECONDS = 0.02


class DirectoryLockedError(ConfigurationError):
    """Another process holds the directory's lock."""


@contextmanager
def lock_directory(path: Path, timeout_seconds: float = 0.0) -> Iterator[None]:
    """Hold the lock of `path`, waiting up to `timeout_seconds`. Forked children share it."""
    deadline = time.monotonic() + timeout_seconds
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        while not _try_lock(descriptor):
            if time.monotonic() >= deadline:
                raise DirectoryLockedError(f"directory {str(path)!r} is in use by another process")
            time.sleep(POLL_INTERVAL_SECONDS)
        yield
    finally:
        os.close(descriptor)


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
