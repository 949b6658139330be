"""Whether a replica holds its share of the data, which its node's readiness depends on.

The rule: a node is ready only if stopping or wiping any one other node loses none of its streams.
A write is acknowledged by a majority, so any replica can lack it. This module tracks the streams
that the replica lacks, and asks the peers which of them they hold. It copies nothing itself.

A catch-up begins at each start of the process, and whenever the replica may have missed changes.
Each stream that it finds incomplete is *required*. Whether a stream then *blocks* readiness:

    Answering peers that hold it    Required    Found later
    two or more                     blocks      no: a replica that lags under load stays ready
    one                             blocks      blocks
    none, and all have answered     no          no: waiting cannot bring it back
    none, and some are down         see below   no

If no such peer has the archive of an archived stream, the batches in their logs count in its place.

On a disk that has kept its data, a required stream does not wait for peers that are down: a
majority without this node has stored it, and a stopped cluster must be able to start one node at a
time. A replaced disk does wait, because the peer that is down may have the only remaining copy.

`is_caught_up` takes constant time, and a replica that lacks nothing sends no request. Its verdicts
can be seconds old, so a readiness probe also needs `forkline.reconciliation.redundancy_check`.
journal/readiness.md has the alternatives.
"""

import asyncio
import functools
import itertools
import math
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from typing import Literal, NoReturn

import msgspec

from forkline.archives.archive_manager import ArchiveManager
from forkline.errors import StorageFullError
from forkline.metadata.group_layout import Names
from forkline.metadata.model import Run, Stream
from forkline.reconciliation.recent_changes import list_replicated_streams
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.recovery.repair import Repairer
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    CheckLastCopies,
    CopyReport,
    CopyState,
    ReportCopies,
)
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.transport import Endpoint, PeerRequest, R, call_replicas
from forkline.storage.batch_sets import (
    BatchSet,
    omit_unfinished_transactions,
    subtract_batches,
    unite_batches,
)
from forkline.utils.concurrency import Jobs

TICK_SECONDS = 0.1
INSPECTION_INTERVAL_SECONDS = 0.5
INSPECTION_TIMEOUT_SECONDS = 1.0
INSPECTION_PAGE_SIZE = 500
# A process that has not run for this long has already failed a readiness probe by its timeout.
MAX_STALL_SECONDS = 2.0
# Peers whose last polls of the store are at most this far apart have seen about the same changes.
MAX_POLL_SKEW_SECONDS = 3.0
# After an outage of the store, one node's polls can resume this much later than another's.
MAX_POLL_LAG_SECONDS = 10.0
# An overloaded replica receives appends late, and nobody has acknowledged those without it.
MAX_BATCH_DELAY_SECONDS = 3.0


class MissingCopy(msgspec.Struct, gc=False):
    """A stream that this replica lacks in whole or in part. A new disk can have millions."""

    replicas: Names
    state: Literal["open", "closed", "archived"]
    # Open: the batches to obtain, or None until the peers have listed theirs. Otherwise the
    # stream's manifest, or None if this process has seen the stream only as archived.
    batches: BatchSet | None
    is_required: bool
    run_version: int = 0
    due_at: float = 0.0  # event loop time before which the stream does not block
    # Of an archived stream: the peers whose last reports had its archive, and those whose last
    # reports had neither that nor a batch that this disk lacked.
    holder_names: Names = ()
    lacking_names: Names = ()


