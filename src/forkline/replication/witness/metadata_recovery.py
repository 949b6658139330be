"""A replica's comparison of the store with its disk at start, and the rebuilding of a stale store.

1. A node with `recover_metadata` finds the store stale or damaged. It removes the damaged entries,
   and begins a generation in the state recovering. Every node that sees this restarts into it, so
   no older process can acknowledge. The node adds its name to a store that lacks it, so that nodes
   on empty disks wait for it.
2. Each node merges its copies of the nodes' entries into the store, and serves its copies of runs.
3. The responding node with the first name merges the copies of each run, once every node responds
   and every majority of every home group has a complete disk. It then makes the generation current.
4. Each node, also one that returns later, replaces those of its copies that the store contradicts.
   If step 3 went on without the node, such a copy may be confirmed. The node then adds it to the
   store, or refuses to start if the run has taken another course since. An intact disk also
   removes the marks that step 3 has left on the runs for it.

Every step can be repeated, and is a compare-and-swap on the generation.
"""

import asyncio
import functools
import heapq
import logging
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, suppress
from typing import TypeAlias

from msgspec.structs import replace

from forkline.errors import ConfigurationError, RunNotFoundError, StorageFullError, UnavailableError
from forkline.metadata.cluster_flags import AWAITS_INIT_KEY
from forkline.metadata.damage import DamagedEntryError, correct_damaged_copies, decode_entry
from forkline.metadata.group_layout import Layout
from forkline.metadata.history import choose_run, includes_run, list_facts
from forkline.metadata.model import (
    Generation,
    MissingDisks,
    Node,
    NodeRestartError,
    Run,
    encode_value,
    get_replication_factor,
)
from forkline.metadata.registry import (
    CLUSTER_ID_KEY,
    GENERATION_KEY,
    LAST_NODE_KEY,
    LAYOUT_KEY,
    NODES_PREFIX,
    RUNS_PREFIX,
    Registry,
    decode_generation,
    format_generation_key,
    get_revision,
)
from forkline.metadata.store import Entry
from forkline.replication.blockers import MARK_CURRENT_HINT, advise_start
from forkline.replication.checkpoints import read_history
from forkline.replication.disks.disk_history import EpochSpan
from forkline.replication.disks.hosts import ProcessIdentity
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.witness.copied_directory import is_copied_directory
from forkline.replication.witness.forced_recovery import (
    advance_legacy_label_version,
    force_generation,
    merge_returning_copy,
)
from forkline.replication.witness.missing_disks import (
    JoiningDisk,
    mark_missing_disks,
    mark_other_disks,
    note_started_disks,
    unmark_disk,
)
from forkline.replication.witness.store_scan import rewrite_entries, verify_entries
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.unverified_disks import list_uncertain_nodes
from forkline.replication.witness.witness_messages import CopyPage, ListCopies, StaleMetadataError
from forkline.replication.witness.witness_store import Completeness, WitnessHeader, WitnessStore
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, Handlers, call_replicas
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.batch_store import BatchStore
from forkline.storage.identity import IDENTITY_PATH
from forkline.storage.sorted_table import SortedTable
from forkline.utils.concurrency import retry_until_available

Serve: TypeAlias = Callable[[Handlers], AbstractAsyncContextManager[object]]

POLL_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 1.0
# A recovery waits this long for all nodes before it names the others, or declares them lost.
JOIN_SECONDS = 5.0
PAGE_SIZE = 500
# etcd allows 128 operations and 1.5 MiB in a transaction, and a run takes up to two keys.
MAX_TRANSACTION_RUNS = 60
MAX_TRANSACTION_NODES = 120
MAX_TRANSACTION_BYTES = 2**19
MAX_NAMED_CONFLICTS = 5
STORE_SOURCE = ""  # no node has this name
WAIT_REASON_PATH = "recovery.txt"  # what the recovery waits for; the ingress processes report it

logger = logging.getLogger(__name__)


class MissingWitnessError(UnavailableError):
    """The responding nodes' disks do not determine the metadata."""


