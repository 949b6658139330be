"""A replica as the witness of the metadata store: it refuses a store that has lost a write."""

import asyncio
import logging
import operator
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import NoReturn

from msgspec.structs import replace

from forkline.errors import ConfigurationError, StorageFullError, UnavailableError
from forkline.metadata.group_layout import SLOT_COUNT, Layout, LayoutId, Names, get_slot
from forkline.metadata.history import has_conflicting_claims, includes_node, includes_run
from forkline.metadata.model import Node, NodeRestartError, Run, Stream, encode_value
from forkline.metadata.registry import (
    CLUSTER_ID_KEY,
    GENERATION_KEY,
    LAYOUT_KEY,
    NODES_PREFIX,
    RUNS_PREFIX,
    Registry,
    decode_generation,
    get_revision,
)
from forkline.replication.witness.deletion_markers import DeletionMarkers
from forkline.replication.witness.former_cluster import claim_store, describe_other_claim
from forkline.replication.witness.listing_index import IndexPage
from forkline.replication.witness.run_counts import RunCounts
from forkline.replication.witness.token_chain import COVER_INTERVAL_SECONDS, TokenChain
from forkline.replication.witness.witness_messages import StaleMetadataError
from forkline.replication.witness.witness_store import (
    FOREIGN_PREFIX,
    RESULTLESS_PREFIX,
    ClockReading,
    Completeness,
    RunCopy,
    WitnessDamagedError,
    WitnessStore,
)
from forkline.rpc.node_context import NodeContext
from forkline.schema import RunFilter
from forkline.storage.archive_store import ArchiveStore
from forkline.utils.concurrency import Coalescer, discard_outcome, prefetch_items, repeat_forever

UPTIME_SAVE_SECONDS = 60.0
MIN_BULK_RUN_COUNT = 1000
# A longer interval between two reads of the monotonic clock is a pause of the process, and does not
# count as uptime.
MAX_UPTIME_STEP_SECONDS = 2.0
RECOVERY_HINT = (
    "put the newer store back, or restart the nodes with --recover-metadata to rebuild it from "
    "their disks"
)

logger = logging.getLogger(__name__)