class CatchUp:
    """Decides whether the replica has caught up. See the module's docstring.

    Args:
        has_swept: Whether `track_run` has received every run whose data the disk may lack.
    """

    def __init__(
        self,
        replica: Replica,
        witness: Witness,
        poller: MetadataPoller,
        archiver: ArchiveManager,
        repairer: Repairer,
        has_swept: Callable[[], bool],
    ) -> None:
        self._replica = replica
        self._context = replica.context
        self._witness = witness
        self._poller = poller
        self._archiver = archiver
        self._repairer = repairer
        self._has_swept = has_swept
        self._loop = asyncio.get_running_loop()
        # comparing: the required streams are not all known yet. copying: they are.
        self._phase: Literal["comparing", "copying", "finished"] = "comparing"
        self._created_at = self._began_at = self._ticked_at = self._loop.time()
        self._next_inspection_at = -math.inf
        self._poll_lag_began_at = math.inf  # since when a peer may have a much later poll
        self._is_store_down = False  # whether the peers that answer cannot poll it either
        # Both by stream ID, in the order of their next inspections.
        self._blocking: OrderedDict[str, MissingCopy] = OrderedDict()
        self._tolerated: OrderedDict[str, MissingCopy] = OrderedDict()

    @property
    def is_caught_up(self) -> bool:
        return self._phase == "finished" and not self._blocking and not self._has_stalled()

    @property
    def blocking_stream_count(self) -> int:
        return len(self._blocking)

    def list_missing_copies(self, failed_names: set[str]) -> dict[str, MissingCopy]:
        """Return the final streams whose records the disk lacks, by stream ID.

        A drain can leave a backlog that no probe could inspect in time. Beyond one page, a stream
        is therefore omitted if two peers that are not in `failed_names` have reported its archive.
        """
        copies: dict[str, MissingCopy] = {}
        for stream_id, copy in itertools.chain(self._blocking.items(), self._tolerated.items()):
            is_full = len(copies) >= INSPECTION_PAGE_SIZE
            if is_full and len(set(copy.holder_names) - failed_names) > 1:
                continue
            if copy.state != "open" and not self.has_records(stream_id, copy):
                copies[stream_id] = copy
        return copies

    def is_tracked(self, stream_id: str) -> bool:
        """Whether the stream is open on this node, or final and without an archive here."""
        return bool(self._get_missing_copy(stream_id)) or self._repairer.has_stream(stream_id)

    def build_missing_copy(self, stream: Stream) -> MissingCopy:
        """Return the entry for the final `stream`, with what is known from its earlier values."""
        state: Literal["archived", "closed"] = (
            "archived" if stream.state == "archived" else "closed"
        )
        copy = MissingCopy(_intern_names(stream.replicas), state, stream.manifest, False)
        if (known := self._get_missing_copy(stream.stream_id)) and known.state != "open":
            copy.batches = known.batches if stream.manifest is None else stream.manifest
            copy.lacking_names = known.lacking_names
        return copy

    def record_holders(
        self, stream_id: str, copy: MissingCopy, states: Mapping[str, CopyState]
    ) -> None:
        """Replace what `copy` has on the peers in `states`, by node name."""
        if copy.state == "archived":
            holder_names = [name for name in copy.holder_names if name not in states]
            lacking_names = [name for name in copy.lacking_names if name not in states]
            for name, state in states.items():
                if state.has_archive:
                    holder_names.append(name)
                elif not self._replica.store.find_missing(stream_id, state.logged_batches):
                    lacking_names.append(name)
            copy.holder_names = _intern_names(tuple(sorted(holder_names)))
            copy.lacking_names = _intern_names(tuple(sorted(lacking_names)))

    def count_holders(self, stream_id: str, copy: MissingCopy, states: list[CopyState]) -> int:
        """Return how many of the peers' `states` have what the disk lacks of `copy`.

        If none has the archive of an archived stream, their logs hold its remaining records.
        """
        batches = copy.batches or {}
        if copy.state == "archived":
            if archive_count := sum(state.has_archive for state in states):
                return archive_count
            batches = unite_batches(state.logged_batches for state in states)
        return _count_batch_holders(states, self._replica.store.find_missing(stream_id, batches))

    def begin_comparison(self) -> None:
        """Begin a catch-up, because the replica may lack streams that it does not know of."""
        self._phase, self._began_at, self._is_store_down = "comparing", self._loop.time(), False
        self._poll_lag_began_at = math.inf

    def has_logged_records(self, stream_id: str) -> bool:
        """Whether the log is known to hold all records of a final stream that `track_run` got."""
        copy = self._get_missing_copy(stream_id)
        return copy is not None and self.has_records(stream_id, copy)

    def track_run(self, run: Run) -> None:
        """Note which final streams of `run` the disk lacks. `run` can be outdated."""
        replicated_streams = list_replicated_streams(run)
        for stream in run.streams:
            stream_id, known = stream.stream_id, self._get_missing_copy(stream.stream_id)
            if known and run.version < known.run_version:
                continue
            if stream not in replicated_streams or self._replica.name not in stream.replicas:
                self._forget_stream(stream_id)
            elif stream.is_final:
                self._track_final_stream(stream, run.version, known)

    async def report_copies(self, request: ReportCopies) -> CopyReport:
        copies = {
            stream_id: self._archiver.describe_copy(stream_id, is_archived)
            for stream_id, is_archived in request.streams.items()
        }
        if any(copy.logged_batches and not copy.has_archive for copy in copies.values()):
            await self._replica.store.log.flush()  # a batch is a copy only once it is durable
        return CopyReport(
            copies=copies,
            poll_age_seconds=self._loop.time() - self._poller.polled_at,
            is_recovering=bool(self._repairer.list_recovering_streams()),
        )

    async def run(self, jobs: Jobs[str]) -> NoReturn:
        """Inspections are jobs, so that a silent peer does not look like a stall of the process."""
        while True:
            now = self._loop.time()
            if self._poller.polled_at >= self._poll_lag_began_at:
                self._poll_lag_began_at = math.inf
            if self._has_stalled() or now > self._poll_lag_began_at + MAX_POLL_LAG_SECONDS:
                self.begin_comparison()
            self._ticked_at = now
            if self._phase == "comparing" and self._has_compared_metadata():
                self._phase, self._next_inspection_at = "copying", now
                for stream in self._repairer.list_streams():
                    copy = MissingCopy(stream.replicas, "open", None, is_required=True)
                    self._set_verdict(stream.stream_id, copy, is_blocking=True)
            if now >= self._next_inspection_at or (self._phase == "copying" and not self._blocking):
                jobs.start("inspection of copies", self._inspect_copies)
            self._archiver.schedule.is_urgent = bool(self._blocking)
            await asyncio.sleep(TICK_SECONDS)

    def _has_stalled(self) -> bool:
        return self._loop.time() > self._ticked_at + TICK_SECONDS + MAX_STALL_SECONDS

    def _is_disk_replaced(self) -> bool:
        header = self._witness.copies.header
        return header.may_lack_archives or not header.is_complete

    def _has_compared_metadata(self) -> bool:
        return (
            (self._poller.polled_at >= self._began_at or self._is_store_down)
            and self._has_swept()
            and (self._witness.has_copied_slots() or self._replica.is_storage_full())
        )

    def _track_final_stream(
        self, stream: Stream, run_version: int, known: MissingCopy | None
    ) -> None:
        stream_id, is_comparing = stream.stream_id, self._phase == "comparing"
        if self._replica.archives.has_intact_archive(stream_id):
            self._forget_stream(stream_id)
            return
        copy = self.build_missing_copy(stream)
        copy.is_required = is_comparing or (known is not None and known.is_required)
        copy.run_version = run_version
        if known and known.replicas == copy.replicas:
            copy.holder_names = known.holder_names
        is_blocking = is_comparing or stream_id in self._blocking
        self._set_verdict(stream_id, copy, is_blocking and not self.has_records(stream_id, copy))
        if known is None and stream_id in self._tolerated:
            self._tolerated.move_to_end(stream_id, last=False)

    def has_records(self, stream_id: str, copy: MissingCopy) -> bool:
        store = self._replica.store
        if self._replica.archives.has_intact_archive(stream_id):
            return True
        if copy.state == "archived":
            # The store has dropped the manifest, so a new archive would take every logged batch.
            return omit_unfinished_transactions(store.list_batches(stream_id)) == copy.batches
        return copy.batches is not None and not store.find_missing(stream_id, copy.batches)

    def _get_missing_copy(self, stream_id: str) -> MissingCopy | None:
        return self._blocking.get(stream_id) or self._tolerated.get(stream_id)

    def _forget_stream(self, stream_id: str) -> None:
        self._blocking.pop(stream_id, None)
        self._tolerated.pop(stream_id, None)

    def _set_verdict(self, stream_id: str, copy: MissingCopy, is_blocking: bool) -> None:
        self._forget_stream(stream_id)
        (self._blocking if is_blocking else self._tolerated)[stream_id] = copy

    async def _inspect_copies(self) -> None:
        """Ask the peers about one page of the missing streams, and end a catch-up that is done."""
        now = self._loop.time()
        self._next_inspection_at = now + INSPECTION_INTERVAL_SECONDS
        for stream, batches in self._repairer.list_missed_batches():
            if batches and not self._get_missing_copy(stream.stream_id):
                due_at = now + MAX_BATCH_DELAY_SECONDS
                copy = MissingCopy(stream.replicas, "open", batches, False, due_at=due_at)
                self._tolerated[stream.stream_id] = copy
        blocking_count = len(self._blocking)
        if page := self._take_page():
            reports = await self._call_peers(build_report_requests(page), CopyReport)
            for stream_id, copy in page.items():
                if self._get_missing_copy(stream_id) is copy:
                    self._update_verdict(stream_id, copy, reports)
        if len(self._blocking) != blocking_count:  # the next page probably changes too
            self._next_inspection_at = now
        if self._phase == "copying" and not self._blocking:
            await self._finish_catch_up()
        if now - max(self._poller.polled_at, self._created_at) > MAX_POLL_SKEW_SECONDS:
            await self._compare_polls()

    def _take_page(self) -> dict[str, MissingCopy]:
        """Return the next streams to ask about, and move them to the ends of their queues."""
        page = {}
        for queue in self._tolerated, self._blocking:
            for stream_id, copy in list(itertools.islice(queue.items(), INSPECTION_PAGE_SIZE)):
                queue.move_to_end(stream_id)
                if self.has_records(stream_id, copy):
                    self._release_stream(stream_id, copy)
                elif copy.due_at <= self._loop.time():
                    page[stream_id] = copy
        return page

    def _release_stream(self, stream_id: str, copy: MissingCopy) -> None:
        """Stop waiting for a stream whose records the disk now has.

        A final stream stays tracked, without blocking readiness, until its archive arrives.
        """
        self._forget_stream(stream_id)
        if copy.state != "open" and not self._replica.archives.has_intact_archive(stream_id):
            self._tolerated[stream_id] = msgspec.structs.replace(copy, is_required=False)

    async def _call_peers(
        self, requests: Mapping[str, PeerRequest], reply_type: type[R]
    ) -> dict[str, R]:
        """Send `requests` to those of their nodes that are peers, and ping the silent ones."""
        requests = {name: requests[name] for name in self.list_peers(requests)}
        transport = self._context.transport
        replies = await call_replicas(transport, requests, reply_type, INSPECTION_TIMEOUT_SECONDS)
        for name in requests:
            if name not in replies:
                self._context.liveness.probe_endpoint(Endpoint(name))
        return replies

    def list_peers(self, names: Iterable[str]) -> list[str]:
        nodes = self._context.directory.nodes
        return [
            name
            for name in names
            if name != self._replica.name
            and (name not in nodes or nodes[name].membership != "removed")
        ]

    def _are_nodes_down(self, names: Collection[str]) -> bool:
        """Whether all of `names` fail their pings. One request can time out on a busy peer."""
        return len(self._context.liveness.list_unreachable(names)) == len(names)

    def _update_verdict(
        self, stream_id: str, copy: MissingCopy, reports: Mapping[str, CopyReport]
    ) -> None:
        """Apply the module's table. The verdict stays if a silent peer is not known to be down."""
        peers, majority = self.list_peers(copy.replicas), len(copy.replicas) // 2 + 1
        found = {name: reports[name].copies[stream_id] for name in peers if name in reports}
        self.record_holders(stream_id, copy, found)
        states = list(found.values())
        silent_names = [name for name in peers if name not in reports]
        is_conclusive = self._are_nodes_down(silent_names)
        # These replicas may have confirmed batches that no report lists.
        unknown_count = len(copy.replicas) - 1
        unknown_count -= sum(not reports[name].is_recovering for name in peers if name in reports)
        is_open = copy.state == "open"
        if is_open and copy.batches is None and (is_conclusive or unknown_count < majority):
            copy.batches = unite_batches(state.batches for state in states)
        if self.has_records(stream_id, copy):
            self._release_stream(stream_id, copy)
            return
        if not is_conclusive:
            return
        holder_count = self.count_holders(stream_id, copy, states)
        if copy.state == "archived" and not holder_count:
            # A peer's restart makes its useless files and batches unverified again, so those can
            # prolong a wait, but not begin one.
            holder_count = stream_id in self._blocking and any(map(_may_build_archive, states))
        if copy.is_required and self._is_disk_replaced():
            # The recovery of an open stream already waits for the peers that it needs.
            is_blocking = holder_count > 0 or (bool(silent_names) and not is_open)
        elif copy.is_required and not self._archiver.lacks_space(stream_id):
            is_blocking = holder_count > 0
        else:
            may_be_acknowledged = not is_open or holder_count + unknown_count >= majority
            is_blocking = holder_count == 1 and may_be_acknowledged
        self._set_verdict(stream_id, copy, is_blocking)

    async def _finish_catch_up(self) -> None:
        """End the catch-up. A new disk first waits until no stream is left on only one node.

        An orchestrator that replaces nodes under new names waits only for the new node to be ready,
        and that node need not be a replica of such a stream.
        """
        began_at = self._began_at
        if self._is_disk_replaced():
            if not self._witness.copies.header.is_complete:
                return
            directory = self._context.directory
            request = CheckLastCopies(tuple(directory.list_removed_names()))
            requests = dict.fromkeys(directory.nodes, request)
            replies = await self._call_peers(requests, bool)
            silent_names = [name for name in self.list_peers(requests) if name not in replies]
            if any(replies.values()) or not self._are_nodes_down(silent_names):
                return
            if self._began_at == began_at:
                with suppress(StorageFullError):
                    await self._witness.update_header(may_lack_archives=False)
        if self._began_at == began_at:
            self._phase = "finished"

    async def _compare_polls(self) -> None:
        """Tell an outage of the store, in which no run changes, from a partition of this node."""
        requests = dict.fromkeys(self._context.directory.nodes, ReportCopies({}))
        began_at, reports = self._began_at, await self._call_peers(requests, CopyReport)
        if self._began_at != began_at:
            return
        now = self._loop.time()
        unknown_age_seconds = 0.0 if self.list_peers(requests) else math.inf
        peer_age_seconds = min(
            (report.poll_age_seconds for report in reports.values()), default=unknown_age_seconds
        )
        self._is_store_down = (
            now - peer_age_seconds < self._poller.polled_at + MAX_POLL_SKEW_SECONDS
        )
        self._poll_lag_began_at = (
            math.inf if self._is_store_down else min(self._poll_lag_began_at, now)
        )


@functools.lru_cache(maxsize=4096)
def _intern_names(names: Names) -> Names:
    """Let the streams of one group share one tuple."""
    return names


def build_report_requests(page: Mapping[str, MissingCopy]) -> dict[str, ReportCopies]:
    requests: dict[str, ReportCopies] = {}
    for stream_id, copy in page.items():
        for name in copy.replicas:
            request = requests.setdefault(name, ReportCopies({}))
            request.streams[stream_id] = copy.state == "archived"
    return requests


def _may_build_archive(state: CopyState) -> bool:
    """Whether a peer has a file or batches that it has yet to compare with the stream's digest."""
    return state.may_have_archive or bool(state.batches)


def _count_batch_holders(states: Collection[CopyState], missing: BatchSet) -> int:
    """Return the fewest holders, up to 2, among those of `missing` that have any; else 0."""
    without_holder = without_two_holders = missing
    for state in states:
        held = missing if state.has_archive else state.logged_batches
        without_two_holders = unite_batches(
            [without_holder, subtract_batches(without_two_holders, held)]
        )
        without_holder = subtract_batches(without_holder, held)
    if without_holder == missing:
        return 0
    return 2 if without_two_holders == without_holder else 1
