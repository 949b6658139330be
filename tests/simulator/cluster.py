"""Machines that run the production replica and ingress services on simulated devices."""

import asyncio
import inspect
import itertools
import random
import re
import zlib
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from types import UnionType
from typing import Any

from forkline.cluster_schema import ReplicaStatus
from forkline.errors import ConfigurationError, CorruptDataError, SupersededError
from forkline.metadata.directory import NodeDirectory
from forkline.metadata.group_layout import HomeGroup, Layout, build_initial_layout
from forkline.metadata.model import Node, NodeRestartError, Run, decode_value
from forkline.metadata.registry import LAYOUT_KEY, RUNS_PREFIX, Registry
from forkline.metadata.store import Entry
from forkline.metadata.unavailable_store import UnavailableStore
from forkline.reduce.client import ReducerClient
from forkline.replication.replica_messages import GetStatus
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import NodeContext, format_peer_namespace
from forkline.rpc.node_updates import follow_replica_nodes
from forkline.rpc.peer_connection import WIRE_VERSION
from forkline.rpc.transport import ARCHIVER_ROLE, REDUCER_ROLE_PREFIX, REPLICA_ROLE, Handlers
from forkline.service.background.node_replacer import RejoinError
from forkline.service.background.replica_node import run_replica_node
from forkline.service.background.stall_guard import guard_against_stalls
from forkline.service.cluster_service import ClusterService
from forkline.service.run_service import RunService
from forkline.settings import MIB, NodeSettings
from forkline.storage.disk_monitor import DiskMonitor
from forkline.storage.identity import SUPERSEDED_MARKER_PATH
from forkline.storage.log import Log
from forkline.utils.concurrency import retry_until_available
from tests.simulator.checker import Checker
from tests.simulator.disk import FileSystem, InjectedDiskError, SimulatedDisk
from tests.simulator.event_loop import TICKS_PER_SECOND, ProcessLoop, Scheduler
from tests.simulator.host import SimulatedHost
from tests.simulator.metadata import (
    CLUSTER_ID,
    METADATA_NAME,
    MetadataServer,
    SimulatedStore,
    SimulatedTable,
    StoreImage,
    Writes,
)
from tests.simulator.network import Network, Server, SimulatedTransport
from tests.simulator.object_store import ObjectServer, SimulatedObjectStore
from tests.simulator.old_disks import OldDiskOracle
from tests.simulator.reducers import SimulatedReducer
from tests.simulator.replacement_checks import check_replacement

MAX_NODE_COUNT = 12
RESERVED_DISK_BYTES = MIB
RESTART_DELAY_SECONDS = 0.02  # doubles while a replica refuses to start, as in production
MAX_RESTART_DELAY_SECONDS = 0.64
UNIX_TIME_AT_START = 1_800_000_000
REDUCER_ROLES = (f"{REDUCER_ROLE_PREFIX}0", ARCHIVER_ROLE)


@dataclass(frozen=True)
class ClusterOptions:
    node_count: int = 3
    replication_factor: int = 3
    segment_bytes: int = 16_384
    request_timeout_seconds: float = 1.0
    max_reducer_delay_seconds: float = 0.1
    retention_seconds: float = 30 * 86_400.0
    has_short_delays: bool = True
    run_quota_bytes: int = 2**30
    balance_above_rate: float = 1000.0
    replace_after_seconds: float = 300.0
    zone_count: int = 0
    has_unchecked_removals: bool = False  # a removal can take a stream's majority, as in 0.2.0
    archive_cache_bytes: int | None = None  # None: the nodes have no object store


@dataclass
class Ingress:
    loop: ProcessLoop
    runs: RunService
    cluster: ClusterService


