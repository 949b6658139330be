"""Domain operations on the metadata store. Every transition is a compare-and-swap.

Keys, under one prefix:

    cluster_id
    generation            absent until a node finds the store stale, or recovers it
    generation/ID         empty; written with cluster_id when that generation begins
    placement             empty; its revision changes whenever a run is created
    layout                the groups of nodes; absent until the cluster has enough nodes for one
    membership            empty; its revision changes whenever a node is drained or removed
    nodes/NAME
    checkpoints/NAME      and disks/NAME: see `forkline.replication.checkpoints`
    runs/RUN_ID           every run, including the tombstones of deleted ones
    active/RUN_ID         a copy of each run that still lives in the logs
    notices/NAME/RUN_ID   the run became inactive, and node NAME has yet to act on it
"""

from collections.abc import AsyncGenerator, Callable, Mapping, Sequence

from msgspec.structs import replace

from forkline.errors import RunNotFoundError, UnavailableError
from forkline.metadata.history import merge_nodes
from forkline.metadata.layout import Layout
from forkline.metadata.model import Generation, Node, Run, decode_value, encode_value
from forkline.metadata.store import Entry, KeyValueStore

CLUSTER_ID_KEY = "forkline/cluster_id"
GENERATION_KEY = "forkline/generation"
PLACEMENT_KEY = "forkline/placement"
LAYOUT_KEY = "forkline/layout"
MEMBERSHIP_KEY = "forkline/membership"
NODES_PREFIX = "forkline/nodes/"
RUNS_PREFIX = "forkline/runs/"
ACTIVE_PREFIX = "forkline/active/"
NOTICES_PREFIX = "forkline/notices/"
EARLIER_REVISION_COUNT = 6  # more than the commits from a creation to the archive
PAGE_SIZE = 200


