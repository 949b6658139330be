"""Keeps an archive that does not fit from filling the disk again at every retry."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from forkline.errors import StorageFullError
from forkline.replication.replica import REPAIR_RESERVE_FRACTION, Replica
from forkline.storage.os_errors import convert_no_space_errors

# Another writer may have held the space only during the failed attempt.
MAX_BACKOFF_SECONDS = 600.0


class _RetryCondition(NamedTuple):
    min_free_bytes: int
    deadline: float  # event loop time


class ArchiveBackoff:
    """An archive's size is unknown until it is written, so every stream gets a first attempt."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._conditions: dict[str, _RetryCondition] = {}  # by stream ID, in deadline order

    @contextmanager
    def guard_write(self, stream_id: str) -> Iterator[None]:
        """Run a block that writes an archive, and that removes its file if it fails.

        Raises:
            StorageFullError: the archive does not fit, or recently did not in as much free space.
        """
        disk, loop = self._replica.archives.disk, asyncio.get_running_loop()
        if self.is_waiting(stream_id):
            condition = self._conditions[stream_id]
            raise StorageFullError(
                f"the archive of {stream_id!r} waits for {condition.min_free_bytes} free bytes"
            )
        self._conditions.pop(stream_id, None)
        try:
            with convert_no_space_errors(f"the archive of {stream_id!r}"):
                yield
        except StorageFullError:
            reserved_bytes = self._replica.context.settings.reserved_disk_bytes
            self._conditions[stream_id] = _RetryCondition(
                disk.get_free_bytes() + int(reserved_bytes * REPAIR_RESERVE_FRACTION) + 1,
                loop.time() + MAX_BACKOFF_SECONDS,
            )
            self._remove_expired_conditions(loop.time())
            raise

    def is_waiting(self, stream_id: str) -> bool:
        """This outlasts the stream's move to another node, so that it does not move back."""
        condition = self._conditions.get(stream_id)
        return (
            condition is not None
            and asyncio.get_running_loop().time() < condition.deadline
            and self._replica.archives.disk.get_free_bytes() < condition.min_free_bytes
        )

    def _remove_expired_conditions(self, now: float) -> None:
        conditions = self._conditions
        while conditions and conditions[oldest_id := next(iter(conditions))].deadline <= now:
            del conditions[oldest_id]