class Cluster:
    def __init__(self, options: ClusterOptions, rng: random.Random, *, is_verbose: bool) -> None:
        self.options = options
        self.rng = rng
        self.scheduler = Scheduler()
        self.controller = ProcessLoop(self.scheduler, "controller")
        self.checker = Checker()
        self.old_disks = OldDiskOracle(self)
        self.network = Network(rng, self._record_message, self.notify)
        self.metadata = MetadataServer(
            ProcessLoop(self.scheduler, METADATA_NAME), rng, self._observe_writes
        )
        self.bucket = ObjectServer(self, rng)
        self.machines: list[Machine] = []  # including replaced ones
        self.nodes: dict[str, Machine] = {}  # the newest machine of each node that is not removed
        # Each is called once, with the machine on which the named event next occurs.
        self.triggers: dict[str, Callable[[Machine], None]] = {}
        self.operator_step: asyncio.Task[None] | None = None  # the last of `give_up_lost_data`
        self.cloned_names: set[str] = set()  # each has had a successor on a copy of its device
        self.damaged_names: set[str] = set()  # each has had a damaged disk
        self.volume_labels: list[str] = []  # of each replica process, by its ID
        self.event_counts: Counter[str] = Counter()
        self.conflicting_run_ids: list[str] = []  # one for each undecidable recovery
        self.copy_holders: dict[str, set[str]] = {}  # each run's homes and replicas in any history
        self.trace_digest = 0
        self._is_verbose = is_verbose

    def start_nodes(self) -> None:
        for index in range(self.options.node_count):
            self.add_machine(f"n{index}").start()

    def add_machine(self, node_name: str) -> "Machine":
        """Add a stopped machine with an empty disk. It replaces any machine of that node."""
        is_new = all(machine.node_name != node_name for machine in self.machines)
        host = node_name if is_new else f"{node_name}r{len(self.machines)}"
        machine = self.nodes[node_name] = Machine(self, node_name, host)
        self.machines.append(machine)
        return machine

    def add_node(self) -> "Machine":
        """Start a node with a new name."""
        machine = self.add_machine(f"n{len({m.node_name for m in self.machines})}")
        self.record_event("added", machine.host)
        machine.start()
        return machine

    def list_online_machines(self) -> list["Machine"]:
        return [machine for machine in self.nodes.values() if not machine.is_offline]

    def reinstate_machine(self, machine: "Machine") -> None:
        """Give the node's name to `machine` as an operator would: first stop all its processes."""
        self.record_event("reinstated", machine.host)
        for other in (machine, *machine.list_other_machines()):
            other.lose_power()
        volume = machine.file_system.export_volume()
        volume.files.pop(SUPERSEDED_MARKER_PATH, None)
        machine.file_system.mount_volume(volume)
        self.nodes[machine.node_name] = machine
        machine.start()

    def replace_store(self, image: StoreImage) -> None:
        """Give the metadata store other data, as a restore does."""
        self.record_event("store_replaced" if image.entries else "store_emptied")
        self.metadata.load_image(image)
        self.checker.handle_store_replacement(image.entries)

    def list_homes(self, run_id: str) -> list[HomeGroup]:
        if entry := self.metadata.entries.get(LAYOUT_KEY):
            return decode_value(entry.value, Layout).list_homes(run_id)
        return build_initial_layout(self.nodes, self.options.replication_factor).list_homes(run_id)

    def has_object_store(self) -> bool:
        return self.options.archive_cache_bytes is not None

    def has_several_groups(self) -> bool:
        return self.options.node_count > self.options.replication_factor

    def has_early_replacements(self) -> bool:
        return self.has_several_groups() and self.options.replace_after_seconds < 1

    def has_cloned_quorum(self, target: "Machine", run_id: str) -> bool:
        """Whether `target` is replaced, and partitioned, replaced replicas are a run's quorum.

        One of their successors must be a clone, which cannot tell that from a reboot.
        """
        replaced = [m for m in self.machines if self.nodes.get(m.node_name) is not m]
        blocked_names = {name for b in self.network.blockages for name in b.sources | b.targets}
        names = {
            m.node_name for m in replaced if m.replica_loop and m.replica_name in blocked_names
        }
        if not (target in replaced and names and (run := self.checker.runs[run_id].stored)):
            return False
        groups = [(home.names, home.quorum_size) for home in self.list_homes(run_id)]
        groups += [(s.replicas, s.majority) for s in run.streams if not s.is_final]
        quorums = [
            names.intersection(g) for g, size in groups if len(names.intersection(g)) >= size
        ]
        return any(quorum & self.cloned_names for quorum in quorums)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `coroutine` on the controller's loop. An exception fails the simulation at once."""

        def report_failure(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()):
                self.scheduler.failures.append(error)

        task = self.controller.create_task(coroutine)
        task.add_done_callback(report_failure)
        return task

    def notify(self, event: str, process_name: str) -> None:
        if trigger := self.triggers.pop(event, None):
            host = process_name.partition(".")[0]
            trigger(next(machine for machine in self.machines if machine.host == host))

    def record_event(self, kind: str, detail: object = "") -> None:
        self.event_counts[kind] += 1
        self._add_to_trace(f"{kind} {detail}", b"")

    def record_conflict(self, message: str) -> None:
        """Note the run of which a recovery says in `message` that the nodes disagree about it."""
        [run_id] = re.findall("disagree about run '(.+?)'", message)
        self.conflicting_run_ids.append(run_id)
        self.record_event("undecidable_recovery", run_id)

    def list_loops(self) -> list[ProcessLoop]:
        return [*(loop for m in self.machines for loop in m.list_loops()), self.controller]

    def _observe_writes(self, writes: Writes, replaced: Mapping[str, Entry]) -> None:
        self.old_disks.observe_writes(writes, replaced)
        self.checker.check_metadata_writes(writes)
        if self.has_object_store():
            self.bucket.check_metadata_writes(writes)
        if event := check_replacement(
            writes, replaced, self.metadata.entries, self.options.replication_factor
        ):
            self.record_event(*event)
        for key, value in writes.items():
            if value and key.startswith(RUNS_PREFIX):
                run = decode_value(value, Run)
                names = self.copy_holders.setdefault(run.run_id, set())
                names.update(*(stream.replicas for stream in run.streams))
        for run_id, names in self.copy_holders.items():
            if LAYOUT_KEY in writes or RUNS_PREFIX + run_id in writes:
                # A recovery can rewrite a run before it replaces a damaged layout.
                with suppress(CorruptDataError):
                    names.update(*(home.names for home in self.list_homes(run_id)))

    def _record_message(self, source: str, target: str, kind: str, body: bytes) -> None:
        self._add_to_trace(f"  {source} > {target} {kind}", body)

    def _add_to_trace(self, text: str, body: bytes) -> None:
        now = self.scheduler.now
        digest = zlib.crc32(text.encode() + body, self.trace_digest)
        self.trace_digest = (digest + int(now * 1e6)) % 2**32
        if self._is_verbose:
            print(f"{now:9.4f} {text} {body[:150] or ''}")