class Witness:
    """Stores the layout, every node's entry, and the runs of which this node is a home or replica.

    Invariants:
        All copies come from one history of the store: before each write, the store must include
        each new value, and the anchors, which are the newest writes that this node has stored.
        If delayed commits repeat the anchors on a restored store, `tokens` finds the lost copies.
        A copy outlives the run's archives on this disk, so a recovery of the store finds their run.
        A copy is replaced only by a value that includes it, so no run is sealed twice.
        The same holds for the layout.

    Calls that overlap share one comparison with the store and one fsync.
    """

    def __init__(self, context: NodeContext, copies: WitnessStore, archives: ArchiveStore) -> None:
        self.copies = copies
        self.refusal: StaleMetadataError | None = None  # the outcome of the last comparison
        self.listeners: list[Callable[[Run], None]] = []  # each receives every newly stored value
        self.run_counts = RunCounts(context.settings.name)
        self._write_lock = asyncio.Lock()  # keeps writes from overlapping a scan's page
        self._archives = archives
        self._markers = DeletionMarkers(archives.disk, copies.header.generation.number)
        self._context = context
        self._registry = context.registry
        self._name = context.settings.name
        self._pending_runs: list[Run] = []
        self._pending_fields: dict[str, object] = {}  # of the header
        self._is_check_pending = False
        self.has_all_runs = False  # whether this process has found or made its copies complete
        self.is_admitted = False  # whether its home group has checked the store for this process
        self.is_continuous = False  # whether this process provably continues an admitted one
        self.other_claim: str | None = None  # from `describe_other_claim`
        self.is_in_lost_quorum = False  # found after its home group has checked the store
        self.lost_names: Names = ()  # the lost quorum for which its admission awaits an operator
        self.admission_listeners: list[Callable[[], None]] = []
        self._epoch = 0
        self._start: tuple[object, ...] = ()  # see `_identify_start`
        self._commits = Coalescer(self._commit_group)
        self._audits = Coalescer(self._audit_uncovered)
        self.tokens = TokenChain(context, copies, self.require_stored)
        self._fatal_error: Exception | None = None
        self._uptime_seconds = copies.header.uptime_seconds
        self._uptime_read_at = asyncio.get_running_loop().time()
        if copies.header.is_complete:
            epoch = max(copies.header.voted_epoch, self.get_stored_epoch())
            copies.header = replace(copies.header, voted_epoch=epoch)

    @property
    def layout(self) -> Layout:
        return self.copies.header.layout

    @property
    def has_metadata_copy(self) -> bool:
        """Whether the cluster has formed, and the disk counts in its home group."""
        if self.tokens.is_verifying_store:
            return False
        return self.layout.version > 0 and self.copies.header.is_complete and self.may_vote

    @property
    def may_vote(self) -> bool:
        """Whether the disk has every value for which this node has voted in its home group."""
        if self.other_claim:
            return False
        if self.copies.header.completeness == "complete":
            return self.is_continuous or self.is_admitted
        return self.has_all_runs and self.is_admitted

    @property
    def may_vote_on_reads(self) -> bool:
        """Like `may_vote`, but also for a filled disk of a lost quorum, before its admission."""
        is_filled = self.has_all_runs and not self.other_claim
        return self.may_vote or (self.is_in_lost_quorum and is_filled)

    def record_admission(self) -> None:
        self.is_admitted = True
        for listener in self.admission_listeners:
            listener()

    async def adopt_layout(self, layout_id: LayoutId) -> bool:
        """Store the store's layout if a caller has read a later one. Returns whether it is that."""
        if layout_id != self.layout.layout_id and layout_id.version >= self.layout.version:
            self._is_check_pending = True
            await self._commits.get(None)
        return layout_id == self.layout.layout_id

    async def record_runs(self, runs: Iterable[Run]) -> list[str]:
        """Wait until the disk holds `runs` or later values. Returns the IDs of the latter.

        Raises:
            StaleMetadataError: the store is behind this node's disk.
        """
        new_runs = [run for run in runs if not self._is_recorded(run)]
        if not (new_runs or self.refusal):
            return []
        self._pending_runs += new_runs
        latest = await self._commits.get(None)
        return [run.run_id for run in new_runs if latest[run.run_id].version > run.version]

    async def observe_runs(self, runs: Iterable[Run]) -> None:
        """Like `record_runs`, but ignore a full disk, on which deleting runs must still work."""
        with suppress(StorageFullError):
            await self.record_runs(runs)

    async def record_deletion(self, tombstone: Run) -> None:
        """Make even a full disk refuse a store that lacks the deletion."""
        try:
            await self.record_runs([tombstone])
        except StorageFullError:
            with self._defer_fatal_errors():
                await self._markers.add_marker(tombstone.run_id)

    async def adopt_epoch(self, epoch: int, node: Node) -> None:
        """Take note of the epoch that this process has begun. The next check stores it."""
        if epoch <= self.get_stored_epoch():
            with suppress(UnavailableError):
                await self._refuse_store(f"it has given out epoch {epoch} twice", {})
            raise NodeRestartError("the metadata store was replaced during the start")
        self._epoch, self._start = epoch, _identify_start(node)

    def get_stored_epoch(self) -> int:
        return _get_epoch(self.copies.nodes, self._name)

    async def update_header(self, **fields: object) -> None:
        """Store `fields`, after all runs that have been recorded."""
        self._pending_fields |= fields
        await self._commits.get(None)

    async def mark_incomplete(self) -> None:
        """The disk has provably lost writes, so it counts as empty until it is filled again."""
        if self.copies.header.is_complete:
            await self._update_header_or_defer(completeness="partial")

    async def store_voted_epoch(self, epoch: int) -> None:
        """Record that this disk has the node's votes up to `epoch`.

        Only a partial table needs this. A complete one has the votes of the last epoch that it
        stores.
        """
        if not self.copies.header.is_complete and self.copies.header.voted_epoch != epoch:
            await self._update_header_or_defer(voted_epoch=epoch)

    async def _update_header_or_defer(self, **fields: object) -> None:
        try:
            await self.update_header(**fields)
        except StorageFullError:  # the next write stores them
            self.copies.header = replace(self.copies.header, **fields)
        finally:
            self.raise_fatal_error()

    async def check_store(self) -> None:
        """Compare the store with the disk now, and record the nodes' entries."""
        self._is_check_pending = True
        with suppress(StorageFullError):
            await self._commits.get(None)

    async def audit_store(
        self, run_ids: Collection[str] = (), *, needs_all_copies: bool = False
    ) -> None:
        """Like `check_store`, for a vote, which must not rely on the anchors alone.

        The copies of `run_ids` are compared even while too many others await a token.
        """
        await self.check_store()
        if not await self._audits.get(needs_all_copies) and run_ids:
            with self._defer_fatal_errors():
                copies = await self.copies.read_copies(run_ids)
            await asyncio.gather(*(self.require_stored(copy.run) for copy in copies.values()))

    async def run(self) -> None:
        await repeat_forever(self._cover_copies, COVER_INTERVAL_SECONDS)

    async def _cover_copies(self) -> None:
        if not self.refusal:
            with self._defer_fatal_errors():
                await self.tokens.cover_copies(self._epoch)

    async def _audit_uncovered(self, needs_all_copies: bool) -> bool:
        with self._defer_fatal_errors():
            return await self.tokens.audit_uncovered(needs_all_copies)

    async def require_stored(self, copy: Run) -> int:
        """Return the revision of the run's entry, or mark the store as stale if it lacks `copy`."""
        current = await self._registry.find_run(copy.run_id)
        if not includes_run(current, copy):
            with self._defer_fatal_errors():
                await self._refuse_run(current, copy)
        return current.revision if current else 0

    async def require_healthy(self) -> None:
        """Like `check_store`, and raise any error after which the process must exit."""
        try:
            await self.check_store()
        finally:
            self.raise_fatal_error()

    def raise_fatal_error(self) -> None:
        if self._fatal_error:
            raise self._fatal_error

    async def iterate_and_record_runs(self) -> AsyncIterator[Run]:
        """Yield every run of the store. At the end, the disk has a copy of each of this node's."""
        # With a complete copy, the comparison goes on when the disk is full.
        is_complete = self.copies.header.is_complete
        record = self.observe_runs if is_complete else self.record_runs
        slots = self.build_slot_flags()
        async for page in prefetch_items(self._registry.iterate_pages(lambda _: True)):
            if len(page) >= MIN_BULK_RUN_COUNT and not (self.has_all_runs or is_complete):
                self.copies.defers_time_index = True
            await record(page)
            for run in page:
                yield run
        await self.check_store()  # a stale store's list would be incomplete
        self.has_all_runs = True
        with suppress(StorageFullError):
            await self.update_header(copied_slots=slots)

    async def complete_time_index(self) -> None:
        """Write the entries by time that `iterate_and_record_runs` has omitted on a new disk.

        It copies the runs in the order of their IDs, in which each of those entries would change
        another page of the table. Sorted in large transactions, many entries share a page.
        """
        async with self._write_lock:
            self.copies.defers_time_index = False
        after: str | None = ""
        while self.copies.header.lacks_time_index:
            if after is None:
                await self.update_header(lacks_time_index=False)
            else:
                async with self._write_lock:
                    with self._defer_fatal_errors():
                        after = await self.copies.write_time_keys(after)

    async def copy_slots(self) -> None:
        """Make the disk hold the runs of which the layout makes this node a home."""
        slots = self.build_slot_flags()
        async for page in self._registry.iterate_pages(lambda run_id: slots[get_slot(run_id)] > 0):
            await self.record_runs(page)
        await self.check_store()
        await self.update_header(copied_slots=slots)

    def build_slot_flags(self) -> bytes:
        """Return the layout's counterpart of `WitnessHeader.copied_slots`."""
        slots = self.layout.list_slots(self._name)
        return bytes(slot in slots for slot in range(SLOT_COUNT))

    def has_copied_slots(self) -> bool:
        """Whether the disk has the runs of its slots. During a handoff, the source has them."""
        slots, copied = self.build_slot_flags(), self.copies.header.copied_slots
        has_all = bool(copied) and not any(map(operator.gt, slots, copied))
        return has_all or bool(self.layout.source_groups)

    async def count_next_runs(self, limit: int) -> list[Run]:
        """Add the next unsettled runs to `run_counts`, and return them, or none at the end."""
        async with self._write_lock:
            if (after := self.run_counts.cursor) is None:
                return []
            runs = await self.list_unsettled_runs(after, limit)
            self.run_counts.add_page(runs)
            return runs

    async def read_copy(self, run_id: str) -> RunCopy | None:
        with self._defer_fatal_errors():
            return await self.copies.read_copy(run_id)

    async def list_runs(self, after: str, limit: int) -> list[Run]:
        with self._defer_fatal_errors():
            return await self.copies.list_runs(after, limit)

    async def list_unsettled_runs(self, after: str, limit: int) -> list[Run]:
        with self._defer_fatal_errors():
            return await self.copies.list_unsettled_runs(after, limit)

    async def list_foreign_runs(self, after: str, limit: int) -> list[Run]:
        with self._defer_fatal_errors():
            return await self.copies.list_indexed_runs(FOREIGN_PREFIX, after, limit)

    async def list_runs_without_result(self, after: str, limit: int) -> list[Run]:
        """Return the next runs whose results were abridged before this disk stored them."""
        if not self.copies.may_lack_results:
            return []
        async with self._write_lock:
            with self._defer_fatal_errors():
                runs = await self.copies.list_indexed_runs(RESULTLESS_PREFIX, after, limit)
            self.copies.may_lack_results = bool(runs or after)
        return runs

    async def write_results(self, results: Iterable[tuple[Run, bytes | None]]) -> None:
        async with self._write_lock:
            with self._defer_fatal_errors():
                await self.copies.write_results(results)

    async def read_result(self, run_id: str) -> bytes | None:
        with self._defer_fatal_errors():
            return await self.copies.read_result(run_id)

    async def search_copies(self, run_filter: RunFilter, after: str, limit: int) -> IndexPage:
        with self._defer_fatal_errors():
            return await self.copies.search_copies(run_filter, after, limit)

    async def verify_table(self) -> None:
        with self._defer_fatal_errors():
            await self.copies.drop_caches()
            await self.copies.verify_free_pages()
            await self.copies.verify_entries()

    def read_clocks(self) -> ClockReading:
        now = asyncio.get_running_loop().time()
        self._uptime_seconds += min(now - self._uptime_read_at, MAX_UPTIME_STEP_SECONDS)
        self._uptime_read_at = now
        return ClockReading(self._uptime_seconds, self._context.get_unix_time())

    def needs_copy(self, run: Run) -> bool:
        return (
            run.has_replica(self._name)
            or self._is_home(run)
            or any(self._archives.has_file(stream.stream_id) for stream in run.streams)
        )

    def build_copy(self, run: Run, previous: RunCopy | None) -> RunCopy | None:
        """Return what replaces `previous` on this node's disk."""
        if run.result is None or not (run.has_replica(self._name) or self._is_home(run)):
            return RunCopy(run, None) if self.needs_copy(run) else None
        return RunCopy(run, (previous and previous.seal_seen_at) or self.read_clocks())

    def _is_home(self, run: Run) -> bool:
        return self.layout.is_home(self._name, run.run_id)

    def _is_recorded(self, run: Run) -> bool:
        copy = self.copies.get_cached_copy(run.run_id)
        return copy is not None and copy.run == run and self.needs_copy(run)

    async def _commit_group(self, _: None) -> dict[str, Run]:
        runs, self._pending_runs = self._pending_runs, []
        fields, self._pending_fields = self._pending_fields, {}
        is_check, self._is_check_pending = self._is_check_pending or bool(self.refusal), False
        try:
            with self._defer_fatal_errors():
                return await self._compare_and_write(runs, fields, is_check)
        except StaleMetadataError as error:
            if self.refusal is None:
                logger.error("%s", error)
            self.refusal = error
            raise

    @contextmanager
    def _defer_fatal_errors(self) -> Iterator[None]:
        """Turn an error that must end the process into `UnavailableError`, and keep it.

        The block may run for a peer's request, which cannot end the process. The next call of
        `raise_fatal_error` from a background loop does.
        """
        try:
            self.raise_fatal_error()
            yield
        except (OSError, WitnessDamagedError, NodeRestartError) as error:
            self._fatal_error = error
            raise UnavailableError(f"{self._name} is restarting: {error}") from None

    async def _compare_and_write(
        self, runs: list[Run], fields: dict[str, object], is_check: bool
    ) -> dict[str, Run]:
        """Return the latest value of each of `runs`."""
        stored = await self.copies.read_copies(dict.fromkeys(run.run_id for run in runs))
        latest = {run_id: copy.run for run_id, copy in stored.items()}
        for run in runs:
            if run.run_id not in latest or includes_run(run, latest[run.run_id]):
                latest[run.run_id] = run
            else:
                await self._require_outdated(run, latest[run.run_id], stored.get(run.run_id))
        new_runs = {
            key: run
            for key, run in latest.items()
            if (run != stored[key].run if key in stored else self.needs_copy(run))
        }
        # These reads share one request with those of the anchors.
        reading = asyncio.ensure_future(self._registry.find_runs(sorted(new_runs)))
        reading.add_done_callback(discard_outcome)
        nodes = None
        if is_check:
            nodes, layout = await self._compare_store()
            fields = {**fields, "layout": layout}
        elif new_runs or not all(self.needs_copy(copy.run) for copy in stored.values()):
            await self._require_anchors()
        current_runs = {run.run_id: run for run in await reading}
        await _require_current_history(self._registry, new_runs, current_runs)
        for key, run in current_runs.items():
            # No notification would correct a delayed value of a run that has left this node.
            if key not in stored and not run.has_replica(self._name) and not self._is_home(run):
                latest[key] = run
        copies = {
            key: self.build_copy(run, stored.get(key)) if key in stored or key in new_runs else None
            for key, run in latest.items()
        }
        changes = [
            (stored.get(key), copy) for key, copy in copies.items() if copy != stored.get(key)
        ]
        if len(changes) >= MIN_BULK_RUN_COUNT:
            self.tokens.pause_covering()
        await self.distrust_archives(new_runs.values(), stored)
        if changes or fields:
            witnessed_runs = [latest[key] for key in new_runs if copies[key] or key in stored]
            await self._write_copies(changes, witnessed_runs, nodes, fields)
        for run_id, copy in copies.items():
            is_polled = latest[run_id].is_active and latest[run_id].has_replica(self._name)
            self.copies.cache_copy(run_id, copy, is_polled=is_polled)
            for listener in self.listeners if copy != stored.get(run_id) else ():
                listener(latest[run_id])
        await self._markers.remove_markers(key for key, run in latest.items() if run.is_deleted)
        return latest

    async def distrust_archives(self, runs: Iterable[Run], stored: Mapping[str, RunCopy]) -> None:
        """Before `runs` replace `stored`, mark the inherited files that are of other seals.

        A restored store forgets seals, and their archives have the names of later ones. The table
        stores a stream as final only after this comparison, so no later start has to repeat it.
        """
        digests = {
            stream.stream_id: stream.record_set_digest if stream.is_final else None
            for run in runs
            if not run.is_deleted
            for stream in run.streams
            if not (stream.is_abandoned or _has_final_stream(stored.get(run.run_id), stream))
        }
        await self._archives.mark_other_archives(digests)

    async def _write_copies(
        self,
        changes: list[tuple[RunCopy | None, RunCopy | None]],
        new_runs: list[Run],
        nodes: dict[str, Node] | None,
        fields: dict[str, object],
    ) -> None:
        stored, uptime_seconds = self.copies.header, self.read_clocks().uptime_seconds
        anchor, second_anchor = _select_anchors([*new_runs, *stored.anchors])
        header = replace(
            stored,
            anchor=anchor,
            second_anchor=second_anchor,
            completeness=self._compute_completeness(nodes or {}),
            may_lack_archives=stored.may_lack_archives or not stored.is_complete,
            voted_revision=anchor.revision if anchor and self.may_vote else stored.voted_revision,
        )
        header = replace(header, **fields)
        nodes = None if nodes == self.copies.nodes else nodes
        is_due = uptime_seconds > stored.uptime_seconds + UPTIME_SAVE_SECONDS
        if changes or nodes or is_due or header != stored:
            header = replace(header, uptime_seconds=uptime_seconds)
            async with self._write_lock:
                await self.copies.write(header, changes, nodes)
                for previous, copy in changes:
                    self.run_counts.replace_run(
                        previous.run if previous else None, copy.run if copy else None
                    )

    def _compute_completeness(self, nodes: Mapping[str, Node]) -> Completeness:
        if self.has_all_runs and self.may_vote:
            return "complete"
        own, stored = nodes.get(self._name), self.copies.nodes.get(self._name)
        # The node may have been removed and added again, and quorums have not counted it since.
        has_rejoined = own and stored and own.membership_version > stored.membership_version + 1
        header = self.copies.header
        return "outdated" if has_rejoined and header.is_complete else header.completeness

    async def _require_outdated(self, run: Run, latest: Run, stored: RunCopy | None) -> None:
        """Raise unless `run`, which does not include `latest`, was merely read before it."""
        current = await self._registry.find_run(run.run_id)
        if stored and not includes_run(current, stored.run):
            await self._refuse_run(current, stored.run)
        if not (includes_run(current, latest) and includes_run(latest, run)):
            raise UnavailableError(f"two values of run {run.run_id!r} contradict each other")

    async def _require_anchors(self) -> None:
        """Raise unless the store still has the anchors, the newest writes on this disk.

        A store of another cluster, or one that was restored to before those writes, lacks them.
        """
        anchors = self.copies.header.anchors
        if not anchors:
            await self._require_generation()
        reads = [self._registry.find_run(anchor.run_id) for anchor in anchors]
        for anchor, current in zip(anchors, await asyncio.gather(*reads), strict=True):
            if not _includes_write(current, anchor):
                await self._refuse_run(current, anchor)

    async def _require_deletions(self) -> None:
        run_ids = sorted(await self._markers.read_run_ids())
        runs = await asyncio.gather(*map(self._registry.find_run, run_ids))
        for run_id, run in zip(run_ids, runs, strict=True):
            if not (run and run.is_deleted):
                evidence = {RUNS_PREFIX + run_id: run.revision if run else 0}
                await self._refuse_store(f"it lacks the deletion of run {run_id!r}", evidence)

    async def _compare_store(self) -> tuple[dict[str, Node], Layout]:
        """Raise unless the store includes everything on the disk. Returns its nodes and layout."""
        layout_read = asyncio.ensure_future(self._registry.read_layout())
        listing = asyncio.ensure_future(self._registry.list_nodes())
        # Concurrently, because confirmations wait for this.
        checks = (
            self._read_other_claim(),
            self._require_generation(),
            self._require_anchors(),
            self._require_deletions(),
            self.tokens.check_token(),
        )
        for outcome in await asyncio.gather(*checks, listing, layout_read, return_exceptions=True):
            if isinstance(outcome, BaseException):
                raise outcome
        nodes = {node.name: node for node in listing.result()}
        for name, witnessed in () if nodes == self.copies.nodes else self.copies.nodes.items():
            if not _continues_node(nodes.get(name), witnessed):
                await self._refuse_node(witnessed)
        layout, revision = layout_read.result()
        if not layout.includes(self.layout):
            await self._refuse_store(
                f"it lacks layout {self.layout.version}", {LAYOUT_KEY: revision}
            )
        epoch = _get_epoch(nodes, self._name)
        is_reused = 0 < epoch == self._epoch and _identify_start(nodes[self._name]) != self._start
        if epoch < self._epoch or is_reused:
            raise NodeRestartError("the metadata store was replaced during the start")
        if self.refusal:
            logger.info("the metadata store includes this node's disk again")
            self.refusal = None
        for name in [name for name, node in nodes.items() if node.shutdown_marker]:
            nodes[name] = replace(nodes[name], shutdown_marker=None)
        return nodes, layout

    async def _read_other_claim(self) -> None:
        header = self.copies.header
        if self.other_claim or not (header.anchor or header.generation.number):
            self.other_claim = await describe_other_claim(self._registry.store, header.cluster_id)

    async def _require_generation(self) -> dict[str, int]:
        """Raise unless the store has the disk's generation. Returns the revision of that key."""
        store, own = self._registry.store, self.copies.header.generation
        cluster, entry = await asyncio.gather(store.get(CLUSTER_ID_KEY), store.get(GENERATION_KEY))
        if cluster is None or cluster.value != self.copies.header.cluster_id:
            if (
                cluster
                and self._epoch
                and self.copies.header.is_provisional(decode_generation(entry))
            ):
                raise NodeRestartError("a recovery has replaced this node's new cluster")
            if self.copies.header.anchor:
                await claim_store(store, self.copies.header.cluster_id)
            raise self._build_refusal("it is empty, or belongs to another cluster")
        try:
            generation = decode_generation(entry)
        except ConfigurationError as error:  # the next start exits with this error
            raise NodeRestartError(f"a later release has upgraded the store: {error}") from None
        if generation.state == "stale":
            raise StaleMetadataError(generation.reason)
        if generation.number > own.number:
            raise NodeRestartError("the metadata store has been recovered")
        evidence = {GENERATION_KEY: get_revision(entry)}
        if generation != own:
            await self._mark_stale(f"it lacks recovery {own.number}", evidence)
        return evidence

    async def _refuse_node(self, witnessed: Node) -> NoReturn:
        current, revision = await self._registry.read_node(witnessed.name)
        if _continues_node(current, witnessed):
            raise UnavailableError("the metadata store changed while it was compared with the disk")
        reason = f"it lacks a start or a drain of node {witnessed.name!r}"
        await self._refuse_store(reason, {NODES_PREFIX + witnessed.name: revision})

    async def _refuse_run(self, current: Run | None, witnessed: Run) -> NoReturn:
        evidence = {RUNS_PREFIX + witnessed.run_id: current.revision if current else 0}
        await self._refuse_store(
            f"it has {_describe_run(current)} of run {witnessed.run_id!r}, "
            f"and the disk has {_describe_run(witnessed)}",
            evidence,
        )

    async def _refuse_store(self, reason: str, evidence: Mapping[str, int]) -> NoReturn:
        await self._mark_stale(reason, {**await self._require_generation(), **evidence})

    async def _mark_stale(self, reason: str, evidence: Mapping[str, int]) -> NoReturn:
        """Make every other process refuse the store too.

        Comparing the revisions in `evidence` excludes that a member merely served a stale read.
        """
        error = self._build_refusal(reason)
        generation = replace(self.copies.header.generation, state="stale", reason=str(error))
        if await self._registry.store.commit(evidence, {GENERATION_KEY: encode_value(generation)}):
            raise error
        raise UnavailableError("the metadata store changed while it was compared with the disk")

    def _build_refusal(self, reason: str) -> StaleMetadataError:
        return StaleMetadataError(
            f"the metadata store is behind the disk of node {self._name!r}: {reason}; "
            f"{RECOVERY_HINT}"
        )