async def open_witness(
    context: NodeContext,
    node: Node,
    table: SortedTable,
    batches: BatchStore,
    archives: ArchiveStore,
    local_checkpoint: LocalCheckpoint,
    serve: Serve,
    process: ProcessIdentity,
) -> Witness:
    """Return the node's witness, once the store includes everything on its disk.

    Raises:
        ConfigurationError: the store is stale, and `recover_metadata` is off or cannot help.
        NodeRestartError: a recovery has begun or ended.
    """
    await archives.disk.run(functools.partial(archives.disk.remove, WAIT_REASON_PATH))
    header = WitnessHeader(cluster_id=context.cluster_id, generation=Generation())
    copies = WitnessStore(archives.disk, table, header)
    await copies.load()
    if copies.header.cluster_id != context.cluster_id:
        raise ConfigurationError(
            f"{archives.disk.get_absolute_path(IDENTITY_PATH)} has cluster_id "
            f"{context.cluster_id.hex()}, and the node's copy of the metadata has "
            f"{copies.header.cluster_id.hex()}; correct the file, or start on an empty directory"
        )
    if copies.header.write_count < (write_count := local_checkpoint.witness_write_count or 0):
        logger.warning(
            "the node's copy of the metadata is old: it has %d of %d writes",
            copies.header.write_count,
            write_count,
        )
        copies.header = replace(
            copies.header, completeness="partial", voted_epoch=0, write_count=write_count
        )
    copies.write_listeners.append(local_checkpoint.record_witness_write)
    if local_checkpoint.is_declared_current and copies.header.was_complete_at_last_vote:
        copies.header = replace(copies.header, completeness="complete")
    witness = Witness(context, copies, archives)
    disk = archives.disk
    is_copy = await disk.run(functools.partial(is_copied_directory, disk, process))
    is_copy |= local_checkpoint.has_unmarked_restore
    recovery = _Recovery(
        context, node, witness, batches, archives, local_checkpoint, serve, is_copy=is_copy
    )
    await retry_until_available(recovery.admit_store)
    return witness


