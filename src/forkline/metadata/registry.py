"""Domain operations on the metadata store. Every transition is a compare-and-swap.

Keys, under one prefix:

    cluster_id
    awaits_init           and restored_copy: see `forkline.metadata.cluster_flags`
    generation            see `Generation`, and `forkline.metadata.store_upgrade`
    generation/ID         empty; written with cluster_id when that generation begins
    former_cluster        see `forkline.replication.witness.former_cluster`
    layout                the groups of nodes; absent until the cluster has enough nodes for one
    membership            the cluster's request logs; written whenever a node is drained or removed
    object_store_id       see `forkline.archives.tier.object_store_monitor`
    object_store_claim    and object_store_takeover: see `forkline.archives.tier.object_ownership`
    backup_position       see `forkline.archives.tier.metadata_backup`
    nodes/NAME
    last_node             a copy of the entry under nodes/ that was written last
    checkpoints/NAME      and disks/NAME: see `forkline.replication.checkpoints`
    runs/RUN_ID           every run, including the tombstones of deleted ones
    active/RUN_ID         a copy of each run that still lives in the logs; empty for a large one
    changes/RUN_ID        and changes_floor, changes_series: see `forkline.metadata.change_log`
    losses/RUN_ID         empty; a run with an accepted loss that has been archived in this store
    notifications/NAME/RUN_ID   the run's version, until its replica or home NAME has applied it
    cursors/NAME          see `forkline.replication.metadata_poller`
    tokens/NAME/...       see `forkline.replication.witness.token_chain`
    scratch               empty and never read; see `SCRATCH_PUT`
    damaged/KEY           a damaged value that a recovery has removed from KEY; never read
"""

import asyncio
import functools
import operator
from collections.abc import (
    AsyncGenerator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Mapping,
    Sequence,
)
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeVar

from msgspec.structs import replace

from forkline.errors import RunNotFoundError, UnavailableError
from forkline.metadata.cluster_flags import AWAITS_INIT_KEY
from forkline.metadata.damage import DamagedEntryError, decode_entry, require_key_suffix
from forkline.metadata.group_layout import Layout
from forkline.metadata.history import merge_nodes
from forkline.metadata.model import (
    ClusterRequests,
    Generation,
    Node,
    NotificationCursor,
    RequestLogs,
    Run,
    Stream,
    encode_value,
)
from forkline.metadata.store import Entry, KeyValueStore

CLUSTER_ID_KEY = "forkline/cluster_id"
GENERATION_KEY = "forkline/generation"
LAST_NODE_KEY = "forkline/last_node"
LAYOUT_KEY = "forkline/layout"
MEMBERSHIP_KEY = "forkline/membership"
NODES_PREFIX = "forkline/nodes/"
RUNS_PREFIX = "forkline/runs/"
ACTIVE_PREFIX = "forkline/active/"
CHANGES_PREFIX = "forkline/changes/"
LOSSES_PREFIX = "forkline/losses/"
NOTIFICATIONS_PREFIX = "forkline/notices/"
CURSORS_PREFIX = "forkline/cursors/"
UNUSED_RUN_ID = "-"  # no valid run ID
EARLIER_REVISION_COUNT = 6  # more than the commits from a creation to the archive
PAGE_SIZE = 250
SCAN_PAGE_SIZE = 1250
MIN_RANGE_KEY_COUNT = 1024  # above any page of a list or of notifications
# The largest labels, options and result take 1.3 MB, and etcd's requests are limited to 1.5 MiB.
MAX_ACTIVE_COPY_BYTES = 2**18
ACTIVE_PAGE_BYTES = 2**22  # etcd needs many times the size of a reply
FIRST_ACTIVE_PAGE_SIZE = ACTIVE_PAGE_BYTES // MAX_ACTIVE_COPY_BYTES
NOTIFICATION_PAGE_SIZE = 1000
# Most reads return an entry that has not changed. The cache's key includes all its bytes.
CACHED_RUN_COUNT = 1024
MAX_CACHED_RUN_BYTES = 2**13

P = ParamSpec("P")
T = TypeVar("T")

# From all nodes and the cluster's request logs to the node and the logs to store, if any.
MembershipChange = Callable[[dict[str, Node], RequestLogs], tuple[Node, RequestLogs] | None]
# Returns the revisions of further keys that a commit compares, or raises to prevent the commit.
ConditionReader = Callable[[], Awaitable[Mapping[str, int]]]


