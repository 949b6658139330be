"""A node's durable copy of its part of the metadata store.

Keys of the table:

    header                   `WitnessHeader`
    nodes                    every `Node` of the cluster
    runs/RUN_ID              `RunCopy`, for each run of which this node is a home or a replica
    expiry/UPTIME/RUN_ID     empty; the sealed, unpinned runs in the order of their seals
    unsettled/RUN_ID         empty; the copies without `Run.is_settled`, which a start must read
    foreign/RUN_ID           empty; the copies with `Run.has_foreign_objects`
    results/RUN_ID           the sealed reply, compressed, once the copy has only its digest
    resultless/RUN_ID        empty; the copies with a digest whose sealed reply is yet to be fetched
    coverage                 `TokenCoverage`
    uncovered/REVISION/RUN_ID  empty; the copies that have changed since a token covered them
    i/ and t/                see `forkline.replication.witness.listing_index`
"""

import functools
import logging
import zlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Literal, NoReturn, TypeVar

import msgspec

from forkline.errors import CorruptDataError, StorageFullError, UnavailableError
from forkline.metadata.group_layout import Layout
from forkline.metadata.model import Generation, Node, Run
from forkline.replication.witness.listing_index import (
    IndexPage,
    is_time_key,
    list_index_keys,
    search_index,
    write_time_keys,
)
from forkline.schema import RunFilter
from forkline.storage.ballast import TOMBSTONE_BYTES, release_ballast
from forkline.storage.disk import Disk
from forkline.storage.sorted_table import SortedTable
from forkline.utils.call_batching import CallBatcher

T = TypeVar("T")
# partial: the table has yet to be filled with every run of this node, or the disk is provably old.
# outdated: the table has missed a removal of the node, or an epoch that recorded no write count.
Completeness = Literal["partial", "outdated", "complete"]

WITNESS_FILE_NAME = "witness.sqlite3"
# Version 1 has no layout and no listing index. The runs of version 2 lack the fields of 0.4.0.
# Version 3 has no index of unsettled runs.
FORMAT_VERSION = 4
FIRST_INDEXED_VERSION = 2  # `forkline.migrations` converts an earlier table to it
MAX_RECENT_COPIES = 4096
HEADER_KEY = "header"
NODES_KEY = "nodes"
COPIES_PREFIX = "runs/"
EXPIRY_PREFIX = "expiry/"
UNSETTLED_PREFIX = "unsettled/"
FOREIGN_PREFIX = "foreign/"
RESULTS_PREFIX = "results/"
RESULTLESS_PREFIX = "resultless/"
PASS_PAGE_SIZE = 500
TIME_INDEX_PAGE_SIZE = 50_000  # entries; enough to share the pages that one transaction changes
COVERAGE_KEY = "coverage"
UNCOVERED_PREFIX = "uncovered/"
PREFIX_END = "\x7f"  # sorts after every character of a run ID

logger = logging.getLogger(__name__)


class WitnessFormatError(Exception):
    """A later release wrote the table. Restarting cannot help."""


class WitnessDamagedError(Exception):
    """The table was damaged and has been discarded. The replica process must restart."""


class ClockReading(msgspec.Struct, frozen=True, array_like=True):
    """The two independent clocks of one node."""

    uptime_seconds: float  # how long replica processes have run on this disk, in total
    unix_time: float


class RunCopy(msgspec.Struct, frozen=True, array_like=True):
    run: Run
    seal_seen_at: ClockReading | None  # when this node first stored the run's seal


class TokenCoverage(msgspec.Struct, frozen=True):
    """Which copies a store with `token_key` includes. See `TokenChain`."""

    generation_number: int = 0
    token_key: str = ""
    # The run ID up to which a pass has covered all copies. None: that pass has ended.
    last_run_id: str | None = ""
    has_lost_token: bool = False  # whether the pass began because the store lacked a token
    max_revision: int = 0  # of the entries that the chain's commits have compared


