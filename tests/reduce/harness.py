"""Real reducer and archiver processes on loopback, beside replicas that serve a fixed log."""

import asyncio
import multiprocessing
import os
import random
import signal
import socket
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing
from pathlib import Path
from types import SimpleNamespace

import msgspec

import forkline
from forkline.metadata.model import Node, Stream
from forkline.metadata.registry import Registry
from forkline.pooling.pool import encode_records
from forkline.records.encoding import decode_record
from forkline.records.formats.batch import pack_batch
from forkline.reduce.client import ReducerClient
from forkline.reduce.memory.array_files import ScratchSpace
from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.reduce.reduce_warmup import load_kernels
from forkline.reduce.reducer_process import run_archiver, run_reducer
from forkline.replication import replica_messages
from forkline.replication.reducers import GateRequest, Selection
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import NodeContext, serve_peers
from forkline.rpc.peer_connection import derive_key
from forkline.rpc.peers import Peers
from forkline.rpc.shared_listener import share_listener
from forkline.rpc.transport import Endpoint
from forkline.schema import RunConfig
from forkline.settings import NodeSettings
from forkline.storage.batch_sets import iterate_batches
from forkline.storage.positions import EXTENT, Extents
from forkline.storage.segment import compute_checksum
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload

NODES = ("a", "b", "c")
STREAM = Stream(stream_id="run#0", replicas=NODES, epochs={}, opened_at=0)
ROOT_NODE, SECOND_NODE, THIRD_NODE = list_candidate_nodes(STREAM, 0)
ORIGINS = (b"x" * 16, b"y" * 16)
ROLES = ("replica", "archiver", "reducer-0")


def generate_records(worker_count: int = 300, **options) -> list[bytes]:
    """Return stored records with inherited evidence, copies and re-executions."""
    options = {"pattern": "inherited", "ids_per_record": 30, "branch_count": 4} | options
    generator = RecordGenerator(Workload(worker_count=worker_count, **options))
    lines = generator.generate_lines(generator.plan_executions())
    return list(encode_records(map(msgspec.json.decode, lines)))


def create_scratch_space(directory: Path) -> ScratchSpace:
    return ScratchSpace(
        NodeSettings(
            name="a", data_directory=str(directory), metadata_urls=(), reserved_disk_bytes=0
        )
    )


class FixedReplica:
    """One segment file that holds the batches in an order of its own."""

    def __init__(self, path: Path, batches: dict) -> None:
        self.path = path
        self.archive_path: str | None = None
        self.open_streams: list[replica_messages.OpenStream] = []
        self.located_batch_count = 0
        self.corruption_reports: list[str] = []
        self._record_count = sum(map(len, batches.values()))
        self._extents = {}
        with path.open("wb") as file:
            for batch_id in random.Random(path.name).sample(sorted(batches), len(batches)):
                data, record_count = pack_batch(batches[batch_id]), len(batches[batch_id])
                extent = (0, file.tell(), len(data), record_count, compute_checksum(data))
                self._extents[batch_id] = EXTENT.pack(*extent)
                file.write(data)
        self.handlers = {
            replica_messages.Locate: self._locate,
            replica_messages.CountRecords: self._count_records,
            Ping: lambda _: self._count_records(replica_messages.CountRecords([])),
            replica_messages.ListOpenStreamIds: self._list_open_stream_ids,
            replica_messages.ListOpenStreams: self._list_open_streams,
            replica_messages.ReportCorruption: self._report_corruption,
        }

    def flip_bit(self, fraction: float) -> None:
        with self.path.open("r+b") as file:
            offset = int(self.path.stat().st_size * fraction)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)

    async def _locate(self, request):
        if request.stream.is_final and self.archive_path:
            return replica_messages.Location(archive_path=self.archive_path)
        extents = [self._extents[batch_id] for batch_id in iterate_batches(request.batches)]
        self.located_batch_count += len(extents)
        return replica_messages.Location(extents=Extents(b"".join(extents), {0: str(self.path)}))

    async def _count_records(self, request):
        return [self._record_count for _ in request.stream_ids]

    async def _list_open_stream_ids(self, request):
        return [item.stream.stream_id for item in self.open_streams]

    async def _list_open_streams(self, request):
        return [item for item in self.open_streams if item.version > request.after_version]

    async def _report_corruption(self, request):
        self.corruption_reports.append(request.stream_id)


