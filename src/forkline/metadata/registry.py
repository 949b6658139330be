"""Domain operations on the metadata store. Every transition is a compare-and-swap.

Keys, under one prefix:

    cluster_id
    placement             empty; its revision changes whenever a run is created
    membership            empty; its revision changes whenever a node is drained or removed
    nodes/NAME
    checkpoints/NAME      and disks/NAME: see `forkline.replication.checkpoints`
    runs/RUN_ID           every run, including the tombstones of deleted ones
    active/RUN_ID         a copy of each run that still lives in the logs
    notices/NAME/RUN_ID   the run became inactive, and node NAME has yet to act on it
"""

from collections.abc import AsyncGenerator, Callable, Mapping

from msgspec.structs import replace

from forkline.errors import RunNotFoundError
from forkline.metadata.model import Node, Run, decode_value, encode_value
from forkline.metadata.store import Entry, KeyValueStore

CLUSTER_ID_KEY = "forkline/cluster_id"
PLACEMENT_KEY = "forkline/placement"
MEMBERSHIP_KEY = "forkline/membership"
NODES_PREFIX = "forkline/nodes/"
RUNS_PREFIX = "forkline/runs/"
ACTIVE_PREFIX = "forkline/active/"
NOTICES_PREFIX = "forkline/notices/"
PAGE_SIZE = 200


class Registry:
    """Every method raises `UnavailableError` if the store does; repeating the call is safe."""

    def __init__(self, store: KeyValueStore) -> None:
        self.store = store
        self._active_runs: dict[Entry, Run] = {}

    async def get_cluster_id(self, proposed_id: bytes) -> bytes:
        """Return the cluster's ID. The first caller's `proposed_id` becomes that ID."""
        while (entry := await self.store.get(CLUSTER_ID_KEY)) is None:
            await self.store.commit({CLUSTER_ID_KEY: 0}, {CLUSTER_ID_KEY: proposed_id})
        return entry.value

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
        return bool(await self.store.commit(expected, {key: encode_value(node), **writes}))

    async def modify_node(self, name: str, change: Callable[[Node | None], Node]) -> Node:
        """Apply `change` atomically. It may be called, and take effect, more than once."""
        while True:
            previous, revision = await self.read_node(name)
            node = change(previous)
            if await self.commit_node(node, revision, {}, {}):
                return node

    async def modify_membership(self, change: Callable[[dict[str, Node]], Node]) -> None:
        """Store the node that `change` derives from all nodes, one such change at a time."""
        while True:
            guard = await self.store.get(MEMBERSHIP_KEY)
            entries, _ = await self.store.list_prefix(NODES_PREFIX)
            nodes = [decode_value(entry.value, Node) for entry in entries]
            node = change({node.name: node for node in nodes})
            key = NODES_PREFIX + node.name
            expected = {entry.key: entry.revision for entry in entries if entry.key == key}
            expected[MEMBERSHIP_KEY] = guard.revision if guard else 0
            if await self.store.commit(expected, {key: encode_value(node), MEMBERSHIP_KEY: b""}):
                return

    async def find_run(self, run_id: str) -> Run | None:
        entry = await self.store.get(RUNS_PREFIX + run_id)
        return _decode_run(entry) if entry else None

    async def get_run(self, run_id: str) -> Run:
        run = await self.find_run(run_id)
        if run is None:
            raise RunNotFoundError(f"run {run_id!r} does not exist; create it first")
        return run

    async def get_placement_revision(self) -> int:
        entry = await self.store.get(PLACEMENT_KEY)
        return entry.revision if entry else 0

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

    async def iterate_runs(self, after: str = "") -> AsyncGenerator[Run, None]:
        """Yield every run whose ID sorts after `after`, including tombstones."""
        key = RUNS_PREFIX + after
        while True:
            entries, _ = await self.store.list_prefix(RUNS_PREFIX, after=key, limit=PAGE_SIZE)
            for entry in entries:
                yield _decode_run(entry)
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
        await self.store.commit({key: revision}, {key: None})

    async def _commit_run(
        self, run: Run, previous: Run | None, conditions: dict[str, int]
    ) -> Run | None:
        key = RUNS_PREFIX + run.run_id
        value = encode_value(_set_revision(run, 0))
        writes = {key: value, ACTIVE_PREFIX + run.run_id: value if run.is_active else None}
        if previous is None:
            writes[PLACEMENT_KEY] = b""
        elif not run.is_active:
            for stream in run.streams + previous.streams:
                writes |= {_format_notice_key(name, run.run_id): b"1" for name in stream.replicas}
        expected = {key: previous.streams[0].revision if previous else 0, **conditions}
        revision = await self.store.commit(expected, writes)
        return _set_revision(run, revision) if revision else None


def _format_notice_key(node_name: str, run_id: str) -> str:
    return f"{NOTICES_PREFIX}{node_name}/{run_id}"


def _decode_run(entry: Entry) -> Run:
    return _set_revision(decode_value(entry.value, Run), entry.revision)


def _set_revision(run: Run, revision: int) -> Run:
    return replace(run, streams=tuple(replace(stream, revision=revision) for stream in run.streams))