class Machine:
    """A disk, an ingress, a reducer that also archives, and a replica that restarts if it fails."""

    def __init__(self, cluster: Cluster, node_name: str, host: str) -> None:
        self.node_name = node_name
        self.host = host
        self.replica_name, self.ingress_name = f"{host}.{REPLICA_ROLE}", f"{host}.ingress"
        self.reducer_name = f"{host}.reducer"
        self.file_system = FileSystem(host, cluster.rng)
        self.kernel = SimulatedHost(self.file_system, cluster.volume_labels)
        self.ingress: Ingress | None = None
        self.replica_loop: ProcessLoop | None = None
        self.reducer_loop: ProcessLoop | None = None
        self.bucket = cluster.bucket if cluster.has_object_store() else None  # of its next replica
        self.may_be_corrupt = False
        self.is_offline = False  # nothing starts its processes
        self.exit_error: Exception | None = None  # of the last replica that has exited
        self._restart_delay_seconds = RESTART_DELAY_SECONDS
        self.clock_offset_seconds = cluster.rng.uniform(-0.2, 0.2)
        self._clock_microseconds = itertools.cycle(range(10**6 // TICKS_PER_SECOND))
        self._cluster = cluster
        self._stop = asyncio.Event()
        addresses = {REPLICA_ROLE: (self.replica_name, 0)}
        addresses |= dict.fromkeys(REDUCER_ROLES, (self.reducer_name, 0))
        zone_count = cluster.options.zone_count
        zone = f"z{int(node_name[1:]) % zone_count}" if zone_count else None
        self._node = Node(
            name=node_name, url=host, zone=zone, addresses=addresses, protocol_version=WIRE_VERSION
        )
        self.settings = NodeSettings(
            name=node_name,
            data_directory=host,
            metadata_urls=(),
            replication_factor=cluster.options.replication_factor,
            retention_seconds=cluster.options.retention_seconds,
            replace_after_seconds=cluster.options.replace_after_seconds,
            balance_above_rate=cluster.options.balance_above_rate,
            run_quota_bytes=cluster.options.run_quota_bytes,
            archive_cache_bytes=cluster.options.archive_cache_bytes or 0,
            object_store_url="s3://simulated" if cluster.has_object_store() else None,
            reserved_disk_bytes=RESERVED_DISK_BYTES,
            request_timeout_seconds=cluster.options.request_timeout_seconds,
            reduce_timeout_seconds=4 * cluster.options.request_timeout_seconds,
        )

    def start(self) -> None:
        """Start whichever process is not running.

        On a replaced machine only a supervisor does that, and only once it has begun an epoch.
        """
        if self._cluster.nodes.get(self.node_name) is self or (
            self.node_name in self._cluster.nodes and self.kernel.commit_memory.get_epoch()
        ):
            self.start_processes()

    def start_processes(self) -> None:
        if self.is_offline:
            return
        if self.replica_loop is None:
            self._cluster.record_event("start", self.host)
            self._cluster.old_disks.observe_start(self)
            loop = self.replica_loop = self._create_loop(self.replica_name)
            self._stop = asyncio.Event()
            loop.create_task(self._run_replica(loop, self._stop))
        if not self._cluster.metadata.is_in_order():
            return  # the other processes would wait for the store
        if self.ingress is None:
            loop = self._create_loop(self.ingress_name)
            context, _ = self._create_devices(loop)
            asyncio._set_running_loop(loop)
            runs = RunService(context, ReducerClient(context))
            self.ingress = Ingress(loop, runs, ClusterService(context))
            asyncio._set_running_loop(self._cluster.controller)
        if self.reducer_loop is None:
            self._start_reducer()

    def stop_replica(self) -> None:
        """Ask the replica to stop cleanly. `replica_loop` becomes None when it has."""
        self._stop.set()

    def kill_replica(self) -> None:
        if loop := self.replica_loop:
            self.replica_loop = None
            loop.kill()
            loop.check_tasks()

    def kill_ingress(self) -> None:
        if ingress := self.ingress:
            self.ingress = None
            ingress.loop.kill()
            ingress.loop.check_tasks()

    def kill_reducer(self) -> None:
        if loop := self.reducer_loop:
            self.reducer_loop = None
            loop.kill()
            loop.check_tasks()

    def kill_node(self) -> None:
        """Kill the supervisor and its children. The kernel and its page cache remain."""
        self.kill_reducer()
        self.kill_ingress()
        self.kill_replica()
        self.kernel.restart_supervisor()

    def lose_power(self) -> None:
        self.kill_node()
        self.kernel.reboot()
        self.file_system.lose_power()

    def list_loops(self) -> list[ProcessLoop]:
        loops = (self.replica_loop, self.reducer_loop, self.ingress and self.ingress.loop)
        return [loop for loop in loops if loop]

    def list_other_machines(self) -> list["Machine"]:
        """Return the other machines that were given this node's name."""
        machines = self._cluster.machines
        return [m for m in machines if m.node_name == self.node_name and m is not self]

    def is_listening(self) -> bool:
        server = self._cluster.network.servers.get(self.replica_name)
        return server is not None and server.loop is self.replica_loop and server.is_listening

    def get_status(self) -> ReplicaStatus | None:
        """Return what the replica would tell an operator, or None if it is not serving."""
        if not self.is_listening():
            return None
        server = self._cluster.network.servers[self.replica_name]
        if GetStatus not in server.handlers:  # it is recovering the metadata store
            return None
        asyncio._set_running_loop(server.loop)  # the handler may read its process's clock
        try:
            inspect.unwrap(server.handlers[GetStatus])(GetStatus()).send(None)
        except StopIteration as stop:
            return stop.value
        finally:
            asyncio._set_running_loop(self._cluster.controller)
        raise AssertionError("the GetStatus handler must not suspend")

    def has_recovered(self) -> bool:
        """Whether the replica reports that it has nothing left to recover, copy or compare."""
        status = self.get_status()
        return status is not None and not (
            status.recovering_run_count or status.pending_run_count or status.is_scrubbing
        )

    def _create_loop(self, name: str) -> ProcessLoop:
        return ProcessLoop(self._cluster.scheduler, name, self._cluster.rng.randrange(10_000))

    def _start_reducer(self) -> None:
        cluster = self._cluster
        loop = self.reducer_loop = self._create_loop(self.reducer_name)
        max_delay_seconds = cluster.options.max_reducer_delay_seconds
        loop.draw_thread_seconds = lambda: max_delay_seconds * cluster.rng.random() ** 8
        context, disk = self._create_devices(loop)
        reducer = SimulatedReducer(context, disk, self.file_system)
        handlers = reducer.get_handlers()
        cluster.network.servers[loop.name] = Server(
            cluster.network, loop, handlers, context.peer_namespace
        )
        # A real reducer polls its replica, and so has a connection before its first request.
        loop.create_task(retry_until_available(lambda: handlers[Ping](Ping())))

    def _create_devices(self, loop: ProcessLoop) -> tuple[NodeContext, SimulatedDisk]:
        cluster = self._cluster
        registry = Registry(SimulatedStore(cluster.metadata, cluster.network, loop))
        registry.adopt_generation(*cluster.metadata.get_generation_entries())
        namespace = format_peer_namespace(CLUSTER_ID, registry.generation)
        directory = NodeDirectory(registry)
        context = NodeContext(
            self.settings,
            CLUSTER_ID,
            registry,
            directory,
            SimulatedTransport(cluster.network, loop, directory, namespace, self._node),
            cluster.rng,
            self._read_wall_clock,
        )
        if loop.name != self.replica_name:
            loop.create_task(follow_replica_nodes(directory, context.transport, self.node_name))
        disk = SimulatedDisk(
            self.file_system, loop, cluster.controller, cluster.rng, self._handle_disk_event
        )
        return context, disk

    def _read_wall_clock(self) -> float:
        """Readings within a tick differ, as real ones do: `opened_at` identifies a stream."""
        now = self._cluster.scheduler.now + next(self._clock_microseconds) / 1e6
        return UNIX_TIME_AT_START + now + self.clock_offset_seconds

    def _handle_disk_event(self, event: str) -> None:
        if event != "interrupted":
            self._cluster.event_counts[event] += 1
            self._cluster.notify(event, self.replica_name)
            return
        rng = self._cluster.rng
        self._cluster.record_event("interrupted_disk_operation", self.host)
        self.kill_reducer()  # the operation may be the archiver's
        rng.choice((self.kill_replica, self.lose_power))()
        self._cluster.controller.call_later(0.3 * rng.random() ** 3, self.start)

    async def _run_replica(self, loop: ProcessLoop, stop: asyncio.Event) -> None:
        cluster = self._cluster
        context, disk = self._create_devices(loop)
        log = Log(disk, context.rng, cluster.options.segment_bytes)

        @asynccontextmanager
        async def serve(handlers: Handlers) -> AsyncIterator[None]:
            if isinstance(context.registry.store, UnavailableStore):
                cluster.record_event("resumed", self.host)
            if GetStatus in handlers:
                self._restart_delay_seconds = RESTART_DELAY_SECONDS
            server = cluster.network.servers[loop.name] = Server(
                cluster.network, loop, handlers, context.peer_namespace
            )
            try:
                yield
            finally:
                server.is_listening = False  # established connections stay open

        try:
            await run_replica_node(
                context,
                self.kernel,
                self._node,
                log,
                SimulatedTable(disk, cluster.old_disks.witness_writes[self.node_name]),
                ReducerClient(context),
                self.bucket and SimulatedObjectStore(cluster, self.bucket, self.replica_name),
                guard_against_stalls(serve, DiskMonitor(disk, self.node_name)),
                stop,
            )
        except Exception as error:
            if loop.is_alive:
                cluster.controller.call_soon(self._handle_exit, loop, error)
        else:
            cluster.controller.call_soon(self._handle_exit, loop, None)

    def _handle_exit(self, loop: ProcessLoop, error: Exception | None) -> None:
        if error and not self._is_expected_error(error):
            raise AssertionError(f"the replica of {self.host} crashed: {error!r}") from error
        if loop is self.replica_loop and isinstance(error, SupersededError):
            self._cluster.record_event("superseded", self.host)
            self.kill_node()
            self._cluster.controller.call_later(0.2, self._reinstate_if_current)
        elif loop is self.replica_loop:
            self._cluster.record_event("failed_exit" if error else "clean_exit", (self.host, error))
            self.exit_error = error
            self.kill_replica()
            if isinstance(error, ConfigurationError) and "disagree" in str(error):
                self._cluster.record_conflict(str(error))
            if _has_error(error, NodeRestartError | ConfigurationError):
                self.kill_ingress()
                self.kill_reducer()
            if _has_error(error, ConfigurationError):
                delay_seconds = self._restart_delay_seconds
                self._restart_delay_seconds = min(2 * delay_seconds, MAX_RESTART_DELAY_SECONDS)
                self._cluster.controller.call_later(delay_seconds, self.start)
            elif error or not self._stop.is_set():
                self._cluster.controller.call_later(RESTART_DELAY_SECONDS, self.start)

    def _reinstate_if_current(self) -> None:
        """The start of a copy is refused while its original answers."""
        if self._cluster.nodes.get(self.node_name) is self and self.replica_loop is None:
            self._cluster.reinstate_machine(self)

    def _is_expected_error(self, error: BaseException) -> bool:
        if isinstance(error, ExceptionGroup):
            return all(map(self._is_expected_error, error.exceptions))
        return (
            isinstance(error, InjectedDiskError | RejoinError)
            or (
                isinstance(error, NodeRestartError | ConfigurationError | SupersededError)
                and self._cluster.metadata.was_replaced
            )
            or (isinstance(error, CorruptDataError) and self.may_be_corrupt)
            or (isinstance(error, SupersededError) and len(self.list_other_machines()) > 0)
        )


def _has_error(error: BaseException | None, error_type: type | UnionType) -> bool:
    if isinstance(error, ExceptionGroup):
        return any(_has_error(cause, error_type) for cause in error.exceptions)
    return isinstance(error, error_type)