class WitnessHeader(msgspec.Struct, frozen=True, kw_only=True):
    """The state of a node's table as a whole. It is stored under the key `header`."""

    format_version: int = FORMAT_VERSION
    cluster_id: bytes
    generation: Generation
    layout: Layout = Layout()
    # The copy with the highest revision. A store that has this write has every earlier one.
    anchor: Run | None = None
    # Detects a restored store on which a retry has repeated the anchor's commit at its revision.
    second_anchor: Run | None = msgspec.field(default=None, name="late_anchor")
    completeness: Completeness = "partial"
    # This disk's newest own epoch when its last start began. While it has no later one, that start
    # explains a higher epoch in the store.
    epoch_before_start: int = 0
    uptime_seconds: float = 0.0
    # as in `NotificationCursor`; 0: the disk must be compared with all runs
    notified_revision: int = msgspec.field(default=0, name="noticed_revision")
    copied_slots: bytes = b""  # one byte for each slot: whether its runs were copied from the store
    voted_revision: int = 0  # of the anchor, at the last write at which the node could vote
    voted_epoch: int = 0  # even a partial table has the node's votes up to this epoch
    write_count: int = 0  # the local checkpoint repeats it, which shows a table that is rolled back
    # The table has been partial, and the disk has not caught up since: it may lack archives that an
    # earlier disk of the node held. See `forkline.reconciliation.catch_up`.
    may_lack_archives: bool = False
    has_stored_objects: bool = False  # some copy has named an object
    object_scrub_cursor: str | None = None  # the last run ID of an unfinished `ObjectScrubber` pass
    object_scrub_placement: bytes = b""  # of its last pass
    awaits_object_scrubs: bool = False  # a member may not have ended a pass with that placement
    is_object_scrub_requested: bool = False  # since the last pass began
    is_scrub_requested: bool = False  # until the `Sweeper` has read the disk
    is_metadata_pass_requested: bool = False  # until `MetadataBackup` has committed the pass
    lacks_time_index: bool = False  # see `Witness.complete_time_index`

    @property
    def anchors(self) -> list[Run]:
        return [run for run in (self.anchor, self.second_anchor) if run]

    @property
    def is_complete(self) -> bool:
        return self.completeness != "partial"

    @property
    def was_complete_at_last_vote(self) -> bool:
        """Whether the table is complete, or was until a start that has served nothing."""
        return bool(self.copied_slots and self.voted_epoch) and not self.may_lack_archives

    def is_provisional(self, other_generation: Generation) -> bool:
        """Whether this cluster yields to another, whose store has `other_generation`.

        Empty disks found a cluster on any empty store. It counts once it has a layout, and against
        a recovered cluster only once it has a run.
        """
        if self.anchor or self.generation.number:
            return False
        return not self.layout.version or other_generation.number > 0