def _get_epoch(nodes: Mapping[str, Node], name: str) -> int:
    return nodes[name].epoch if name in nodes else 0


def _has_final_stream(copy: RunCopy | None, stream: Stream) -> bool:
    """Whether `copy` has `stream` as final, with the same digest."""
    return copy is not None and any(
        other.is_final
        and (other.stream_id, other.record_set_digest)
        == (stream.stream_id, stream.record_set_digest)
        for other in copy.run.streams
    )


def _continues_node(current: Node | None, witnessed: Node) -> bool:
    return includes_node(current, witnessed) and not has_conflicting_claims(current, witnessed)


def _identify_start(node: Node) -> tuple[object, ...]:
    """Return what distinguishes two starts of a node to which a restored store gave one epoch."""
    return node.directory_id, node.addresses


def _select_anchors(runs: list[Run]) -> tuple[Run | None, Run | None]:
    """Return the newest value, and the newest of another run and an earlier transaction."""
    if not runs:
        return None, None
    first, *others = sorted(runs, key=lambda run: run.revision, reverse=True)
    earlier = (
        run for run in others if run.run_id != first.run_id and run.revision < first.revision
    )
    return first, next(earlier, None)


async def _require_current_history(
    registry: Registry, runs: Mapping[str, Run], current_runs: Mapping[str, Run]
) -> None:
    """Raise if one of `runs` was in flight while the store was replaced by one that lacks it.

    That does not make the store stale: only a node that has stored the value can have confirmed it.
    """
    for run_id, run in runs.items():
        if not _includes_write(current := current_runs.get(run_id), run):
            await registry.verify_active_entry(run_id)
            raise UnavailableError(
                f"the metadata store has {_describe_run(current)} of run {run_id!r}, "
                f"expected {_describe_run(run)} or a successor"
            )


def _includes_write(current: Run | None, written: Run) -> bool:
    """Return whether `current` is `written` or follows it, at the same store revision.

    The revision is compared because a retry can repeat the same change on a restored store.
    """
    if current is None or not includes_run(current, written):
        return False
    if not written.version:  # 0.1.0 kept no revisions, and its nodes may have written since
        return current.revision >= written.revision
    revisions = (current.revision, *current.earlier_revisions)
    distance = current.version - written.version
    return distance >= len(revisions) or revisions[distance] == written.revision


def _describe_run(run: Run | None) -> str:
    return f"version {run.version} ({run.state}, revision {run.revision})" if run else "no value"