class _Recovery:
    """One start's decision whether the store is usable, and this node's part in rebuilding it.

    The replica serves no run before `admit_store` has returned.
    """

    def __init__(
        self,
        context: NodeContext,
        node: Node,
        witness: Witness,
        batches: BatchStore,
        archives: ArchiveStore,
        local_checkpoint: LocalCheckpoint,
        serve: Serve,
        *,
        is_copy: bool,
    ) -> None:
        # A store that needs a recovery cannot show whether the original has run a later epoch.
        self._may_be_old_copy = is_copy and not local_checkpoint.is_continuous
        self._local_checkpoint = local_checkpoint
        self._context = context
        self._registry = context.registry
        self._node = node
        self._witness = witness
        self._copies = witness.copies
        self._batches = batches
        self._archives = archives
        self._serve = serve
        self._layouts: list[Layout] = []  # of the rebuild: each history's newest, highest first
        self._last_forced = Generation()  # of the store's and the rebuild's disks' generations
        self._voted_revisions: dict[str, int] = {}  # of the rebuild's disks that may be old
        self._continuous_names: set[str] = set()  # the nodes of the rebuild's other disks
        self._is_forced = False  # whether the rebuild has needed `allow_missing_nodes`

    async def admit_store(self) -> None:
        self._witness.raise_fatal_error()
        registry, header = self._registry, self._copies.header
        cluster = await registry.store.get(CLUSTER_ID_KEY)
        if await registry.has_generation_changed():
            raise NodeRestartError("the metadata store changed during the start")
        is_same_cluster = cluster is not None and cluster.value == header.cluster_id
        if is_same_cluster and registry.generation.number > header.generation.number:
            await self._copies.verify_structure()  # a missing copy now means that no run exists
            if registry.generation.state == "recovering":
                await self._join_recovery()
                raise NodeRestartError("the recovery of the metadata store has ended")
            if registry.generation.state == "current":
                try:
                    await self._adopt_generation()
                except StorageFullError as error:
                    logger.warning("the start waits for disk space: %s", error)
                    raise UnavailableError(str(error)) from None
                raise NodeRestartError("the metadata store has been recovered")
        try:
            if is_same_cluster:
                await self._detect_old_disk()
            # Without nodes, the disk is new or has just been compared with a recovered store.
            needs_scan = self._context.settings.recover_metadata and bool(self._copies.nodes)
            await self._witness.require_healthy()
            if needs_scan:
                await self._scan_store()
        except (StaleMetadataError, DamagedEntryError) as error:
            if not self._context.settings.recover_metadata:
                raise ConfigurationError(str(error)) from None
            await self._begin_generation(cluster)
            raise NodeRestartError("a recovery of the metadata store has begun") from None
        await self._update_header(epoch_before_start=self._witness.get_stored_epoch())

    async def _scan_store(self) -> None:
        """Find the damage that an ordinary start leaves to a later read."""
        await verify_entries(self._registry)
        after = ""
        while copies := await self._copies.list_runs(after, PAGE_SIZE):
            await asyncio.gather(*map(self._witness.require_stored, copies))
            after = copies[-1].run_id

    async def _detect_old_disk(self) -> None:
        await self._context.directory.refresh()
        await self._update_header(completeness=self._get_completeness())

    async def _update_header(self, **changes: object) -> None:
        header = replace(self._copies.header, **changes)
        if header != self._copies.header:
            with suppress(StorageFullError):
                await self._copies.write(header)

    def _get_completeness(self) -> Completeness:
        node = self._context.directory.nodes.get(self._node.name, self._node)
        header, epoch = self._copies.header, self._witness.get_stored_epoch()
        if self._local_checkpoint.is_old_disk(node.epoch):
            return "partial"
        if self._local_checkpoint.witness_write_count is not None or not header.is_complete:
            return header.completeness
        has_missed_epoch = 0 < epoch < node.epoch and epoch != header.epoch_before_start
        return "outdated" if has_missed_epoch else header.completeness

    async def _begin_generation(self, cluster: Entry | None) -> None:
        store, header = self._registry.store, self._copies.header
        entry = await store.get(GENERATION_KEY)
        if await store.get(CLUSTER_ID_KEY) != cluster:
            return  # another node is erasing a new cluster, which may be this disk's
        found = decode_generation(entry)
        if cluster and cluster.value != header.cluster_id and not await self._has_own_layout():
            cluster = await self._erase_new_cluster(cluster, entry)
        elif found.number > header.generation.number and found.state != "stale":
            return  # another node was first
        elif cluster and cluster.value == header.cluster_id and found.state != "stale":
            return  # the damage did not repeat, or the newer store is back
        if entry and found.state == "stale":
            stale_registry = Registry(store)
            stale_registry.adopt_generation(cluster, entry)
            await rewrite_entries(stale_registry, entry.revision)
        generation = replace(
            _select_last_forced(found, header.generation),
            number=max(found.number, header.generation.number) + 1,
            generation_id=self._context.rng.randbytes(8),
            state="recovering",
            reason="",
        )
        conditions = {CLUSTER_ID_KEY: get_revision(cluster), GENERATION_KEY: get_revision(entry)}
        node_key, node_writes = NODES_PREFIX + self._node.name, {}
        if await store.get(node_key) is None:  # else empty disks could finish during the restart
            node = Node(name=self._node.name, url="", protocol_version=self._node.protocol_version)
            conditions[node_key] = 0
            node_writes = dict.fromkeys((node_key, LAST_NODE_KEY), encode_value(node))
        logger.warning("beginning recovery %d of the metadata store", generation.number)
        await store.commit(
            conditions,
            {
                **node_writes,
                CLUSTER_ID_KEY: header.cluster_id,
                GENERATION_KEY: encode_value(generation),
                format_generation_key(generation): b"",
                AWAITS_INIT_KEY: None,  # an empty disk may have reached the emptied store first
            },
        )

    async def _has_own_layout(self) -> bool:
        """Return whether the store's layout shares a random nonce with this disk's.

        If so, the store belongs to this cluster, and a differing cluster ID is damage.
        """
        entry = await self._registry.store.get(LAYOUT_KEY)
        nonces = decode_entry(entry, Layout).lineage if entry else ()
        return not set(nonces).isdisjoint(self._witness.layout.lineage)

    async def _erase_new_cluster(self, cluster: Entry, generation: Entry | None) -> Entry:
        """Delete the nodes of a cluster that an empty disk has founded on the emptied store.

        Each transaction writes a random cluster ID, so that those nodes can commit nothing more.
        Returns the last such entry.
        """
        store = self._registry.store
        is_first_generation = decode_generation(generation) == Generation()
        if not is_first_generation or (await store.list_prefix(RUNS_PREFIX, limit=1)).entries:
            raise ConfigurationError(
                f"the metadata store belongs to cluster {cluster.value.hex()}, and the data "
                f"directory to cluster {self._copies.header.cluster_id.hex()}; check the metadata "
                "URLs"
            )
        while entries := (
            await store.list_prefix(NODES_PREFIX, limit=MAX_TRANSACTION_NODES)
        ).entries:
            cluster_id = self._context.rng.randbytes(16)
            deleted_keys = [LAYOUT_KEY, *(entry.key for entry in entries)]
            writes = {**dict.fromkeys(deleted_keys), CLUSTER_ID_KEY: cluster_id}
            revision = await store.commit({CLUSTER_ID_KEY: cluster.revision}, writes)
            if revision is None:
                raise UnavailableError("another node has changed the metadata store's cluster ID")
            cluster = Entry(CLUSTER_ID_KEY, cluster_id, revision)
        return cluster

    async def _join_recovery(self) -> None:
        for node in self._copies.nodes.values():
            await self._registry.merge_node(node)
        loop = asyncio.get_running_loop()
        join_deadline = loop.time() + JOIN_SECONDS
        reported = ""
        await self._context.directory.refresh()
        async with self._serve({ListCopies: self._list_copies}):
            while True:
                try:
                    self._witness.raise_fatal_error()
                    if await self._registry.has_generation_changed():
                        return
                    await self._publish_addresses()
                    await self._rebuild_if_first(may_omit_nodes=loop.time() > join_deadline)
                except UnavailableError as error:
                    if str(error) != reported:
                        await self._report_wait(reported := str(error))
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _report_wait(self, reason: str) -> None:
        def write_reason() -> None:
            disk.remove(WAIT_REASON_PATH)
            disk.write(WAIT_REASON_PATH, 0, [reason.encode()])

        disk = self._archives.disk
        logger.warning("the recovery is waiting: %s", reason)
        with suppress(OSError):  # a full disk must not stop the recovery
            await disk.run(write_reason)

    async def _publish_addresses(self) -> None:
        """Commit this process's addresses, unless the store has them.

        A peer that has seen a later epoch of this node can have overwritten them in its merge.
        """
        stored, revision = await self._registry.read_node(self._node.name)
        node = replace(
            stored or Node(name=self._node.name, url=""),
            addresses=self._node.addresses,
            protocol_version=self._node.protocol_version,
        )
        if node != stored:
            await self._registry.commit_node(node, revision, {}, {})

    async def _list_copies(self, request: ListCopies) -> CopyPage:
        await self._context.directory.refresh()  # a peer's merge can show that this disk is old
        runs = await self._witness.list_runs(request.after, request.limit)
        header = self._copies.header
        revision = None if self._local_checkpoint.is_continuous else header.voted_revision
        return CopyPage(
            runs,
            "partial" if self._may_be_old_copy else self._get_completeness(),
            header.layout,
            header.generation,
            revision,
            self._context.settings.allow_missing_nodes,
        )

    async def _rebuild_if_first(self, *, may_omit_nodes: bool) -> None:
        context, settings = self._context, self._context.settings
        epochs = {name: node.epoch for name, node in (await context.directory.refresh()).items()}
        requests = dict.fromkeys(epochs, ListCopies("", 0))
        pages = await call_replicas(context.transport, requests, CopyPage, PROBE_TIMEOUT_SECONDS)
        # A node merges its copies of the entries before it responds, so this list has them all.
        nodes = await context.directory.refresh()
        is_first = min(pages, default=None) == settings.name or settings.allow_missing_nodes
        # An old disk can count as complete in a reply that preceded the merge of its last epoch.
        has_changed = epochs != {name: node.epoch for name, node in nodes.items()}
        if has_changed or not (is_first or may_omit_nodes):
            return
        names = {name for name, node in nodes.items() if node.membership != "removed"}
        replica_count = get_replication_factor(settings, nodes.values())
        unknown_count = max(replica_count - len(names), 0)
        silent_names = sorted(names - pages.keys())
        have_all_joined = not (silent_names or unknown_count)
        if not (have_all_joined or may_omit_nodes):
            return
        # Such an entry is from `_begin_generation`, and no disk that knows its node has joined.
        if unknown_names := [n for n in silent_names if not (nodes[n].epoch or nodes[n].addresses)]:
            raise UnavailableError(
                "no disk with the cluster's metadata has joined, and there is no reply from "
                + advise_start(unknown_names)
            )
        is_permitted = any(page.allows_missing_nodes for page in pages.values())
        generations = (page.generation for page in pages.values())
        self._last_forced = _select_last_forced(self._registry.generation, *generations)
        number = self._last_forced.last_forced_number
        # A disk that an earlier recovery declared lost has another history. It joins in step 4.
        pages = {n: p for n, p in pages.items() if p.generation.last_forced_number == number}
        missing = names - {n for n, page in pages.items() if page.completeness == "complete"}
        removed = nodes.keys() - names
        self._voted_revisions = {
            n: p.voted_revision for n, p in pages.items() if p.voted_revision is not None
        }
        self._continuous_names = pages.keys() - self._voted_revisions.keys()
        stored_layout, _ = await self._registry.read_layout()
        self._layouts = _select_layouts([page.layout for page in pages.values()], stored_layout)
        try:
            for layout in self._layouts:
                if not layout.has_homes:
                    self._require_few_missing(len(missing) + unknown_count, replica_count, missing)
                for group in layout.list_groups() if layout.has_homes else layout.groups:
                    absent = set(group.names) - (names - missing)  # removed ones too
                    self._require_few_missing(len(absent), len(group.names), absent)
            if silent_names:  # only they may show that a disk which looks complete is old
                self._require_permission(
                    f"no reply from {advise_start(silent_names)}; or add --allow-missing-nodes, "
                    f"after which their open runs report lost_disks. {MARK_CURRENT_HINT}"
                )
            if is_first:
                await self._rebuild_store(sorted(pages), missing, removed)
        except MissingWitnessError as error:
            if is_first and have_all_joined and settings.recover_metadata and not is_permitted:
                raise ConfigurationError(str(error)) from None
            raise

    def _require_few_missing(self, count: int, replica_count: int, missing: set[str]) -> None:
        if count > replica_count // 2:
            self._require_permission(
                f"{count} nodes are down or have incomplete disks ({', '.join(sorted(missing))}), "
                f"which can be a majority of a group of {replica_count}; start them on their "
                "latest disks, or add --allow-missing-nodes to give up what only they hold. "
                f"{MARK_CURRENT_HINT}"
            )

    def _require_permission(self, problem: str) -> None:
        if not self._context.settings.allow_missing_nodes:
            raise MissingWitnessError(problem)
        self._is_forced = True

    async def _rebuild_store(self, names: list[str], missing: set[str], removed: set[str]) -> None:
        sources: dict[str, AsyncIterator[Run]] = {
            name: _iterate_pages(functools.partial(self._fetch_page, name)) for name in names
        }
        sources[STORE_SOURCE] = self._registry.iterate_runs()
        epochs: Counter[str] = Counter()
        node_names = {name for group in self._layouts[0].list_groups() for name in group.names}
        changes: list[tuple[Run, Run | None]] = []
        size = 0
        async for copies in _join_runs(sources):
            stored = copies.pop(STORE_SOURCE, None)
            run = self._choose_value(stored, correct_damaged_copies(copies), missing, removed)
            for stream in run.streams:
                epochs |= Counter(stream.epochs)
                node_names.update(stream.replicas)
            if run is not stored:
                run_size = len(encode_value(run)) * (1 + run.is_active)
                if len(changes) == MAX_TRANSACTION_RUNS or size + run_size > MAX_TRANSACTION_BYTES:
                    await self._restore_runs(changes)
                    changes, size = [], 0
                changes.append((run, stored))
                size += run_size
        await self._restore_runs(changes)
        for node in await self._registry.list_nodes():
            if epochs[node.name] > node.epoch:  # a missing node's start that only a run recorded
                await self._registry.merge_node(replace(node, epoch=epochs[node.name]))
        await self._register_unknown_nodes(node_names)
        generation = self._build_current_generation(set(names) - missing)
        layout = encode_value(self._layouts[0]) if self._layouts[0].version else None
        writes = {GENERATION_KEY: encode_value(generation), LAYOUT_KEY: layout}
        await self._registry.commit({}, writes)
        logger.warning("recovered the metadata store from the disks of %s", ", ".join(names))

    def _build_current_generation(self, complete_names: set[str]) -> Generation:
        context, recovering = self._context, self._registry.generation
        generation = replace(
            self._last_forced,
            number=recovering.number,
            generation_id=recovering.generation_id,
            state="current",
        )
        if not self._is_forced:
            return generation
        return force_generation(generation, complete_names, context.get_unix_time(), context.rng)

    def _choose_value(
        self, stored: Run | None, copies: dict[str, Run], missing: set[str], removed: set[str]
    ) -> Run:
        uncertain = missing | removed | list_uncertain_nodes(copies, self._voted_revisions)
        run = choose_run(stored, copies, uncertain, self._layouts) if copies else stored
        if run is None and self._context.settings.allow_missing_nodes:
            runs = (
                choose_run(stored, copies, names, self._layouts)
                for names in (missing | removed, ())
            )
            run, self._is_forced = next(filter(None, runs), None), True
        if run is None:
            run_id = next(iter(copies.values())).run_id
            raise MissingWitnessError(
                f"the nodes {', '.join(copies)} disagree about run {run_id!r}; "
                f"start {', '.join(sorted(uncertain))} on their latest disks, or add "
                "--allow-missing-nodes"
            )
        if missing and not self._layouts[0].has_homes:
            # Runs that no responding node has seen may have as few replicas as this one.
            replicas = run.primary_stream.replicas
            missing_count = len(missing) + len(removed.intersection(replicas))
            self._require_few_missing(missing_count, len(replicas), missing)
        if self._is_forced:
            nodes = self._context.directory.nodes
            epochs = {name: nodes[name].epoch if name in nodes else 0 for name in missing | removed}
            disks = MissingDisks(
                generation_number=self._registry.generation.number,
                epochs=epochs,
                current_names=tuple(sorted(self._continuous_names - epochs.keys())),
            )
            run = mark_missing_disks(run, disks, copies.keys() - missing, self._layouts[0])
        return run

    async def _fetch_page(self, name: str, after: str) -> list[Run]:
        timeout_seconds = self._context.settings.request_timeout_seconds
        request = ListCopies(after, PAGE_SIZE)
        call = self._context.transport.call(Endpoint(name), request, CopyPage, timeout_seconds)
        return (await call).runs

    async def _restore_runs(self, changes: list[tuple[Run, Run | None]]) -> None:
        if changes and not await self._registry.restore_runs(changes):
            raise UnavailableError("another node has changed the runs in the metadata store")

    async def _register_unknown_nodes(self, names: set[str]) -> None:
        """Store as removed the nodes that the store lacks. Each rejoins if it starts."""
        directory = self._context.directory
        nodes = directory.nodes if names <= directory.nodes.keys() else await directory.refresh()
        for name in sorted(names - nodes.keys()):
            node = Node(name=name, url="", membership="removed", membership_version=1)
            await self._registry.commit_node(node, 0, {}, {})

    async def _adopt_generation(self) -> None:
        """Make the disk agree with a recovered store, whose revisions are unrelated to its own."""
        if own_node := self._copies.nodes.get(self._node.name):
            # A conflict would condemn the disk that has taken part in the recovery, and may run.
            await self._registry.merge_node(replace(own_node, claim_ids={}))
        last_forced_number = self._registry.generation.last_forced_number
        was_omitted = self._copies.header.generation.last_forced_number < last_forced_number
        layout, _ = await self._registry.read_layout()
        disk = await self._inspect_disk()
        conflicts: list[Run] = []
        marked_runs: dict[str, Run | None] = {}  # the disk's copies, by run ID
        has_data = bool(self._archives.sizes or self._batches.streams)
        if await self._copies.list_runs("", 1) or (was_omitted and (has_data or disk.is_intact)):
            own_runs = _iterate_pages(lambda after: self._copies.list_runs(after, PAGE_SIZE))
            sources = {self._node.name: own_runs, STORE_SOURCE: self._registry.iterate_runs()}
            async for values in _join_runs(sources):
                stored, own = values.get(STORE_SOURCE), values.get(self._node.name)
                if was_omitted and stored and self._has_abandoned_records(own, stored, disk):
                    conflicts.append(own or stored)
                elif own and not includes_run(stored, own):
                    if not await self._reconcile_copy(own, stored, disk, was_omitted=was_omitted):
                        conflicts.append(own)
                    elif was_omitted:
                        marked_runs[own.run_id] = replace(own, result=None)
                elif was_omitted and stored and self._has_archive_of_open_stream(stored):
                    conflicts.append(stored)  # the disk has lost its copy of the seal
                elif was_omitted and stored and unmark_disk(stored, own, disk) != stored:
                    marked_runs[stored.run_id] = own and replace(own, result=None)
        if conflicts:
            raise ConfigurationError(self._describe_conflicts(conflicts))
        await self._unmark_runs(marked_runs, disk)
        header = replace(
            self._copies.header,
            generation=self._registry.generation,
            layout=layout,
            anchor=None,
            second_anchor=None,
            notified_revision=0,
            voted_revision=0,
        )
        await self._copies.write(header, nodes={})

    async def _inspect_disk(self) -> JoiningDisk:
        name, header, local = self._node.name, self._copies.header, self._local_checkpoint
        generation, forced_number = self._registry.generation, header.generation.last_forced_number
        node = (await self._context.directory.refresh()).get(name)
        has_replacement = node is not None and not local.has_reached_epoch(node.epoch)
        completeness = header.completeness if has_replacement else self._get_completeness()
        is_same_history = generation.previous_forced_number == forced_number
        return JoiningDisk(
            node_name=name,
            last_forced_number=forced_number,
            layout=header.layout,
            node_epochs={other.name: other.epoch for other in self._copies.nodes.values()},
            complete_names=generation.complete_names if is_same_history else (),
            was_replaced=node is not None
            and (node.membership == "removed" or local.is_old_disk(node.epoch)),
            is_intact=completeness == "complete"
            and not self._may_be_old_copy
            and local.is_log_intact(self._batches.log.replayed_segments)
            and not self._copies.nodes.get(name, self._node).damaged_before_epoch,
            has_log=local.has_all_segments(self._batches.log.replayed_segments),
            is_current=local.is_continuous and local.is_caught_up,
            started_spans=await self._read_started_spans(),
            has_reached_epoch=local.has_reached_epoch,
            list_batches=self._batches.list_batches,
        )

    async def _read_started_spans(self) -> dict[str, list[EpochSpan]]:
        """Return `JoiningDisk.started_spans`. A disk that has since been replaced counts too."""
        forgotten_epoch = self._registry.generation.forgotten_epoch
        spans = {}
        for node in list(self._context.directory.nodes.values()):
            if 0 < forgotten_epoch < node.epoch:
                history, _ = await read_history(self._registry, node.name)
                spans[node.name] = [
                    span
                    for span in history.spans
                    if span.absent_disk is None or span.absent_disk.epoch > forgotten_epoch
                ]
        return spans

    async def _unmark_runs(self, copies: Mapping[str, Run | None], disk: JoiningDisk) -> None:
        async def unmark_run(run_id: str) -> None:
            change = functools.partial(unmark_disk, own=copies[run_id], disk=disk)
            try:
                await self._registry.modify_run(run_id, change)
            except RunNotFoundError:
                raise UnavailableError(f"the metadata store has lost run {run_id!r}") from None

        run_ids = list(copies)
        for start in range(0, len(run_ids), MAX_TRANSACTION_RUNS):
            await asyncio.gather(*map(unmark_run, run_ids[start : start + MAX_TRANSACTION_RUNS]))

    async def _reconcile_copy(
        self, own: Run, stored: Run | None, disk: JoiningDisk, *, was_omitted: bool
    ) -> bool:
        """Make the store and the disk agree on a run. Returns False if that could lose records."""
        await self._register_unknown_nodes({name for s in own.streams for name in s.replicas})
        if stored is None:
            restored = mark_other_disks(own, disk) if was_omitted else own
            await self._restore_runs([(restored, None)])
            return True
        has_other_seal = not own.is_unconfirmed and own.hash_result() not in (
            None,
            stored.hash_result(),
        )
        has_other_seal &= not list_facts(stored) >= list_facts(own)  # else `own` is damaged
        if (was_omitted or has_other_seal) and not stored.is_deleted:
            # A stream does not wait for a missing witness that is none of its replicas.
            was_replaced = disk.was_replaced or any(
                s.missing_disks and disk.node_name in s.missing_disks.epochs.keys() - s.replicas
                for s in stored.streams
            )
            marked = mark_other_disks(own, disk)
            ranked = advance_legacy_label_version(stored, own, self._registry.generation)
            ranked = note_started_disks(ranked, disk)
            if (merged := merge_returning_copy(marked, ranked, was_replaced=was_replaced)) is None:
                return False
            if merged != stored:
                logger.warning("adding this disk's value of run %s to the store", own.run_id)
                if (stored := await self._registry.merge_run(merged, stored)) is None:
                    raise UnavailableError(f"another node has changed run {own.run_id!r}")
        else:  # no majority had `own`, so no client was told of it; or the run is deleted
            logger.warning("replacing this disk's value of run %s by the store's", own.run_id)
            digests = {stream.stream_id: stream.record_set_digest for stream in stored.streams}
            for stream in own.streams:
                if stream.record_set_digest != digests.get(stream.stream_id):
                    await self._archives.remove(stream.stream_id)
        previous = (await self._copies.read_copies([own.run_id]))[own.run_id]
        await self._witness.distrust_archives([stored], {own.run_id: previous})
        change = (previous, self._witness.build_copy(stored, None))
        await self._copies.write(self._copies.header, [change])
        return True

    def _has_abandoned_records(self, own: Run | None, stored: Run, disk: JoiningDisk) -> bool:
        """Whether the disk has data of a stream that was closed after its loss was accepted.

        The archives of a run that expired because its pin was lost count too.
        """
        name = self._node.name
        if own and own.is_pinned and stored.has_expired and own.pin_version > stored.pin_version:
            return any(self._archives.has_file(stream.stream_id) for stream in own.streams)
        own_losses = {s.stream_id: s.accepted_losses for s in own.streams} if own else {}
        for stream in () if stored.is_deleted else stored.streams:
            stream_id, losses = stream.stream_id, stream.accepted_losses
            has_data = stream_id in self._batches.streams or self._archives.has_file(stream_id)
            if not (has_data and stream.is_final and name in losses):
                continue
            if stream_id in own_losses:
                if losses[name] > own_losses[stream_id].get(name, 0):
                    return True
            elif disk.was_replaced:
                return True
        return False

    def _has_archive_of_open_stream(self, run: Run) -> bool:
        streams = () if run.is_deleted else run.streams
        return any(not s.is_final and self._archives.has_file(s.stream_id) for s in streams)

    def _describe_conflicts(self, runs: list[Run]) -> str:
        archives, named_runs = self._archives, runs[:MAX_NAMED_CONFLICTS]
        paths = [
            archives.disk.get_absolute_path(archives.get_path(stream.stream_id))
            for run in named_runs
            for stream in run.streams
            if archives.has_file(stream.stream_id)
        ]
        return (
            f"the cluster went on without this disk, which holds another state of {len(runs)} "
            f"runs ({', '.join(run.run_id for run in named_runs)}) and may have the only copy of "
            f"their records (archives: {', '.join(paths) or 'none'}). Keep this directory and "
            "start the node on an empty one, or move those archives away and delete those runs"
        )