class WitnessStore:
    """Reads and writes the table, and caches the copies of runs.

    `header`, `nodes` and `coverage` are durable. One task at a time may call `write`.
    """

    def __init__(self, disk: Disk, table: SortedTable, header: WitnessHeader) -> None:
        self.header = header
        self.nodes: dict[str, Node] = {}
        # Each receives the `write_count` of every write, which ends only after they have returned.
        self.write_listeners: list[Callable[[int], Awaitable[None]]] = []
        self.coverage = TokenCoverage()
        self.defers_time_index = False  # whether `write` omits the new entries of that index
        self.may_lack_results = True  # false only while the index `RESULTLESS_PREFIX` is empty
        self._disk = disk
        self._table = table
        self._reads = CallBatcher(self._read_each)
        # Durable copies by run ID: those that each poll compares, and the last others in use.
        self._active_copies: dict[str, RunCopy] = {}
        self._recent_copies: dict[str, RunCopy] = {}

    async def load(self) -> bool:
        """Replace `header` and `nodes` by the stored ones. Returns whether there are any."""
        values = await self._run_operation(self._table.read_values, (HEADER_KEY, NODES_KEY))
        if HEADER_KEY not in values:
            return False
        version = msgspec.msgpack.decode(values[HEADER_KEY])["format_version"]
        if version > FORMAT_VERSION:
            raise WitnessFormatError(
                f"{self._disk.get_absolute_path(WITNESS_FILE_NAME)} has format version {version}, "
                f"expected at most {FORMAT_VERSION}"
            )
        if version < FIRST_INDEXED_VERSION:
            await self._discard_table(f"format version {version} in a directory that was upgraded")
        self.header = msgspec.msgpack.decode(values[HEADER_KEY], type=WitnessHeader)
        if NODES_KEY in values:
            self.nodes = msgspec.msgpack.decode(values[NODES_KEY], type=dict[str, Node])
        for value in (await self._run_operation(self._table.read_values, [COVERAGE_KEY])).values():
            self.coverage = msgspec.msgpack.decode(value, type=TokenCoverage)
        if version < FORMAT_VERSION:
            with suppress(StorageFullError):
                await self._index_unsettled_runs()
        return True

    async def _index_unsettled_runs(self) -> None:
        """Build the index of unsettled runs, which the table of an earlier release lacks.

        Each start repeats this until the next write has stored the new format version. On a full
        disk the header keeps its version, and `list_unsettled_runs` scans the copies. The ballast
        and the table's free pages then remain for deletions.
        """
        if self._disk.get_free_bytes() < self._disk.get_size(WITNESS_FILE_NAME):
            return
        after = ""
        while runs := await self.list_runs(after, PASS_PAGE_SIZE):
            keys = (UNSETTLED_PREFIX + run.run_id for run in runs if not run.is_settled)
            await self._run_operation(self._table.write, dict.fromkeys(keys, b""))
            after = runs[-1].run_id
        self.header = msgspec.structs.replace(self.header, format_version=FORMAT_VERSION)

    def get_cached_copy(self, run_id: str) -> RunCopy | None:
        return self._active_copies.get(run_id) or self._recent_copies.get(run_id)

    def cache_copy(self, run_id: str, copy: RunCopy | None, *, is_polled: bool) -> None:
        """Remember the durable copy of a run. Only the task that may call `write` calls this."""
        self._active_copies.pop(run_id, None)
        self._recent_copies.pop(run_id, None)
        if copy is not None:
            (self._active_copies if is_polled else self._recent_copies)[run_id] = copy
        if len(self._recent_copies) > MAX_RECENT_COPIES:
            del self._recent_copies[next(iter(self._recent_copies))]

    async def read_copy(self, run_id: str) -> RunCopy | None:
        return self.get_cached_copy(run_id) or await self._reads.call(run_id)

    async def _read_each(self, run_ids: Sequence[str]) -> list[RunCopy | None]:
        return list(map((await self.read_copies(run_ids)).get, run_ids))

    async def read_copies(self, run_ids: Collection[str]) -> dict[str, RunCopy]:
        copies = {run_id: copy for run_id in run_ids if (copy := self.get_cached_copy(run_id))}
        if keys := [COPIES_PREFIX + run_id for run_id in run_ids if run_id not in copies]:
            copies |= _decode_copies(await self._run_operation(self._table.read_values, keys))
        return copies

    async def list_runs(self, after: str, limit: int) -> list[Run]:
        """Return the first `limit` runs whose IDs sort after `after`."""
        start, end = f"{COPIES_PREFIX}{after}\x01", COPIES_PREFIX + PREFIX_END
        values = await self._run_operation(self._table.scan, start, end, limit)
        return [copy.run for copy in _decode_copies(values).values()]

    async def list_unsettled_runs(self, after: str, limit: int) -> list[Run]:
        """Like `list_runs`, for the copies without `Run.is_settled`."""
        if self.header.format_version == FORMAT_VERSION:
            return await self.list_indexed_runs(UNSETTLED_PREFIX, after, limit)
        runs: list[Run] = []
        while len(runs) < limit and (page := await self.list_runs(after, PASS_PAGE_SIZE)):
            runs += (run for run in page if not run.is_settled)
            after = page[-1].run_id
        return runs[:limit]

    async def list_indexed_runs(self, prefix: str, after: str, limit: int) -> list[Run]:
        """Like `list_runs`, for an index of run IDs such as `UNSETTLED_PREFIX`."""

        def read_values() -> dict[str, bytes]:
            start, end = f"{prefix}{after}\x01", prefix + PREFIX_END
            run_ids = map(get_indexed_run_id, self._table.scan(start, end, limit))
            return self._table.read_values(COPIES_PREFIX + run_id for run_id in run_ids)

        copies = _decode_copies(await self._run_operation(read_values))
        return [copies[run_id].run for run_id in sorted(copies)]

    async def read_result(self, run_id: str) -> bytes | None:
        """Return the run's sealed reply, if this disk has stored it."""
        if (copy := await self.read_copy(run_id)) is None or not copy.run.result_digest:
            return copy.run.result if copy else None
        values = await self._run_operation(self._table.read_values, [RESULTS_PREFIX + run_id])
        return next(map(zlib.decompress, values.values()), None)

    async def write_results(self, results: Iterable[tuple[Run, bytes | None]]) -> None:
        """Store the runs' sealed replies, or give up those that are None.

        It must not overlap with `write`, which can replace a run's copy.
        """
        values: dict[str, bytes | None] = {}
        by_run_id = {run.run_id: (run.result_digest, result) for run, result in results}
        for run_id, copy in (await self.read_copies(by_run_id)).items():
            digest, result = by_run_id[run_id]
            if digest == copy.run.result_digest:
                values[RESULTLESS_PREFIX + run_id] = None
                values |= {RESULTS_PREFIX + run_id: zlib.compress(result, 1)} if result else {}
        if values:
            await self._run_operation(self._table.write, values)

    async def search_copies(self, run_filter: RunFilter, after: str, limit: int) -> IndexPage:
        if self.header.lacks_time_index:
            raise UnavailableError("the node is building the index of its copy of the metadata")
        return await self._run_operation(search_index, self._table, run_filter, after, limit)

    async def write_time_keys(self, after: str) -> str | None:
        """See `listing_index.write_time_keys`. It must not overlap with `write`."""
        return await self._run_operation(write_time_keys, self._table, after, TIME_INDEX_PAGE_SIZE)

    async def list_sealed_before(self, uptime_seconds: float, after: str, limit: int) -> list[str]:
        """Return the index keys, after the key `after`, of unpinned runs with an earlier seal."""
        start = f"{after or EXPIRY_PREFIX}\x01"
        end = _format_expiry_key(max(uptime_seconds, 0), "")
        return list(await self._run_operation(self._table.scan, start, end, limit))

    async def write(
        self,
        header: WitnessHeader,
        changes: Iterable[tuple[RunCopy | None, RunCopy | None]] = (),
        nodes: dict[str, Node] | None = None,
    ) -> None:
        """Store everything with one fsync. Each of `changes` is (stored copy, its replacement)."""
        header = msgspec.structs.replace(header, write_count=self.header.write_count + 1)
        values: dict[str, bytes | None] = {}
        has_new_tombstone = False
        for previous, copy in changes:
            has_new_tombstone |= _is_tombstone(copy) and not _is_tombstone(previous)
            old_keys, new_keys = _list_empty_keys(previous), _list_empty_keys(copy)
            values |= {key: b"" if key in new_keys else None for key in sorted(old_keys ^ new_keys)}
            if changed := copy or previous:
                encoded = msgspec.msgpack.encode(copy) if copy else None
                values[COPIES_PREFIX + changed.run.run_id] = encoded
            result_writes = _build_result_writes(
                previous.run if previous else None, copy.run if copy else None
            )
            self.may_lack_results |= b"" in result_writes.values()
            values |= result_writes
            if copy and not header.has_stored_objects and copy.run.has_stored_objects:
                header = msgspec.structs.replace(header, has_stored_objects=True)
        if self.defers_time_index:
            header = msgspec.structs.replace(header, lacks_time_index=True)
            values = {k: v for k, v in values.items() if v is None or not is_time_key(k)}
        values[HEADER_KEY] = msgspec.msgpack.encode(header)
        if nodes is not None:
            values[NODES_KEY] = msgspec.msgpack.encode(nodes)
        await self._write_values(values, has_new_tombstone)
        for listener in self.write_listeners:
            await listener(header.write_count)
        self.header = header
        self.nodes = self.nodes if nodes is None else nodes

    async def list_uncovered(self, end_revision: int, limit: int) -> list[str]:
        """Return the index keys of the first uncovered copies below `end_revision`."""
        end = _format_uncovered_key(end_revision, "")
        return list(await self._run_operation(self._table.scan, UNCOVERED_PREFIX, end, limit))

    async def write_coverage(self, coverage: TokenCoverage, covered_keys: list[str]) -> None:
        """Store `coverage`, and remove `covered_keys` from the index of uncovered copies.

        It may overlap with `write`, which gives a changed copy another index key.
        """
        values = {**dict.fromkeys(covered_keys), COVERAGE_KEY: msgspec.msgpack.encode(coverage)}
        await self._run_operation(self._table.write, values)
        self.coverage = coverage

    async def verify_structure(self) -> None:
        await self._run_operation(self._table.verify_structure)
        await self.verify_entries()

    async def drop_caches(self) -> None:
        await self._run_operation(self._table.drop_caches)

    async def verify_free_pages(self) -> None:
        number: int | None = 0
        while number is not None:
            number = await self._run_operation(self._table.verify_free_pages, number)

    async def verify_entries(self) -> None:
        """Read the whole table, in pages between which other operations can run."""
        start = ""
        while values := await self._run_operation(
            self._table.scan, start, PREFIX_END, PASS_PAGE_SIZE
        ):
            start = f"{max(values)}\x01"

    async def clear_header(self) -> None:
        """Make a table that has no runs empty."""
        await self._run_operation(self._table.write, dict.fromkeys((HEADER_KEY, NODES_KEY)))

    async def _write_values(self, values: dict[str, bytes | None], may_use_ballast: bool) -> None:
        try:
            await self._run_operation(self._table.write, values)
        except StorageFullError:
            if not (may_use_ballast and await release_ballast(self._disk, TOMBSTONE_BYTES)):
                raise
            await self._run_operation(self._table.write, values)

    async def _run_operation(self, operation: Callable[..., T], *arguments: object) -> T:
        try:
            return await self._disk.run(functools.partial(operation, *arguments))
        except CorruptDataError as error:
            await self._discard_table(str(error))

    async def _discard_table(self, reason: str) -> NoReturn:
        logger.error("discarding the node's copy of the metadata: %s", reason)
        await self._disk.run(self._table.discard)
        raise WitnessDamagedError(reason)