class Notification(NamedTuple):
    run_id: str
    version: int
    revision: int  # also that of the run's commit


def _mark_stale_on_damage(
    read: Callable[Concatenate["Registry", P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Registry", P], Coroutine[Any, Any, T]]:
    """Decorate a method of `Registry` that decodes entries."""

    @functools.wraps(read)
    async def read_and_report(registry: "Registry", /, *args: P.args, **kwargs: P.kwargs) -> T:
        try:
            return await read(registry, *args, **kwargs)
        except DamagedEntryError as error:
            await registry.report_damage(error)
            raise

    return read_and_report


class Registry:
    """Reads and changes the runs, the nodes and the layout in a `KeyValueStore`.

    Every method raises `UnavailableError` if the store does; repeating the call is safe.
    """

    def __init__(self, store: KeyValueStore) -> None:
        self.store = store
        self.generation = Generation()
        self.generation_entries: tuple[Entry | None, Entry | None] = None, None
        self._guards: dict[str, int] = {}  # revisions that every commit compares
        # The last values read, with the entries that change with them.
        self._nodes: tuple[Entry | None, list[Node]] = None, []
        self._layout: tuple[Entry | None, Layout] = None, Layout()
        self._node_entries: dict[str, tuple[Node | None, int]] = {}  # as of some earlier read

    def adopt_generation(self, cluster: Entry | None, generation: Entry | None) -> None:
        """Commit only while the store holds these entries of `CLUSTER_ID_KEY` and `GENERATION_KEY`.

        A process that has used one generation must restart to use another.
        """
        self.generation = decode_generation(generation)
        self.generation_entries = cluster, generation
        self._guards = {
            CLUSTER_ID_KEY: get_revision(cluster),
            GENERATION_KEY: get_revision(generation),
        }
        if self.generation.generation_id and self.generation.state != "stale":
            # Every recovery of an empty store writes those two keys at the same revision.
            self._guards[format_generation_key(self.generation)] = get_revision(cluster)

    async def commit(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        """Like `KeyValueStore.commit`, but refused by a store of another generation."""
        if revision := await self.store.commit({**self._guards, **expected_revisions}, writes):
            return revision
        if await self.has_generation_changed():
            raise UnavailableError(
                "the metadata store was emptied, is behind a node's disk or is being recovered; "
                "see `forkline cluster status`"
            )
        return None

    async def has_generation_changed(self) -> bool:
        for key, revision in self._guards.items():
            if get_revision(await self.store.get(key)) != revision:
                return True
        return False

    async def report_damage(self, error: DamagedEntryError) -> None:
        """Make every process refuse the store, unless the entry was only damaged in transit."""
        entry = error.entry
        if self.generation.state != "stale" and await self.store.get(entry.key) == entry:
            stale = replace(self.generation, state="stale", reason=str(error))
            await self.store.commit(self._guards, {GENERATION_KEY: encode_value(stale)})

    @_mark_stale_on_damage
    async def read_value(self, key: str, value_type: type[T]) -> tuple[T | None, int]:
        """Return the value of `key`, and the revision of its entry."""
        entry = await self.store.get(key)
        return (decode_entry(entry, value_type), entry.revision) if entry else (None, 0)

    async def load_generation(
        self, proposed_cluster_id: bytes | None, *, awaits_init: bool = False
    ) -> bytes | None:
        """Adopt the store's generation, and return its cluster's ID, if it has one.

        The first `proposed_cluster_id` that reaches an empty store becomes that ID. With
        `awaits_init`, that new cluster serves nothing until an operator initializes it.
        """
        while (cluster := await self.store.get(CLUSTER_ID_KEY)) is None and proposed_cluster_id:
            flags = {AWAITS_INIT_KEY: b""} if awaits_init else {}
            await self.store.commit(
                {CLUSTER_ID_KEY: 0}, {CLUSTER_ID_KEY: proposed_cluster_id, **flags}
            )
        self.adopt_generation(cluster, await self.store.get(GENERATION_KEY))
        return cluster.value if cluster else None

    @_mark_stale_on_damage
    async def list_nodes(self) -> list[Node]:
        """Return all nodes by name, including removed ones: the same list while none changes."""
        last_node = await self.store.get(LAST_NODE_KEY)
        known_entry, nodes = self._nodes
        if last_node is None or last_node != known_entry:
            entries, _ = await self.store.list_prefix(NODES_PREFIX)
            nodes = [_decode_node(entry) for entry in entries]
            self._node_entries = {
                n.name: (n, entry.revision) for n, entry in zip(nodes, entries, strict=True)
            }
            # The two reads can see different histories of the store.
            is_consistent = (
                last_node and max((e.revision for e in entries), default=0) == last_node.revision
            )
            self._nodes = last_node if is_consistent else None, nodes
        return nodes

    def get_nodes_revision(self) -> int:
        """Return the revision of the newest entry of the last `list_nodes`, or 0 if unknown."""
        return get_revision(self._nodes[0])

    @_mark_stale_on_damage
    async def read_node(self, name: str) -> tuple[Node | None, int]:
        """Return the node and the revision of its entry."""
        entry = await self.store.get(NODES_PREFIX + name)
        return (_decode_node(entry), entry.revision) if entry else (None, 0)

    async def commit_node(
        self, node: Node, revision: int, conditions: Mapping[str, int], writes: Mapping[str, bytes]
    ) -> bool:
        """Store `node` and `writes`, if its entry has `revision` and `conditions` hold."""
        key = NODES_PREFIX + node.name
        expected = {key: revision, **conditions}
        return bool(await self.commit(expected, {**_build_node_writes(node), **writes}))

    async def modify_node(self, name: str, change: Callable[[Node | None], Node]) -> Node:
        """Apply `change` atomically. It may be called, and take effect, more than once."""
        while True:
            previous, revision = await self.read_node(name)
            node = set_membership_version(change(previous), previous)
            if await self.commit_node(node, revision, {}, {}):
                return node

    async def merge_node(self, witnessed: Node) -> None:
        """Make the node's entry include `witnessed`, in a store that is or was under recovery."""
        while True:
            stored, revision = await self.read_node(witnessed.name)
            node = merge_nodes(stored, witnessed)
            if node == stored or await self.commit_node(node, revision, {}, {}):
                return

    @_mark_stale_on_damage
    async def modify_membership(self, change: MembershipChange) -> None:
        """Store the node that `change` derives from all nodes, one such change at a time."""
        while True:
            logs, revision = await self.read_cluster_requests()
            entries, _ = await self.store.list_prefix(NODES_PREFIX)
            nodes = {node.name: node for node in map(_decode_node, entries)}
            if (changed := change(nodes, logs)) is None:
                return
            node, logs = changed
            node = set_membership_version(node, nodes[node.name])
            key = NODES_PREFIX + node.name
            expected = {entry.key: entry.revision for entry in entries if entry.key == key}
            expected[MEMBERSHIP_KEY] = revision
            if await self.commit(expected, _build_node_writes(node) | _build_log_writes(logs)):
                return

    async def exclude_registration(self, name: str) -> None:
        """Unless the node is registered, fail a first commit of it that is still on its way."""
        while not (await self.read_node(name))[0]:
            logs, revision = await self.read_cluster_requests()
            expected = {MEMBERSHIP_KEY: revision, NODES_PREFIX + name: 0}
            if await self.commit(expected, _build_log_writes(logs)):
                return

    @_mark_stale_on_damage
    async def read_cluster_requests(self) -> tuple[RequestLogs, int]:
        """Return the cluster's request logs, and the revision of `MEMBERSHIP_KEY`."""
        entry = await self.store.get(MEMBERSHIP_KEY)
        if entry is None or not entry.value:  # releases before 0.4.0 stored an empty value
            return {}, get_revision(entry)
        return decode_entry(entry, ClusterRequests).request_logs, entry.revision

    async def modify_cluster_requests(
        self, change: Callable[[RequestLogs], RequestLogs]
    ) -> RequestLogs:
        """Apply the idempotent `change` to the cluster's request logs atomically."""
        while True:
            logs, revision = await self.read_cluster_requests()
            if (changed := change(logs)) == logs or await self.commit(
                {MEMBERSHIP_KEY: revision}, _build_log_writes(changed)
            ):
                return changed

    @_mark_stale_on_damage
    async def read_layout(self) -> tuple[Layout, int]:
        """Return the layout and the revision of its entry."""
        entry = await self.store.get(LAYOUT_KEY)
        if entry != self._layout[0]:
            self._layout = entry, decode_entry(entry, Layout) if entry else Layout()
        return self._layout[1], get_revision(entry)

    def get_layout(self) -> Layout:
        """Return the result of the last `read_layout`."""
        return self._layout[1]

    async def commit_layout(self, layout: Layout, revision: int) -> bool:
        """Store `group_layout` if its entry has `revision`."""
        return bool(await self.commit({LAYOUT_KEY: revision}, {LAYOUT_KEY: encode_value(layout)}))

    @_mark_stale_on_damage
    async def find_run(self, run_id: str) -> Run | None:
        entry = await self.store.get(RUNS_PREFIX + run_id)
        return _decode_run(entry) if entry else None

    @_mark_stale_on_damage
    async def find_runs(self, run_ids: Iterable[str]) -> list[Run]:
        """Return those of the runs that exist."""
        keys = [RUNS_PREFIX + run_id for run_id in run_ids]
        entries = await self._read_adjacent_keys(keys) if len(keys) >= MIN_RANGE_KEY_COUNT else {}
        other_keys = [key for key in keys if key not in entries]
        entries.update(
            zip(other_keys, await asyncio.gather(*map(self.store.get, other_keys)), strict=True)
        )
        return [_decode_run(entry) for key in keys if (entry := entries[key])]

    async def _read_adjacent_keys(self, keys: list[str]) -> dict[str, Entry | None]:
        """Read `keys` as ranges, which cost etcd far less, until those hold many other keys."""
        entries: dict[str, Entry | None] = {}
        size = PAGE_SIZE // 8  # the first range is small, because it can span many other runs
        if any(map(operator.ge, keys, keys[1:])):
            return entries
        while page := keys[len(entries) : len(entries) + size]:
            listed = await self.store.list_range(page[0], page[-1], limit := 4 * len(page))
            if len(listed) == limit:
                break
            by_key = {entry.key: entry for entry in listed}
            entries.update((key, by_key.get(key)) for key in page)
            size = PAGE_SIZE
        return entries

    async def get_run(self, run_id: str) -> Run:
        run = await self.find_run(run_id)
        if run is None:
            raise RunNotFoundError(f"run {run_id!r} does not exist; create it first")
        return run

    async def create_run(self, run: Run) -> Run | None:
        """Store `run` unless its ID is taken. Returns the run that holds the ID, if any."""
        return await self._commit_run(run, None) or await self.find_run(run.run_id)

    async def modify_run(
        self,
        run_id: str,
        change: Callable[[Run], Run],
        verify: Callable[[Run], Coroutine[Any, Any, None]] | None = None,
        read_conditions: ConditionReader | None = None,
    ) -> Run:
        """Apply the idempotent `change` atomically, unless the run is deleted.

        `verify` first receives the stored value, and raises if no commit may build on it.
        """
        while True:
            run = await self.get_run(run_id)
            if verify:
                await verify(run)
            if run.is_deleted or (changed := change(run)) == run:
                return run
            if committed := await self._commit_run(changed, run, read_conditions):
                return committed

    async def replace_run(
        self, run: Run, previous: Run, read_conditions: ConditionReader | None = None
    ) -> Run | None:
        """Store `run` if the store still holds `previous`, which may be a tombstone."""
        return await self._commit_run(run, previous, read_conditions)

    async def merge_run(self, run: Run, previous: Run) -> Run | None:
        """Like `replace_run`, but the further streams of `run` were opened in another history."""
        return await self._commit_value(run, previous, None, {})

    async def restore_runs(self, changes: Sequence[tuple[Run, Run | None]]) -> bool:
        """Store each (run, previous value) in one transaction, and return whether it succeeded.

        During a recovery it leaves no notifications: each node then compares all runs with its
        disk.
        """
        expected: dict[str, int] = {}
        writes: dict[str, bytes | None] = {}
        for run, previous in changes:
            expected[RUNS_PREFIX + run.run_id] = previous.revision if previous else 0
            writes |= _build_writes(run)
            if self.generation.state == "current":
                writes |= self._build_notifications(run, previous)
        return await self.commit(expected, writes) is not None

    async def import_runs(
        self, runs: Sequence[Run], conditions: Mapping[str, int], writes: Mapping[str, bytes]
    ) -> list[Run] | None:
        """Store inactive runs in one transaction unless one exists. It leaves no notifications."""
        values = {RUNS_PREFIX + run.run_id: encode_value(run) for run in runs}
        revision = await self.commit(
            {**dict.fromkeys(values, 0), **conditions}, {**values, **writes}
        )
        return [_set_revision(run, revision) for run in runs] if revision else None

    async def iterate_runs(self) -> AsyncGenerator[Run, None]:
        """Yield every run by ID, including tombstones."""
        async for page in self.iterate_pages(lambda _: True):
            for run in page:
                yield run

    async def iterate_pages(
        self, is_selected: Callable[[str], bool]
    ) -> AsyncGenerator[list[Run], None]:
        """Yield the runs whose IDs are selected, in that order."""
        async for keys in self.store.iterate_keys(RUNS_PREFIX):
            run_ids = list(filter(is_selected, (key.removeprefix(RUNS_PREFIX) for key in keys)))
            for start in range(0, len(run_ids), SCAN_PAGE_SIZE):
                yield await self.find_runs(run_ids[start : start + SCAN_PAGE_SIZE])

    @_mark_stale_on_damage
    async def list_active_runs(self) -> tuple[list[Run], int]:
        """Return all active runs, and the store revision at which that list is complete."""
        entries, revision = await self._list_active_entries()
        # A copy without a checksum is ignored, since witnesses compare only the entry under runs/.
        entries = [e._replace(value=b"") if e.value.startswith(b"\x01") else e for e in entries]
        large_ids = [entry.key.removeprefix(ACTIVE_PREFIX) for entry in entries if not entry.value]
        large_runs = await self.find_runs(large_ids) if large_ids else []
        revisions = {ACTIVE_PREFIX + run.run_id: run.revision for run in large_runs}
        for entry in entries:
            if not entry.value and revisions.get(entry.key, 0) < entry.revision:
                await self.verify_active_entry(entry.key.removeprefix(ACTIVE_PREFIX))
                raise UnavailableError("the metadata store has returned to an earlier revision")
        return [_decode_run(entry) for entry in entries if entry.value] + large_runs, revision

    @_mark_stale_on_damage
    async def verify_active_entry(self, run_id: str) -> None:
        """Raise `DamagedEntryError` unless one commit has written both of the run's keys.

        No checksum covers an entry's revision, or the presence of its key.
        """
        keys = RUNS_PREFIX + run_id, ACTIVE_PREFIX + run_id
        entry, active_entry = await asyncio.gather(*map(self.store.get, keys))
        expected_revision = entry.revision if entry and _decode_run(entry).is_active else 0
        revision = get_revision(active_entry)
        if revision == expected_revision:
            return
        # Unlike the two reads, a transaction sees both keys in one state of the store.
        is_current = await self.store.commit({keys[0]: get_revision(entry), keys[1]: revision}, {})
        if is_current and (damaged_entry := active_entry or entry):
            problem = f"{keys[1]!r} has revision {revision}, expected {expected_revision}"
            raise DamagedEntryError(damaged_entry, problem)

    async def list_runs_with_losses(self) -> list[Run]:
        """Return the runs that have been archived in this store after an accepted loss."""
        runs: list[Run] = []
        async for keys in self.store.iterate_keys(LOSSES_PREFIX):
            for start in range(0, len(keys), PAGE_SIZE):
                page = keys[start : start + PAGE_SIZE]
                runs += await self.find_runs(key.removeprefix(LOSSES_PREFIX) for key in page)
        return runs

    async def count_active_runs(self) -> int:
        return await self.store.count_prefix(ACTIVE_PREFIX)

    @_mark_stale_on_damage
    async def list_notifications(
        self, node_name: str, after: str
    ) -> tuple[list[Notification], int]:
        """Return one page of notifications after the run ID `after`, and the store revision."""
        prefix = _format_notification_key(node_name, "")
        entries, revision = await self.store.list_prefix(
            prefix, after=prefix + after, limit=NOTIFICATION_PAGE_SIZE
        )
        return [_decode_notification(entry) for entry in entries], revision

    async def clear_notifications(
        self, node_name: str, notifications: Iterable[Notification], cursor_revision: int
    ) -> None:
        """Delete those that were not written again, if the node's cursor has `cursor_revision`."""
        guards = {**self._guards, CURSORS_PREFIX + node_name: cursor_revision}
        revisions = {
            _format_notification_key(node_name, n.run_id): n.revision for n in notifications
        }
        await asyncio.gather(
            *(self.store.commit({**guards, key: revisions[key]}, {key: None}) for key in revisions)
        )

    async def read_notification_cursor(
        self, node_name: str
    ) -> tuple[NotificationCursor | None, int]:
        return await self.read_value(CURSORS_PREFIX + node_name, NotificationCursor)

    async def commit_notification_cursor(
        self, node_name: str, cursor: NotificationCursor | None, revision: int
    ) -> int | None:
        """Store or delete the cursor if its entry has `revision`. Returns the new revision."""
        key = CURSORS_PREFIX + node_name
        return await self.commit({key: revision}, {key: encode_value(cursor) if cursor else None})

    async def invalidate_notification_cursor(self, node_name: str) -> None:
        """Make the node compare all runs with its disk, also if it is running."""
        # The node finds its cursor missing when it clears the notification.
        key = _format_notification_key(node_name, UNUSED_RUN_ID)
        await self.commit({}, {CURSORS_PREFIX + node_name: None, key: b"0"})

    async def commit_empty_notification(self, node_name: str) -> None:
        """Leave a notification that names no run, which the node's replica merely clears."""
        await self.commit({}, {_format_notification_key(node_name, UNUSED_RUN_ID): b"0"})

    async def has_empty_notification(self, node_name: str) -> bool:
        return bool(await self.store.get(_format_notification_key(node_name, UNUSED_RUN_ID)))

    async def _list_active_entries(self) -> tuple[list[Entry], int]:
        """Return the entries, and the lowest revision at which a page was read."""
        entries: list[Entry] = []
        revisions, after, limit = [], "", FIRST_ACTIVE_PAGE_SIZE
        while True:
            page, revision = await self.store.list_prefix(ACTIVE_PREFIX, after=after, limit=limit)
            entries += page
            revisions.append(revision)
            if len(page) < limit:
                return entries, min(revisions)
            entry_size = max(len(entry.key) + len(entry.value) for entry in page)
            after, limit = page[-1].key, min(ACTIVE_PAGE_BYTES // entry_size, PAGE_SIZE)

    async def _commit_run(
        self, run: Run, previous: Run | None, read_conditions: ConditionReader | None = None
    ) -> Run | None:
        """Store `run`. Its new streams get the epochs that their nodes have at the commit.

        Raises:
            UnavailableError: one of those nodes has been removed or replaced.
        """
        new_streams = run.streams[len(previous.streams) if previous else 0 :]
        names = sorted({name for stream in new_streams for name in stream.replicas})
        entries = {name: self._node_entries.get(name, (None, 0)) for name in names}
        while True:
            nodes = {name: node for name, (node, _) in entries.items() if node}
            removed_names = [
                n.name for n in nodes.values() if n.membership == "removed" or n.is_replaced
            ]
            if not removed_names:
                revisions = {NODES_PREFIX + name: entries[name][1] for name in names}
                value = _update_epochs(run, new_streams, nodes)
                if stored := await self._commit_value(value, previous, read_conditions, revisions):
                    return stored
            current = {name: await self.read_node(name) for name in names}
            if current == entries and removed_names:
                raise UnavailableError(f"node {removed_names[0]!r} has just left the cluster")
            if current == entries:
                return None
            entries = current

    async def _commit_value(
        self,
        run: Run,
        previous: Run | None,
        read_conditions: ConditionReader | None,
        conditions: Mapping[str, int],
    ) -> Run | None:
        run = replace(run, has_checksum=True)
        if previous is None:
            run = replace(run, version=1)
        else:
            revisions = (previous.revision, *previous.earlier_revisions)[:EARLIER_REVISION_COUNT]
            run = replace(run, version=previous.version + 1, earlier_revisions=revisions)
        expected = {RUNS_PREFIX + run.run_id: previous.revision if previous else 0, **conditions}
        if read_conditions:
            expected.update(await read_conditions())
        writes = _build_writes(run) | self._build_notifications(run, previous)
        if not run.is_active and any(any(s.accepted_losses.values()) for s in run.streams):
            writes[LOSSES_PREFIX + run.run_id] = None if run.is_deleted else b""
        revision = await self.commit(expected, writes)
        return _set_revision(run, revision) if revision else None

    def _build_notifications(self, run: Run, previous: Run | None) -> dict[str, bytes]:
        """Return the writes that tell the run's nodes, and the next backup, of a change.

        A home that an outdated layout leaves unnotified is like one that missed a write.
        """
        streams = run.streams + (previous.streams if previous else ())
        names = self._layout[1].list_holders(run.run_id).union(*(s.replicas for s in streams))
        return {
            _format_notification_key(name, run.run_id): b"%d" % run.version
            for name in sorted(names)
        } | {CHANGES_PREFIX + run.run_id: b""}


def get_revision(entry: Entry | None) -> int:
    return entry.revision if entry else 0


def format_generation_key(generation: Generation) -> str:
    return f"{GENERATION_KEY}/{generation.generation_id.hex()}"


def decode_generation(entry: Entry | None) -> Generation:
    try:
        return decode_entry(entry, Generation) if entry else Generation()
    except DamagedEntryError as error:
        return Generation(state="stale", reason=str(error))


def verify_entry(entry: Entry) -> Run | None:
    """Raise `DamagedEntryError` if a `Registry` would. Returns the run of a key under runs/."""
    key = entry.key
    if key.startswith(RUNS_PREFIX):
        return _decode_run(entry)
    if key.startswith(NODES_PREFIX):
        _decode_node(entry)
    elif key.startswith(NOTIFICATIONS_PREFIX):
        _decode_notification(entry)
    elif key.startswith(CURSORS_PREFIX):
        decode_entry(entry, NotificationCursor)
    elif key == LAYOUT_KEY:
        decode_entry(entry, Layout)
    elif key.startswith(ACTIVE_PREFIX) and entry.value:
        _decode_run(entry)
    elif key == MEMBERSHIP_KEY and entry.value:
        decode_entry(entry, ClusterRequests)
    return None


def set_membership_version(node: Node, previous: Node | None) -> Node:
    """Return `node` with the `membership_version` that follows `previous`."""
    if previous is None:
        return node
    has_changed = (node.membership, node.is_replaced) != (previous.membership, previous.is_replaced)
    return replace(node, membership_version=previous.membership_version + has_changed)


def _update_epochs(run: Run, streams: Iterable[Stream], nodes: Mapping[str, Node]) -> Run:
    for stream in streams:
        epochs = {n: max(e, nodes[n].epoch) if n in nodes else e for n, e in stream.epochs.items()}
        run = run.replace_stream(stream.stream_id, epochs=epochs)
    return run


def _build_node_writes(node: Node) -> dict[str, bytes]:
    return dict.fromkeys((NODES_PREFIX + node.name, LAST_NODE_KEY), encode_value(node))


def _build_log_writes(logs: RequestLogs) -> dict[str, bytes]:
    return {MEMBERSHIP_KEY: encode_value(ClusterRequests(logs))}


def _build_writes(run: Run) -> dict[str, bytes | None]:
    value = encode_value(_set_revision(run, 0))
    copy = value if len(value) <= MAX_ACTIVE_COPY_BYTES else b""
    active_value = copy if run.is_active else None
    return {RUNS_PREFIX + run.run_id: value, ACTIVE_PREFIX + run.run_id: active_value}


def _format_notification_key(node_name: str, run_id: str) -> str:
    return f"{NOTIFICATIONS_PREFIX}{node_name}/{run_id}"


def _decode_run(entry: Entry) -> Run:
    is_small = len(entry.value) <= MAX_CACHED_RUN_BYTES
    return _decode_cached_run(entry) if is_small else _decode_uncached_run(entry)


def _decode_uncached_run(entry: Entry) -> Run:
    run = decode_entry(entry, Run)
    require_key_suffix(entry, run.run_id)
    if run.is_deleted and run.result:  # one bit of a value without a checksum would delete a run
        raise DamagedEntryError(entry, "a tombstone has a result")
    return _set_revision(run, entry.revision)


_decode_cached_run = functools.lru_cache(CACHED_RUN_COUNT)(_decode_uncached_run)


def _decode_node(entry: Entry) -> Node:
    node = decode_entry(entry, Node)
    require_key_suffix(entry, node.name)
    return node


def _decode_notification(entry: Entry) -> Notification:
    if not entry.value.isdigit():
        raise DamagedEntryError(entry, f"expected a version number, got {entry.value[:20]!r}")
    return Notification(entry.key.rpartition("/")[2], int(entry.value), entry.revision)


def _set_revision(run: Run, revision: int) -> Run:
    return replace(run, streams=tuple(replace(stream, revision=revision) for stream in run.streams))