def _select_last_forced(*generations: Generation) -> Generation:
    return max(generations, key=lambda generation: generation.last_forced_number)


def _select_layouts(witnessed: list[Layout], stored: Layout) -> list[Layout]:
    """Return the layouts that no other includes, the highest version first.

    That of a stale store counts only if it includes those of all disks.
    """
    if all(map(stored.includes, witnessed)):
        return [stored]
    selected: list[Layout] = []
    for layout in sorted(witnessed, key=lambda layout: layout.layout_id, reverse=True):
        if not any(later.includes(layout) for later in selected):
            selected.append(layout)
    return selected


async def _iterate_pages(read_page: Callable[[str], Awaitable[list[Run]]]) -> AsyncIterator[Run]:
    after = ""
    while runs := await read_page(after):
        for run in runs:
            yield run
        after = runs[-1].run_id


async def _join_runs(sources: Mapping[str, AsyncIterator[Run]]) -> AsyncIterator[dict[str, Run]]:
    """Yield the values of each run by source. Every source is in run ID order."""
    heap: list[tuple[str, str, Run]] = []
    advanced_names = list(sources)
    while True:
        for name in advanced_names:
            if run := await anext(sources[name], None):
                heapq.heappush(heap, (run.run_id, name, run))
        if not heap:
            return
        run_id = heap[0][0]
        values: dict[str, Run] = {}
        while heap and heap[0][0] == run_id:
            _, name, values[name] = heapq.heappop(heap)
        advanced_names = list(values)
        yield values
