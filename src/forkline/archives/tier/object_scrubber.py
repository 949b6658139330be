"""Reading every object of a replica's streams, to find the missing and the damaged ones."""

import asyncio
import hashlib
from contextlib import suppress
from typing import Protocol

import msgspec

from forkline.archives.archive_placement import get_replica_rank
from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.archives.tier.object_reconciler import ObjectReconciler
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import ForklineError, StorageFullError
from forkline.metadata.model import Run
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, PeerRequest
from forkline.utils.concurrency import run_concurrently

PAGE_SIZE = 200
MAX_CONCURRENT_READS = 4
CHECK_TIMEOUT_SECONDS = 1.0


class ScrubObjects(PeerRequest, frozen=True):
    """Begin a scrub of the node's objects. Reply: None."""


class CheckObjectScrub(PeerRequest, frozen=True):
    """Reply: whether the node has read its share under `placement`. If it must, it begins to."""

    placement: bytes


class MetadataPass(Protocol):
    """The part of a scrub that `MetadataBackup` performs, on the first member by name."""

    @property
    def has_pass_request(self) -> bool: ...

    async def request_pass(self) -> None: ...


class ObjectScrubber:
    """Verifies every uploaded archive in the background.

    Each stream's first replica by rank reads its object. The ranks depend on the *placement*: the
    members, their disks and the home groups. So a node awaits the passes of all members under one
    placement, and a change before then makes all begin again. That includes the request for a
    pass of the metadata, which only one node's disk has until that pass begins.

    That can take days, so it is no part of the reconciler's sweeps, which a drain waits for.
    """

    def __init__(
        self,
        context: NodeContext,
        witness: Witness,
        objects: ArchiveObjects,
        monitor: ObjectStoreMonitor,
        reconciler: ObjectReconciler,
        backup: MetadataPass,
    ) -> None:
        self._context = context
        self._witness = witness
        self._objects = objects
        self._monitor = monitor
        self._reconciler = reconciler
        self._backup = backup
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        # The header has these too, unless the disk is full.
        header = witness.copies.header
        self._is_requested = header.is_object_scrub_requested
        self._cursor = header.object_scrub_cursor
        self._placement = header.object_scrub_placement
        self._awaits_peers = header.awaits_object_scrubs
        self._finished_names: set[str] = set()  # of the peers, under `_placement`
        # By run ID, the cursor before the page of a failed read. The reconciler repeats that read,
        # but its queue is only in memory, so the stored cursor stays there until it has done so.
        self._retry_cursors: dict[str, str] = {}

    @property
    def is_scrubbing(self) -> bool:
        return self._is_requested or self._cursor is not None or self._has_lost_coverage()

    async def begin_scrub(self, request: ScrubObjects) -> None:
        self._is_requested = True
        await self._store_state()

    async def check_scrub(self, request: CheckObjectScrub) -> bool:
        if self.is_scrubbing or self._witness.copies.header.is_scrub_requested:
            return False
        if request.placement != self._compute_placement():
            return False  # after a drain, this node no longer answers for the metadata's pass
        if self._placement != request.placement:
            await self._backup.request_pass()
            await self.begin_scrub(ScrubObjects())
            return False
        return not self._backup.has_pass_request

    async def scrub_objects(self) -> None:
        """Begin or resume a pass if one is due, or else ask the peers for theirs."""
        if any(run_id not in self._reconciler.queue for run_id in self._retry_cursors):
            await self._store_state()
        while self.is_scrubbing:
            if not self._witness.has_metadata_copy:  # its list of runs would be incomplete
                return
            if has_lost_coverage := self._has_lost_coverage():
                await self._backup.request_pass()
            if self._cursor is None or has_lost_coverage:
                self._is_requested, self._cursor, self._awaits_peers = False, "", True
                self._placement, self._finished_names = self._compute_placement(), set()
                await self._store_state()
            await self._monitor.wait_until_usable()
            runs = await self._witness.list_runs(self._cursor, PAGE_SIZE)
            await run_concurrently(map(self._scrub_run, runs))
            self._cursor = runs[-1].run_id if runs else None
            await self._store_state()
        if self._awaits_peers and await self._have_peers_finished() and not self.is_scrubbing:
            self._awaits_peers = False
            await self._store_state()

    def _has_lost_coverage(self) -> bool:
        return self._awaits_peers and self._placement != self._compute_placement()

    def _compute_placement(self) -> bytes:
        members = sorted(
            (node.name, node.membership_version, node.directory_id)
            for node in self._context.directory.nodes.values()
            if node.membership == "member"
        )
        layout = self._context.registry.get_layout()
        fields = members, layout.layout_id, bool(layout.source_groups)
        return hashlib.sha256(msgspec.msgpack.encode(fields)).digest()[:16]

    async def _have_peers_finished(self) -> bool:
        """Ask one peer at a time, because a pass can take days."""
        context, request = self._context, CheckObjectScrub(self._placement)
        nodes = context.directory.nodes.values()
        names = sorted(node.name for node in nodes if node.membership == "member")
        own_name = context.settings.name
        # Each node begins with its successor, so that a silent one does not hide all later ones.
        for name in sorted(names, key=lambda name: name < own_name):
            if name != own_name and name not in self._finished_names:
                if not await context.transport.call(
                    Endpoint(name), request, bool, CHECK_TIMEOUT_SECONDS
                ):
                    return False
                self._finished_names.add(name)
        return True

    async def _store_state(self) -> None:
        self._retry_cursors = {
            run_id: cursor
            for run_id, cursor in self._retry_cursors.items()
            if run_id in self._reconciler.queue
        }
        cursors = [*self._retry_cursors.values(), *([] if self._cursor is None else [self._cursor])]
        with suppress(StorageFullError):
            await self._witness.update_header(
                is_object_scrub_requested=self._is_requested,
                object_scrub_cursor=min(cursors, default=None),
                object_scrub_placement=self._placement,
                awaits_object_scrubs=self._awaits_peers,
            )

    async def _scrub_run(self, run: Run) -> None:
        for stream in self._context.directory.reassign_streams(run).streams:
            if stream.state != "archived" or get_replica_rank(self._context, stream):
                continue
            if run.is_deleted:  # an upload can have ended after the deletion, and then crashed
                self._reconciler.queue.add_run(run.run_id)
            elif stream.stored_object:
                try:
                    async with self._read_slots:
                        await self._objects.verify_object(stream.stored_object)
                except ForklineError:
                    self._reconciler.report_failure(run.run_id, stream.stored_object)
                    self._retry_cursors[run.run_id] = self._cursor or ""
