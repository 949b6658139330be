"""Freeing the log's space, and reserving the space that this needs on a full disk."""

from collections.abc import Callable, Iterable

from forkline.metadata.model import Run
from forkline.replication.replica import REPAIR_RESERVE_FRACTION, Replica
from forkline.storage.ballast import (
    TOMBSTONE_BYTES,
    get_ballast_bytes,
    release_ballast,
    resize_ballast,
    truncate_sparse_ballast,
)


class SpaceReclaimer:
    def __init__(
        self,
        replica: Replica,
        has_damaged_streams: Callable[[], bool],
        list_active_runs: Callable[[], Iterable[Run]],
    ) -> None:
        self._replica = replica
        self._has_damaged_streams = has_damaged_streams
        self._list_active_runs = list_active_runs
        self._is_ballast_verified = False

    async def free_space(self) -> None:
        store = self._replica.store
        if needs_old_segments := self._needs_old_segments():
            await store.log.retry_unreadable_pages()
        reserved_bytes = self._replica.context.settings.reserved_disk_bytes
        free_bytes = store.log.disk.get_free_bytes()
        first_number = store.log.first_new_number if needs_old_segments else 0
        is_urgent = free_bytes < 2 * reserved_bytes
        await store.compact(
            max_copy_bytes=self._compute_max_copy_bytes(free_bytes),
            is_urgent=is_urgent,
            first_number=first_number,
        )
        await store.log.remove_recycled_files(is_urgent=is_urgent)
        if not store.log.released_segments:  # else the free space is about to change
            await self._adjust_ballast(first_number)

    def _needs_old_segments(self) -> bool:
        """Whether the segments of earlier processes may hold batches that no peer has supplied.

        Files that are missing may return, and then match the old checkpoint with the others.
        Unreadable pages may too, and can also hold the batches of a stream that awaits its archive.
        """
        replica = self._replica
        if self._has_damaged_streams():
            return True
        return bool(replica.store.log.list_unreadable_segments()) and any(
            stream.state == "closed"
            and replica.name in stream.replicas
            and not replica.archives.has_intact_archive(stream.stream_id)
            and replica.store.find_missing(stream.stream_id, stream.manifest or {})
            for run in self._list_active_runs()
            for stream in run.streams
        )

    def _compute_max_copy_bytes(self, free_bytes: int) -> int:
        """Repairs can use all of their share, and a deletion must free space even then."""
        return free_bytes - min(self._get_repair_floor_bytes(), free_bytes // 2)

    def _get_repair_floor_bytes(self) -> int:
        return int(self._replica.context.settings.reserved_disk_bytes * REPAIR_RESERVE_FRACTION)

    async def _adjust_ballast(self, first_number: int) -> None:
        """Hold the space for tombstones and one compaction, until a compaction needs it."""
        store, disk = self._replica.store, self._replica.store.log.disk
        reserved_bytes = self._replica.context.settings.reserved_disk_bytes
        if not self._is_ballast_verified:
            await truncate_sparse_ballast(disk)
            self._is_ballast_verified = True
        free_bytes, size = disk.get_free_bytes(), get_ballast_bytes(disk)
        pending_bytes = store.get_min_copy_bytes(first_number)
        if pending_bytes > self._compute_max_copy_bytes(free_bytes):
            await release_ballast(disk, size)
            return
        copy_bytes = store.get_max_copy_bytes()
        margin_bytes = min(self._get_repair_floor_bytes(), max(copy_bytes, TOMBSTONE_BYTES))
        target_size = copy_bytes + margin_bytes
        if size < target_size:
            spare_bytes = max(free_bytes - max(reserved_bytes // 2, 2 * pending_bytes), 0)
            added_bytes = min(target_size - size, spare_bytes)
            # Crossing `reserved_bytes` would refuse records for which the disk has space.
            if not free_bytes - added_bytes < reserved_bytes <= free_bytes:
                await resize_ballast(disk, size + added_bytes)
        elif free_bytes < 2 * reserved_bytes:
            await resize_ballast(disk, target_size)
