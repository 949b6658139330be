"""Keeping the archives of unsealed runs on their replicas, so that a seal needs no bucket."""

from collections.abc import Callable

from forkline.archives.run_queue import RunQueue
from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.metadata.model import Run, Stream
from forkline.replication.replica import Replica


class OpenRunFetcher:
    """Installs an unsealed run's uploaded roster and moved records on a replica that lacks them.

    No readiness and no drain waits for that, because the bucket has those archives.

    Args:
        report_change: Receives the ID of a run after one of its files was installed.
    """

    def __init__(
        self,
        replica: Replica,
        objects: ArchiveObjects,
        monitor: ObjectStoreMonitor,
        report_change: Callable[[str], None],
    ) -> None:
        self.queue = RunQueue()
        self._replica = replica
        self._objects = objects
        self._monitor = monitor
        self._report_change = report_change

    def track_run(self, run: Run) -> None:
        if self._list_absent_streams(run) and run.version > self.queue.get_version(run.run_id):
            self.queue.add_run(run.run_id, run.version)

    async def process_run(self, run_id: str) -> None:
        """Raises `ForklineError` if work remains."""
        for stream in self._list_absent_streams(
            await self._replica.context.registry.get_run(run_id)
        ):
            assert stream.stored_object
            self._replica.require_disk_space(1)
            if not await self._objects.copy_from_peer(stream):
                self._monitor.require_no_error()
                await self._objects.download_object(stream, stream.stored_object.key)
            self._report_change(run_id)

    def _list_absent_streams(self, run: Run) -> list[Stream]:
        replica = self._replica
        return [
            stream
            for stream in (() if run.is_deleted or run.result else run.streams)
            if stream.stored_object and not stream.is_abandoned and replica.name in stream.replicas
            if not replica.archives.has_intact_archive(stream.stream_id)
        ]
