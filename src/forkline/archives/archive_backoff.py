"""Keeps an archive that does not fit from filling the disk again at every retry."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NamedTuple

from forkline.errors import StorageFullError
from forkline.replication.replica import REPAIR_RESERVE_FRACTION, Replica
from forkline.storage.os_errors import convert_no_space_errors

# Another writer may have held the space only during the failed attempt.
MAX_BACKOFF_SECONDS = 600.0
# An archive that fills the disk can leave this much unused: the size of its rejected write.
MAX_UNUSED_BYTES = 2**24


class _RetryCondition(NamedTuple):
    min_free_bytes: int
    deadline: float  # event loop time
    is_waived: bool  # the next attempt need not wait


@dataclass
class WriteAttempt:
    partial_bytes: int = 0  # the size of the file that a failed attempt has removed, if known


class ArchiveBackoff:
    """Delays the next write of an archive that did not fit on the disk.

    An archive's size is unknown until it is written, so every stream gets a first attempt.
    """

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._conditions: dict[str, _RetryCondition] = {}  # by stream ID, in deadline order

    @contextmanager
    def guard_write(self, stream_id: str) -> Iterator[WriteAttempt]:
        """Run a block that writes an archive, and that removes its file if it fails.

        If far more than `partial_bytes` is free after a failure, another writer may have released
        its space meanwhile, and no more will come. One retry distinguishes that from a quota.

        Raises:
            StorageFullError: the archive does not fit, or recently did not in as much free space.
        """
        disk, loop = self._replica.archives.disk, asyncio.get_running_loop()
        if self.is_waiting(stream_id):
            condition = self._conditions[stream_id]
            raise StorageFullError(
                f"the archive of {stream_id!r} waits for {condition.min_free_bytes} free bytes"
            )
        previous, attempt = self._conditions.pop(stream_id, None), WriteAttempt()
        try:
            with convert_no_space_errors(f"the archive of {stream_id!r}"):
                yield attempt
        except StorageFullError:
            reserved_bytes = self._replica.context.settings.reserved_disk_bytes
            floor_bytes = int(reserved_bytes * REPAIR_RESERVE_FRACTION)
            free_bytes = disk.get_free_bytes()
            has_unused_space = free_bytes - floor_bytes - attempt.partial_bytes > MAX_UNUSED_BYTES
            self._conditions[stream_id] = _RetryCondition(
                min_free_bytes=free_bytes + floor_bytes + 1,
                deadline=loop.time() + MAX_BACKOFF_SECONDS,
                is_waived=has_unused_space and not (previous and previous.is_waived),
            )
            self._remove_expired_conditions(loop.time())
            raise

    def is_waiting(self, stream_id: str) -> bool:
        """Return whether the stream's archive recently did not fit, and still would not.

        This stays true after the stream has moved to another node, so that it does not move back.
        """
        condition = self._conditions.get(stream_id)
        return (
            condition is not None
            and not condition.is_waived
            and asyncio.get_running_loop().time() < condition.deadline
            and self._replica.archives.disk.get_free_bytes() < condition.min_free_bytes
        )

    def _remove_expired_conditions(self, now: float) -> None:
        conditions = self._conditions
        while conditions and conditions[oldest_id := next(iter(conditions))].deadline <= now:
            del conditions[oldest_id]
