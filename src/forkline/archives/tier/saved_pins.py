"""Restoring the pins that the bucket's segments have, and that the metadata store has lost."""

import logging
from contextlib import suppress

from msgspec.structs import replace

from forkline.archives.tier.backup_segments import index_segments
from forkline.archives.tier.object_store import ObjectStore
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import ForklineError, ObjectStoreError
from forkline.metadata.model import Run
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, PeerRequest
from forkline.utils.concurrency import Coalescer

RESTORE_TIMEOUT_SECONDS = 2.0

logger = logging.getLogger(__name__)

_PinVersions = dict[tuple[str, float], int]  # by run ID and `created_at`


class RestorePin(PeerRequest, frozen=True):
    """Give the run any pin that it has lost. Reply: None."""

    run_id: str


async def request_lost_pin(context: NodeContext, run_id: str) -> None:
    """Call this before an unpin, whose version then exceeds that of a pin in a lost history.

    An outage of the bucket must not fail the unpin. Such a pin then returns once.
    """
    if context.settings.object_store_url:
        endpoint = Endpoint(context.settings.name)
        with suppress(ForklineError):
            await context.transport.call(
                endpoint, RestorePin(run_id), object, RESTORE_TIMEOUT_SECONDS
            )


class SavedPins:
    """A return of etcd and all disks to an earlier copy leaves a later pin only in a segment.

    A segment has only confirmed values, so in one history none has a higher `pin_version` than the
    metadata store. `SegmentPruner` keeps a segment until the run has its pin.
    """

    def __init__(
        self, runs: ConfirmedRuns, store: ObjectStore, directory: str, monitor: ObjectStoreMonitor
    ) -> None:
        self.error: str | None = None  # how the object store has failed the last read
        self._runs = runs
        self._store = store
        self._directory = directory
        self._monitor = monitor
        self._versions: dict[str, _PinVersions] = {}  # by key; a segment never changes
        self._reads = Coalescer(self._read_new_segments)

    async def restore_pin(self, run: Run) -> Run:
        """Return `run` with the last pin or unpin of a lost history. No pin is removed.

        Raises:
            UnavailableError: the cluster's segments cannot be read.
        """
        await self._reads.get(None)
        identity = run.run_id, run.created_at
        version = max((item.get(identity, 0) for item in self._versions.values()), default=0)

        def apply_version(current: Run) -> Run:
            # A pinned run takes a later pin's version too, so that its next unpin outranks that.
            saved = replace(current, pin_version=version)
            is_lost = version > current.pin_version and saved.is_pinned >= current.is_pinned
            return saved if is_lost else current

        if apply_version(run) is run:
            return run
        was_pinned, run = run.is_pinned, await self._runs.modify_run(run.run_id, apply_version)
        if run.is_pinned and not was_pinned:
            logger.warning("run %s had lost its pin, which the object store has", run.run_id)
        return run

    async def prepare_unpin(self, request: RestorePin) -> None:
        if self._monitor.may_have_lost_history:
            run = await self._runs.read_run(request.run_id)
            if not run.is_deleted:
                await self.restore_pin(run)

    async def repeat_failed_read(self) -> None:
        """Keep `error` current, because `restore_pin` may never be called again."""
        if self.error:
            await self._reads.get(None)

    async def _read_new_segments(self, _: None) -> None:
        self._monitor.require_no_error()
        await self._monitor.require_marker()
        try:
            await index_segments(self._store, self._directory, self._versions, _list_pin_versions)
        except ObjectStoreError as error:
            self.error = f"retention waits for the pins in the object store: {error}"
            raise
        self.error = None


def _list_pin_versions(runs: list[Run]) -> _PinVersions:
    return {(run.run_id, run.created_at): run.pin_version for run in runs if run.pin_version}