class Registry:
    """Every method raises `UnavailableError` if the store does; repeating the call is safe."""

    def __init__(self, store: KeyValueStore) -> None:
        self.store = store
        self.generation = Generation()
        self._guards: dict[str, int] = {}  # revisions that every commit compares
        self._active_runs: dict[Entry, Run] = {}

    def adopt_generation(self, cluster: Entry | None, generation: Entry | None) -> None:
        """Commit only while the store holds these entries of `CLUSTER_ID_KEY` and `GENERATION_KEY`.

        A process that has used one generation must restart to use another.
        """
        self.generation = decode_generation(generation)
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

    async def load_generation(self, proposed_cluster_id: bytes | None) -> bytes | None:
        """Adopt the store's generation, and return its cluster's ID, if it has one.

        The first `proposed_cluster_id` that reaches an empty store becomes that ID.
        """
        while (cluster := await self.store.get(CLUSTER_ID_KEY)) is None and proposed_cluster_id:
            await self.store.commit({CLUSTER_ID_KEY: 0}, {CLUSTER_ID_KEY: proposed_cluster_id})
        self.adopt_generation(cluster, await self.store.get(GENERATION_KEY))
        return cluster.value if cluster else None

    async def list_nodes(self) -> list[Node]:
        """Return all nodes by name, including removed ones."""
        snapshot = await self.store.list_prefix(NODES_PREFIX)
        return [decode_value(entry.value, Node) for entry in snapshot.entries]

    async def read_node(self, name: str) -> tuple[Node | None, int]:
        """Return the node and the revision of its entry."""
        entry = await self.store.get(NODES_PREFIX + name)
        return (decode_value(entry.value, Node), entry.revision) if entry else (None, 0)

    async def commit_node(
        self, node: Node, revision: int, conditions: Mapping[str, int], writes: Mapping[str, bytes]
    ) -> bool:
        """Store `node` and `writes`, if its entry has `revision` and `conditions` hold."""
        key = NODES_PREFIX + node.name
        expected = {key: revision, **conditions}
        return bool(await self.commit(expected, {key: encode_value(node), **writes}))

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

    async def modify_membership(self, change: Callable[[dict[str, Node]], Node]) -> None:
        """Store the node that `change` derives from all nodes, one such change at a time."""
        while True:
            guard = await self.store.get(MEMBERSHIP_KEY)
            entries, _ = await self.store.list_prefix(NODES_PREFIX)
            nodes = {node.name: node for node in (decode_value(e.value, Node) for e in entries)}
            node = change(nodes)
            node = set_membership_version(node, nodes[node.name])
            key = NODES_PREFIX + node.name
            expected = {entry.key: entry.revision for entry in entries if entry.key == key}
            expected[MEMBERSHIP_KEY] = get_revision(guard)
            if await self.commit(expected, {key: encode_value(node), MEMBERSHIP_KEY: b""}):
                return

    async def read_layout(self) -> tuple[Layout, int]:
        """Return the layout and the revision of its entry."""
        entry = await self.store.get(LAYOUT_KEY)
        return (decode_value(entry.value, Layout), entry.revision) if entry else (Layout(), 0)

    async def commit_layout(self, layout: Layout, revision: int) -> bool:
        """Store `layout` if its entry has `revision`."""
        return bool(await self.commit({LAYOUT_KEY: revision}, {LAYOUT_KEY: encode_value(layout)}))

    async def find_run(self, run_id: str) -> Run | None:
        entry = await self.store.get(RUNS_PREFIX + run_id)
        return _decode_run(entry) if entry else None

    async def get_run(self, run_id: str) -> Run:
        run = await self.find_run(run_id)
        if run is None:
            raise RunNotFoundError(f"run {run_id!r} does not exist; create it first")
        return run

    async def get_placement_revision(self) -> int:
        return get_revision(await self.store.get(PLACEMENT_KEY))

    async def create_run(self, run: Run, placement_revision: int | None = None) -> Run | None:
        """Store `run` unless its ID is taken, or another was created after `placement_revision`.

        Returns the run that holds the ID, if any.
        """
        conditions = {} if placement_revision is None else {PLACEMENT_KEY: placement_revision}
        return await self._commit_run(run, None, conditions) or await self.find_run(run.run_id)

    async def modify_run(self, run_id: str, change: Callable[[Run], Run]) -> Run:
        """Apply the idempotent `change` atomically, unless the run is deleted."""
        while True:
            run = await self.get_run(run_id)
            if run.is_deleted or (changed := change(run)) == run:
                return run
            if committed := await self._commit_run(changed, run, {}):
                return committed

    async def replace_run(self, run: Run, previous: Run) -> Run | None:
        """Store `run` if the store still holds `previous`, which may be a tombstone."""
        return await self._commit_run(run, previous, {})

    async def restore_runs(self, changes: Sequence[tuple[Run, Run | None]]) -> bool:
        """Store each (run, previous value) in one transaction, and return whether it succeeded.

        It leaves no notices: after a recovery, each node compares all runs with its disk.
        """
        expected: dict[str, int] = {}
        writes: dict[str, bytes | None] = {}
        for run, previous in changes:
            expected[RUNS_PREFIX + run.run_id] = previous.revision if previous else 0
            writes |= _build_writes(run)
        return await self.commit(expected, writes) is not None

    async def iterate_runs(self, after: str = "") -> AsyncGenerator[Run, None]:
        """Yield every run whose ID sorts after `after`, including tombstones."""
        async for page in self.iterate_pages(after):
            for run in page:
                yield run

    async def iterate_pages(self, after: str = "") -> AsyncGenerator[list[Run], None]:
        """Like `iterate_runs`, with one list for each read of the store."""
        key = RUNS_PREFIX + after
        while True:
            entries, _ = await self.store.list_prefix(RUNS_PREFIX, after=key, limit=PAGE_SIZE)
            yield [_decode_run(entry) for entry in entries]
            if len(entries) < PAGE_SIZE:
                return
            key = entries[-1].key

    async def list_active_runs(self) -> tuple[list[Run], int]:
        """Return all active runs, and the store revision at which that list is complete."""
        entries, revision = await self.store.list_prefix(ACTIVE_PREFIX)
        decoded = self._active_runs
        self._active_runs = {entry: decoded.get(entry) or _decode_run(entry) for entry in entries}
        return list(self._active_runs.values()), revision

    async def list_notices(self, node_name: str, after: str) -> dict[str, int]:
        """Return the revision of each notice by run ID, for one page after the run ID `after`."""
        prefix = f"{NOTICES_PREFIX}{node_name}/"
        entries, _ = await self.store.list_prefix(prefix, after=prefix + after, limit=PAGE_SIZE)
        return {entry.key.removeprefix(prefix): entry.revision for entry in entries}

    async def clear_notice(self, node_name: str, run_id: str, revision: int) -> None:
        """Delete a notice unless it was written again after `revision`."""
        key = _format_notice_key(node_name, run_id)
        await self.commit({key: revision}, {key: None})

    async def _commit_run(
        self, run: Run, previous: Run | None, conditions: dict[str, int]
    ) -> Run | None:
        if previous is None:
            run = replace(run, version=1)
        else:
            revisions = (previous.revision, *previous.earlier_revisions)[:EARLIER_REVISION_COUNT]
            run = replace(run, version=previous.version + 1, earlier_revisions=revisions)
        writes = _build_writes(run)
        if previous is None:
            writes[PLACEMENT_KEY] = b""
        elif not run.is_active:
            for stream in run.streams + previous.streams:
                writes |= {_format_notice_key(name, run.run_id): b"1" for name in stream.replicas}
        expected = {RUNS_PREFIX + run.run_id: previous.revision if previous else 0, **conditions}
        revision = await self.commit(expected, writes)
        return _set_revision(run, revision) if revision else None


def get_revision(entry: Entry | None) -> int:
    return entry.revision if entry else 0


def format_generation_key(generation: Generation) -> str:
    return f"{GENERATION_KEY}/{generation.generation_id.hex()}"


def decode_generation(entry: Entry | None) -> Generation:
    return decode_value(entry.value, Generation) if entry else Generation()


def set_membership_version(node: Node, previous: Node | None) -> Node:
    """Return `node` with the `membership_version` that follows `previous`."""
    if previous is None:
        return node
    has_changed = node.membership != previous.membership
    return replace(node, membership_version=previous.membership_version + has_changed)


def _build_writes(run: Run) -> dict[str, bytes | None]:
    value = encode_value(_set_revision(run, 0))
    active_value = value if run.is_active else None
    return {RUNS_PREFIX + run.run_id: value, ACTIVE_PREFIX + run.run_id: active_value}


def _format_notice_key(node_name: str, run_id: str) -> str:
    return f"{NOTICES_PREFIX}{node_name}/{run_id}"


def _decode_run(entry: Entry) -> Run:
    return _set_revision(decode_value(entry.value, Run), entry.revision)


def _set_revision(run: Run, revision: int) -> Run:
    return replace(run, streams=tuple(replace(stream, revision=revision) for stream in run.streams))