def get_indexed_run_id(index_key: str) -> str:
    return index_key.rpartition("/")[2]


def _format_uncovered_key(revision: int, run_id: str) -> str:
    return f"{UNCOVERED_PREFIX}{revision:020d}/{run_id}"


def _format_expiry_key(uptime_seconds: float, run_id: str) -> str:
    return f"{EXPIRY_PREFIX}{round(uptime_seconds * 1000):016d}/{run_id}"


def _build_result_writes(previous: Run | None, run: Run | None) -> dict[str, bytes | None]:
    """Keep the sealed reply for as long as the copy has only its digest, or note its absence."""
    if previous and previous.result_digest:
        keys = RESULTS_PREFIX + previous.run_id, RESULTLESS_PREFIX + previous.run_id
        return {} if run and run.result_digest else dict.fromkeys(keys)
    if not (run and run.result_digest):
        return {}
    if previous and previous.result:
        return {RESULTS_PREFIX + run.run_id: zlib.compress(previous.result, 1)}
    return {RESULTLESS_PREFIX + run.run_id: b""}


def _is_tombstone(copy: RunCopy | None) -> bool:
    return copy is not None and copy.run.is_deleted


def _list_empty_keys(copy: RunCopy | None) -> set[str]:
    if copy is None:
        return set()
    run = copy.run
    keys = {*list_index_keys(run), _format_uncovered_key(run.revision, run.run_id)}
    if run.has_foreign_objects and not run.is_deleted:
        keys.add(FOREIGN_PREFIX + run.run_id)
    if not run.is_settled:
        keys.add(UNSETTLED_PREFIX + run.run_id)
    if copy.seal_seen_at and not (run.is_deleted or run.is_pinned):
        keys.add(_format_expiry_key(copy.seal_seen_at.uptime_seconds, run.run_id))
    return keys


def _decode_copies(values: Mapping[str, bytes]) -> dict[str, RunCopy]:
    copies = (msgspec.msgpack.decode(value, type=RunCopy) for value in values.values())
    return {copy.run.run_id: copy for copy in copies}
