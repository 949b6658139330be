"""Copying the runs' metadata to the object store, from which a new cluster can restore it.

The changed runs are written every few seconds. A *pass* writes all runs: at first, whenever the
changes are unknown, and at a scrub. `segment_pruner` then deletes what the pass has replaced.
"""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from forkline.archives.tier.backup_segments import (
    FIRST_PASS_NUMBER,
    SegmentName,
    list_segments,
    write_segment,
)
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_scrubber import ScrubObjects
from forkline.archives.tier.object_store import ObjectStore
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.archives.tier.saved_pins import SavedPins
from forkline.archives.tier.segment_pruner import SegmentPruner
from forkline.errors import CorruptDataError, ObjectStoreError, StorageFullError, UnavailableError
from forkline.metadata.change_log import ChangeCursor, ChangedRuns, read_changes
from forkline.metadata.model import Run, decode_value, encode_value
from forkline.metadata.registry import get_revision
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import call_replicas

POSITION_KEY = "forkline/backup_position"
INTERVAL_SECONDS = 5.0
TAKEOVER_SECONDS = 20.0  # for each rank, while work is due and nobody advances the position
IDLE_VERIFICATION_SECONDS = 30.0  # between listings of the segments while no run changes
WRITER_COUNT = 3  # the first members by name
# A segment of changes is written again with the next ones until it has this many runs.
MAX_TAIL_RUN_COUNT = 200
MAX_SEGMENT_RUN_COUNT = 3750
SCRUB_REQUEST_TIMEOUT_SECONDS = 1.0


class BackupPosition(msgspec.Struct, frozen=True):
    """The bucket has all changes up to `cursor`, and all runs up to `last_run_id`."""

    cursor: ChangeCursor = ChangeCursor()
    pass_number: int = 0
    last_run_id: str | None = None  # None: the pass has ended
    is_complete: bool = False  # whether an earlier pass makes up for an unfinished one
    covered_at: float = 0.0  # Unix time of `cursor` when last complete; only for the lag at a start
    newest_name: SegmentName | None = None  # of the bucket's segments, when this was committed


class _Tail(NamedTuple):
    key: str
    runs: dict[str, Run]


