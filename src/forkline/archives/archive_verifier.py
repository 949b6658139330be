"""Checking archive files against their checksums and their stream's digest."""

import asyncio
import functools
import logging
import math

from forkline.errors import CorruptDataError
from forkline.metadata.model import Stream
from forkline.replication.reducers import Reducers
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.read_errors import convert_read_errors, require_readable_device

VERIFICATION_REUSE_SECONDS = 120.0
MIN_RECHECK_SECONDS, MAX_RECHECK_SECONDS = 10.0, 600.0

logger = logging.getLogger(__name__)


class ArchiveVerifier:
    """Has the node's archiver process read files, and marks the installed ones that are damaged."""

    def __init__(self, archives: ArchiveStore, reducers: Reducers) -> None:
        self.corruption_count = 0
        self._archives = archives
        self._reducers = reducers
        # By stream whose damaged file has had a second check: the time and the delay of the next.
        self._next_checks: dict[str, tuple[float, float]] = {}
        # A second check of a damaged file would count it again, and could mark its replacement.
        self._verification_lock = asyncio.Lock()
        self._recent_verifications: dict[str, asyncio.Task[None]] = {}  # by stream ID

    def has_unverified_file(self, stream_id: str) -> bool:
        """Whether the stream has a file that has not failed a second check."""
        return self._archives.has_file(stream_id) and stream_id not in self._next_checks

    async def verify_archive(self, stream: Stream) -> None:
        """Check the installed archive on the device, and set or clear its mark as damaged."""
        stream_id = stream.stream_id
        async with self._verification_lock:
            if not self._archives.has_file(stream_id):
                return
            was_intact = self._archives.has_intact_archive(stream_id)
            disk, path = self._archives.disk, self._archives.get_path(stream_id)
            await disk.run(functools.partial(disk.evict, path))
            try:
                await self.verify_file(stream, path)
            except CorruptDataError as error:
                with convert_read_errors(path):  # an outage of the device is no damage of the file
                    await disk.run(functools.partial(require_readable_device, disk))
                if was_intact:
                    logger.error("the archive of %s is damaged: %s", stream_id, error)
                    self.corruption_count += 1
                    await self._archives.mark_damaged(stream_id)
            else:
                self._archives.mark_verified(stream_id)
                if not was_intact:
                    await self._archives.mark_intact(stream_id)

    async def verify_inherited_archive(self, stream: Stream) -> None:
        """Call it before an installed archive takes the place of another copy of `stream`."""
        if self._archives.is_inherited(stream.stream_id):
            await self.verify_archive(stream)

    async def verify_for_peer(self, stream: Stream) -> None:
        """Like `verify_archive`, but a peer's retry after a timeout gets the first outcome."""
        stream_id, tasks = stream.stream_id, self._recent_verifications

        def schedule_expiry(task: asyncio.Task[None]) -> None:
            has_failed = task.cancelled() or task.exception()
            delay_seconds = 0 if has_failed else VERIFICATION_REUSE_SECONDS
            task.get_loop().call_later(delay_seconds, tasks.pop, stream_id)

        if stream_id not in tasks:
            self._archives.require_archive(stream_id)
            tasks[stream_id] = asyncio.create_task(self.verify_archive(stream))
            tasks[stream_id].add_done_callback(schedule_expiry)
        await asyncio.shield(tasks[stream_id])

    async def reverify_archive(self, stream: Stream) -> None:
        """Verify an archive that is marked as damaged again: at once, then at doubling intervals.

        The mark is durable, but the read error may have been transient, or the file may have been
        restored.
        """
        stream_id, archives = stream.stream_id, self._archives
        loop = asyncio.get_running_loop()
        due_at, delay_seconds = self._next_checks.get(stream_id, (-math.inf, 0.0))
        if archives.has_intact_archive(stream_id):
            self._next_checks.pop(stream_id, None)
        elif archives.has_file(stream_id) and loop.time() >= due_at:
            await self.verify_archive(stream)
            delay_seconds = min(max(2 * delay_seconds, MIN_RECHECK_SECONDS), MAX_RECHECK_SECONDS)
            self._next_checks[stream_id] = loop.time() + delay_seconds, delay_seconds

    async def verify_file(self, stream: Stream, path: str) -> None:
        absolute_path = self._archives.disk.get_absolute_path(path)
        check_archive_digest(stream, await self._reducers.verify_archive(absolute_path))


def check_archive_digest(stream: Stream, digest: str) -> None:
    if digest != stream.record_set_digest:
        raise CorruptDataError(
            f"the archive of {stream.stream_id!r} has record set digest {digest}, "
            f"expected {stream.record_set_digest}"
        )