class ReduceCluster:
    """`prepare_child` runs in each forked process, with its endpoint, before it serves."""

    def __init__(
        self,
        directory: Path,
        records: list[bytes],
        prepare_child: Callable[[Endpoint], None] = lambda _: None,
        batch_size: int = 5,
        **settings,
    ) -> None:
        self.batches = {
            (ORIGINS[index % 2], index // 2): records[start : start + batch_size]
            for index, start in enumerate(range(0, len(records), batch_size))
        }
        self.replicas = {name: FixedReplica(directory / name, self.batches) for name in NODES}
        self._settings = settings
        self._prepare_child = prepare_child
        self.processes = {}

    def select(self, batches=None, stream: Stream = STREAM, **config) -> Selection:
        """Return a selection of `batches`, or of all batches."""
        if batches is None:
            origins = [origin for origin, _ in self.batches]
            batches = {origin: [0, origins.count(origin)] for origin in set(origins)}
        return Selection("run", RunConfig(**config), stream, batches, holders=NODES)

    def list_records(self, selection: Selection) -> list[bytes]:
        return [item for key in iterate_batches(selection.batches) for item in self.batches[key]]

    def pool_offline(self, selection: Selection, *, is_explained: bool = False, **options) -> bytes:
        """Return the JSON that the reducers must return for `selection` in a provisional read."""
        return self._run_offline(
            forkline.explain if is_explained else forkline.pool, [selection], options
        )

    def compare_offline(self, a: Selection, b: Selection, **options) -> bytes:
        """Return the JSON that the reducers must return for two open selections."""
        return self._run_offline(forkline.compare, [a, b], options)

    def _run_offline(self, function, selections: list[Selection], options: dict) -> bytes:
        record_sets = [list(map(decode_record, self.list_records(item))) for item in selections]
        run_options = msgspec.to_builtins(selections[0].config.get_pooling_options())
        document = msgspec.json.encode(function(*record_sets, **run_options | options))
        return document.replace(b'"run_id":null', b'"run_id":"run"')

    def send_signal(self, node: str, role: str, signal_number: int) -> None:
        os.kill(self.processes[Endpoint(node, role)].pid, signal_number)

    @asynccontextmanager
    async def start(self):
        """Yield a client on node ROOT_NODE."""
        load_kernels()
        self._listeners = {
            Endpoint(name, role): socket.create_server(("127.0.0.1", 0))
            for name in NODES
            for role in ROLES
        }
        self._addresses = {key: value.getsockname() for key, value in self._listeners.items()}
        for replica in self.replicas.values():
            replica.open_streams = []
        async with AsyncExitStack() as stack:
            for endpoint in [key for key in self._listeners if key.role != "replica"]:
                process = multiprocessing.get_context("fork").Process(
                    target=self._run_child, args=(endpoint,)
                )
                process.start()
                stack.callback(process.join)
                stack.callback(process.kill)
                self.processes[endpoint] = process
                self._listeners.pop(endpoint).close()
            for name, replica in self.replicas.items():
                context, listener = self._build_context(name), self._listeners[Endpoint(name)]
                server = await serve_peers(context, "replica", listener, replica.handlers)
                stack.callback(server.close)
            context = self._build_context(ROOT_NODE)
            with closing(context.transport):
                yield ReducerClient(context)

    def _run_child(self, endpoint: Endpoint) -> None:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        listener = self._listeners.pop(endpoint)
        for other_listener in self._listeners.values():
            other_listener.close()
        self._prepare_child(endpoint)
        context = self._build_context(endpoint.node)
        if endpoint.role == "archiver":
            asyncio.run(run_archiver(context, listener))
        else:
            asyncio.run(run_reducer(context, *share_listener(listener, 1), 0))

    def _build_context(self, name: str) -> NodeContext:
        async def resolve_address(endpoint):
            return self._addresses[endpoint]

        nodes = {
            node: Node(
                name=node,
                url="",
                addresses={role: self._addresses[Endpoint(node, role)] for role in ROLES},
            )
            for node in NODES
        }
        settings = NodeSettings(name=name, data_directory="", metadata_urls=(), **self._settings)
        peers = Peers(resolve_address, lambda endpoint: derive_key(None, b"", endpoint), None)
        directory = SimpleNamespace(nodes=nodes, listeners=[])
        return NodeContext(
            settings, b"", Registry(None), directory, peers, random.Random(0), time.time
        )


async def wait_until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


async def compare_selections(client, a, b, options) -> bytes:
    """Return the comparison of two selections as JSON."""
    return await client.evaluate_gate(GateRequest((a, b), options, needs_verdicts_only=True))