class MetadataBackup:
    """Writes changed runs to the bucket, and commits how far that has come as a `BackupPosition`.

    Invariant: the position advances only over values that are confirmed, and were read back.
    """

    def __init__(
        self,
        context: NodeContext,
        witness: Witness,
        runs: ConfirmedRuns,
        store: ObjectStore,
        layout: ObjectLayout,
        monitor: ObjectStoreMonitor,
        pins: SavedPins,
    ) -> None:
        self.error: str | None = None  # how the object store has failed the last step
        self._context = context
        self._registry = context.registry
        self._witness = witness
        self._runs = runs
        self._store = store
        self._directory = layout.segment_directory
        self._monitor = monitor
        self._pruner = SegmentPruner(context, runs, store, self._directory, monitor, pins)
        self._loop = asyncio.get_running_loop()
        self._position, self._revision = (
            BackupPosition(),
            0,
        )  # as last read or written by this process
        self._idle_at = self._loop.time()  # when no work was due, or another node did it
        self._covered_at: float | None = None  # the bucket has every change from before this time
        self._awaited: tuple[float, ChangeCursor] | None = None  # a later time, and its cursor
        self._is_pass_requested = witness.copies.header.is_metadata_pass_requested
        self._is_position_verified = False  # against the bucket, since another process changed it
        self._verified_at = -math.inf
        self._unscrubbed_names: set[str] = set()  # of the nodes that must still begin a scrub
        self._ended_pass_number: int | None = None  # of the last pass that this process ended
        self._series = b""  # of the last step
        self._tail: _Tail | None = None
        self._pages: AsyncIterator[list[Run]] | None = None  # the rest of the pass

    def get_lag_seconds(self) -> float | None:
        return None if self._covered_at is None else self._loop.time() - self._covered_at

    @property
    def is_pass_due(self) -> bool:
        """False during a pass, which cannot end while a run's value stays unconfirmed."""
        return self.has_pass_request and self._position.last_run_id is None

    @property
    def has_pass_request(self) -> bool:
        return self._is_pass_requested and self._get_rank() == 0

    async def request_pass(self) -> None:
        await self._store_pass_request(self._get_rank() == 0)

    async def _store_pass_request(self, is_requested: bool) -> None:
        if is_requested or self._is_pass_requested:
            self._is_pass_requested = is_requested
            with suppress(StorageFullError):
                await self._witness.update_header(is_metadata_pass_requested=is_requested)

    async def copy_metadata(self) -> None:
        """Write the changes, and continue a pass."""
        if (rank := self._get_rank()) >= WRITER_COUNT:
            self.error = self._covered_at = self._awaited = None
            return
        try:
            while await self._take_step(rank):
                pass
        except ObjectStoreError as error:
            self.error = f"cannot back up the metadata: {error}"
            raise
        self.error = None
        await self._request_scrubs()

    def _get_rank(self) -> int:
        nodes = self._context.directory.nodes.values()
        names = sorted(node.name for node in nodes if node.membership == "member")
        name = self._context.settings.name
        return names.index(name) if name in names else WRITER_COUNT

    async def _take_step(self, rank: int) -> bool:
        """Return whether this node has more to write at once."""
        started_at = self._loop.time()
        await self._read_position()
        changes = await read_changes(
            self._registry, self._context.cluster_id, self._position.cursor
        )
        self._update_lag(started_at, changes.cursor)
        is_new_series, self._series = changes.cursor.series != self._series, changes.cursor.series
        if is_new_series and not changes.is_complete:
            return False  # a restore that is under way would restart the pass with each request
        needs_pass = self._is_pass_requested and self._position.last_run_id is None
        has_changes = needs_pass or changes.run_ids or not changes.is_complete
        if not has_changes and self._position.last_run_id is None:
            self._idle_at = started_at
        is_own_turn = started_at >= self._idle_at + rank * TAKEOVER_SECONDS
        if not self._monitor.is_usable:
            return False
        if not is_own_turn:
            return await self._prune_segments(rank, started_at)
        will_write = bool(has_changes) or self._position.last_run_id is not None
        if not await self._verify_position(will_write):
            changes, has_changes = changes._replace(is_complete=False), True
        if has_changes:
            await self._write_changes(changes, needs_pass)
        pages, self._pages = self._pages, None  # after an error, it may have skipped a page
        while self._position.last_run_id is not None and self._monitor.is_usable:
            pages = await self._continue_pass(pages, self._position.last_run_id)
            if self._loop.time() > started_at + INTERVAL_SECONDS:
                break
        self._pages = pages
        self._update_lag(started_at, changes.cursor)
        return self._position.last_run_id is not None or await self._prune_segments(
            rank, started_at
        )

    async def _verify_position(self, will_write: bool) -> bool:
        """Return whether the bucket's segments end where the position does.

        Later ones can be from a state from which the cluster was put back, and would outrank the
        next changes. If the position's last one is absent, the bucket is an outdated copy. It
        can then lack archives too, which only a scrub finds. That can begin while this process
        runs, and its next segment would hide it.
        """
        is_due = will_write or self._loop.time() > self._verified_at + IDLE_VERIFICATION_SECONDS
        if is_due or not self._is_position_verified:
            newest, expected = await self._find_newest_name(), self._position.newest_name
            self._verified_at = self._loop.time()
            # Once it is verified, a later segment is from a failed step of this process.
            self._is_position_verified |= (
                newest == expected and self._position.pass_number >= FIRST_PASS_NUMBER
            )
            if expected and (newest is None or newest.rank < expected.rank):
                self._is_position_verified = False
                self._unscrubbed_names = set(self._context.directory.nodes)
                await self._request_scrubs()
        return self._is_position_verified

    async def _request_scrubs(self) -> None:
        """Ask the nodes in `_unscrubbed_names`. One that does not answer is asked again."""
        if not self._unscrubbed_names:
            return
        names = self._unscrubbed_names.difference(self._context.directory.list_removed_names())
        requests = dict.fromkeys(sorted(names), ScrubObjects())
        replies = await call_replicas(
            self._context.transport, requests, object, SCRUB_REQUEST_TIMEOUT_SECONDS
        )
        self._unscrubbed_names = names - replies.keys()

    async def _find_newest_name(self) -> SegmentName | None:
        return next((name for name, _ in await list_segments(self._store, self._directory)), None)

    async def _prune_segments(self, rank: int, started_at: float) -> bool:
        """Return whether segments remain. Rank 0 also finishes what another process began."""
        position = self._position
        if position.last_run_id is not None or (
            rank and position.pass_number != self._ended_pass_number
        ):
            return False
        while await self._pruner.prune_next_segment(position.pass_number, position.cursor):
            if self._loop.time() > started_at + INTERVAL_SECONDS:
                return True
        return False

    def _update_lag(self, read_at: float, cursor: ChangeCursor) -> None:
        stored = self._position.cursor
        if self._covered_at is None:
            nodes = self._context.directory.nodes.values()
            unix_time = self._position.covered_at or min(node.member_since for node in nodes)
            self._covered_at = read_at - max(self._context.get_unix_time() - unix_time, 0)
        if self._awaited is None or self._awaited[1].series != cursor.series:
            self._awaited = read_at, cursor
        for time, (series, revision) in self._awaited, (read_at, cursor):
            if (
                self._position.is_complete
                and stored.series == series
                and stored.revision >= revision
            ):
                self._covered_at, self._awaited = time, (read_at, cursor)

    async def _read_position(self) -> None:
        entry = await self._registry.store.get(POSITION_KEY)
        position = BackupPosition()
        with suppress(CorruptDataError):  # a new pass replaces a damaged one
            position = decode_value(entry.value, BackupPosition) if entry else position
        if (position, get_revision(entry)) != (self._position, self._revision):
            self._position, self._revision = position, get_revision(entry)
            self._idle_at, self._tail, self._pages = self._loop.time(), None, None
            self._is_position_verified = False

    async def _commit_position(self, position: BackupPosition) -> None:
        writes = {POSITION_KEY: encode_value(position)}
        if not (revision := await self._registry.commit({POSITION_KEY: self._revision}, writes)):
            raise UnavailableError("another node has advanced the backup of the metadata")
        self._position, self._revision, self._is_position_verified = position, revision, True

    async def _write_changes(self, changes: ChangedRuns, needs_pass: bool) -> None:
        tail, self._tail = self._tail, None
        if needs_pass or not changes.is_complete:
            self._pages, tail = None, None
            await self._begin_pass(is_complete=self._position.is_complete and changes.is_complete)
        position = replace(self._position, cursor=changes.cursor)
        if position.is_complete:
            position = replace(position, covered_at=self._context.get_unix_time())
        # These segments sort alike, so none may have an old value of a run that another has.
        changed_ids, new_tail = set(changes.run_ids), None
        kept = (
            {key: run for key, run in tail.runs.items() if key not in changed_ids} if tail else {}
        )
        for start in range(0, len(changes.run_ids), MAX_SEGMENT_RUN_COUNT):
            run_ids = changes.run_ids[start : start + MAX_SEGMENT_RUN_COUNT]
            if len(changed := await self._registry.find_runs(run_ids)) < len(run_ids):
                raise UnavailableError("the metadata store has lost a run that has changed")
            await self._runs.witness_newest(changed)
            runs = ({} if start else kept) | {run.run_id: run for run in changed}
            position, key = await self._write_segment(position, [*runs.values()], is_pass=False)
            new_tail = _Tail(key, runs)
        await self._commit_position(position)
        self._tail = new_tail if new_tail and len(new_tail.runs) < MAX_TAIL_RUN_COUNT else None
        if tail and new_tail:
            await self._store.delete_object(tail.key)

    async def _begin_pass(self, *, is_complete: bool) -> None:
        """Commit the pass's number before a segment has it.

        Segments rank by that number, so no writer may continue an earlier pass after such a write.
        It also exceeds the numbers of a later state from which the cluster was put back.
        """
        newest, position = await self._find_newest_name(), self._position
        number = max(position.pass_number, newest.pass_number if newest else 0) + 1
        number = max(number, FIRST_PASS_NUMBER)
        position = replace(position, pass_number=number, last_run_id="", newest_name=newest)
        await self._commit_position(replace(position, is_complete=is_complete))
        await self._store_pass_request(False)

    async def _continue_pass(
        self, pages: AsyncIterator[list[Run]] | None, after: str
    ) -> AsyncIterator[list[Run]]:
        pages = pages or self._registry.iterate_pages(lambda run_id: run_id > after)
        runs: list[Run] = []
        while len(runs) < MAX_SEGMENT_RUN_COUNT and (page := await anext(pages, None)) is not None:
            runs += page
        if runs:
            await self._runs.witness_newest(runs)
            position, _ = await self._write_segment(self._position, runs, is_pass=True)
            await self._commit_position(replace(position, last_run_id=runs[-1].run_id))
        else:
            await self._runs.homes.audit_homes([])  # a stale store's list would be incomplete
            await self._commit_position(replace(self._position, last_run_id=None, is_complete=True))
            self._ended_pass_number = self._position.pass_number
        return pages

    async def _write_segment(
        self, position: BackupPosition, runs: list[Run], *, is_pass: bool
    ) -> tuple[BackupPosition, str]:
        """Return `position` with the new segment as its newest, and that segment's key."""
        number = self._registry.generation.number
        name = SegmentName(number, position.cursor.revision, position.pass_number)
        # Keys order the segments of one rank. A pass reads its runs after that rank's changes.
        nonce = bytes([is_pass]) + self._context.rng.randbytes(8)[1:]
        key = f"{self._directory}/{name.format_name(nonce)}"
        await write_segment(self._store, key, runs)
        return replace(position, newest_name=name), key
