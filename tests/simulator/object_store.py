"""An object store that is slow, fails, hangs and damages data, and that checks its callers."""

import asyncio
import random
from collections.abc import AsyncIterator, Mapping
from contextlib import suppress
from typing import TYPE_CHECKING

from forkline.archives.tier.backup_segments import decode_segment, parse_segment_name
from forkline.archives.tier.object_layout import HOLDS_DIRECTORY, ObjectLayout
from forkline.archives.tier.object_store import MissingObjectError
from forkline.errors import CorruptDataError, ObjectStoreError
from forkline.metadata.model import Run, Stream, decode_value
from forkline.metadata.registry import RUNS_PREFIX
from forkline.records.formats.summary_format import SUMMARY_SUFFIX
from tests.simulator.checker import require
from tests.simulator.metadata import CLUSTER_ID
from tests.simulator.reducers import count_records, decode_archive

if TYPE_CHECKING:
    from tests.simulator.cluster import Cluster

OPERATIONS = ("write", "read", "list", "delete")
CHUNK_BYTES = 256
LAYOUT = ObjectLayout(CLUSTER_ID)


class ObjectServer:
    """The bucket. A write or a deletion can take effect after its caller has died or failed."""

    def __init__(self, cluster: "Cluster", rng: random.Random) -> None:
        self.objects: dict[str, bytes] = {}
        self.min_latency_seconds, self.max_latency_seconds = 0.001, 0.004
        self.refused_operations: set[str] = set()
        self.failure_probability = 0.0
        self.corruption_probability = 0.0  # of a write or a read
        self._cluster = cluster
        self._rng = rng
        self._displaced_contents: list[bytes] = []  # by `damage_object`
        self._written_contents: dict[str, bytes] = {}  # by key, deleted objects included
        self._verified_keys: set[str] = set()  # a node has read these to their ends, intact

    def find_intact_keys(self, stream: Stream) -> list[str]:
        directory = LAYOUT.format_stream_directory(stream.stream_id)
        digests = {key: _read_digest(self.objects[key]) for key in self._list_directory(directory)}
        return [key for key, digest in digests.items() if digest == stream.record_set_digest]

    def list_archive_keys(self) -> list[str]:
        return [key for key in self.objects if key.endswith(".archive")]

    def read_backup(self) -> dict[str, Run]:
        """Return the value that a restore would give each run. A damaged segment has none."""
        runs: dict[str, Run] = {}
        keys = self._list_directory(LAYOUT.segment_directory)
        for key in sorted(keys, key=lambda key: parse_segment_name(key).rank):
            with suppress(CorruptDataError):
                runs |= {run.run_id: run for run in decode_segment(self.objects[key])}
        return runs

    def list_undeleted_contents(self) -> list[bytes]:
        """Return all that no node has deleted."""
        return [*self.objects.values(), *self._displaced_contents]

    def damage_object(self, key: str, *, is_removal: bool) -> None:
        self._cluster.record_event("damaged_object", key)
        content = self.objects.pop(key)
        self._displaced_contents.append(content)
        if not is_removal:
            self.objects[key] = self._flip_bit(content)

    async def inject_faults(self) -> None:
        """Change the faults at random times, until this task is cancelled."""
        rng, may_lose_objects = self._rng, self._rng.random() < 0.1
        try:
            while True:
                await asyncio.sleep(rng.expovariate(1 / 0.3))
                self.max_latency_seconds = rng.choice((0.004, 0.004, 0.004, 0.05, 1))
                self.refused_operations = {*rng.sample(OPERATIONS, rng.choice((0, 0, 0, 0, 1, 4)))}
                self.failure_probability = rng.choice((0, 0, 0.3))
                self.corruption_probability = rng.choice((0, 0, 0.3))
                if may_lose_objects and (keys := self.list_archive_keys()):
                    self.damage_object(rng.choice(keys), is_removal=rng.random() < 0.5)
        finally:
            self.max_latency_seconds, self.refused_operations = 0.004, set()
            self.failure_probability = self.corruption_probability = 0

    def check_metadata_writes(self, writes: Mapping[str, bytes | None]) -> None:
        values = (value for key, value in writes.items() if value and key.startswith(RUNS_PREFIX))
        for stream in (stream for value in values for stream in decode_value(value, Run).streams):
            if stored := stream.stored_object:
                require(stored.key in self._verified_keys, f"{stored.key} was never read back")

    async def write_object(self, key: str, content: bytes) -> None:
        if key.endswith(SUMMARY_SUFFIX):  # several replicas can upload one summary
            is_same = self._written_contents.get(key, content) == content
            self._check(is_same, f"{key} is written twice, with different bytes")
        elif key != LAYOUT.claim_key and not key.startswith(f"{HOLDS_DIRECTORY}/"):
            self._check(key not in self._written_contents, f"{key} is written twice")
        self._written_contents[key] = content
        await self._send_request("write", self.objects.__setitem__, key, self._transmit(content))

    async def read_object(self, key: str) -> AsyncIterator[bytes]:
        await self._send_request("read")
        if key not in self.objects:
            raise MissingObjectError(f"no object {key}")
        content = self._transmit(self.objects[key])
        for offset in range(0, len(content), CHUNK_BYTES):
            if self._rng.random() < self.failure_probability / 4:
                raise ObjectStoreError("injected reset of the connection")
            yield content[offset : offset + CHUNK_BYTES]
        if _read_digest(content):
            self._verified_keys.add(key)

    async def list_keys(self, directory: str) -> list[str]:
        await self._send_request("list")
        return self._list_directory(directory)

    async def delete_object(self, key: str) -> None:
        is_deleted = any(
            run.has_tombstone and key.startswith(LAYOUT.format_stream_directory(f"{run_id}#"))
            for run_id, run in self._cluster.checker.runs.items()
        )
        is_metadata = key.startswith((LAYOUT.segment_directory, f"{HOLDS_DIRECTORY}/"))
        self._check(is_deleted or is_metadata, f"{key} is deleted without a tombstone")
        await self._send_request("delete", self.objects.pop, key, None)

    async def _send_request(self, operation: str, *change: object) -> None:
        latency_seconds = self._rng.uniform(self.min_latency_seconds, self.max_latency_seconds)
        is_refused = operation in self.refused_operations
        has_failed = self._rng.random() < self.failure_probability
        if change and not is_refused and not (has_failed and self._rng.random() < 0.5):
            delay_seconds = self._rng.uniform(0, 0.5) if has_failed else latency_seconds / 2
            self._cluster.controller.call_later(delay_seconds, *change)
        await asyncio.sleep(latency_seconds)
        if is_refused or has_failed:
            raise ObjectStoreError(f"injected failure of a {operation}")
        self._cluster.record_event(f"{operation} object")

    def _check(self, condition: bool, message: str) -> None:
        """Fail the simulation, whatever the calling process does with exceptions."""
        if not condition:
            self._cluster.controller.call_soon(require, False, message)

    def _list_directory(self, directory: str) -> list[str]:
        return sorted(key for key in self.objects if key.startswith(f"{directory}/"))

    def _transmit(self, content: bytes) -> bytes:
        is_damaged = content and self._rng.random() < self.corruption_probability
        return self._flip_bit(content) if is_damaged else content

    def _flip_bit(self, content: bytes) -> bytes:
        bit = 1 << self._rng.randrange(8 * len(content))
        return (int.from_bytes(content) ^ bit).to_bytes(len(content))


class SimulatedObjectStore:
    """One replica process's `ObjectStore`. A triggered fault can strike after each request."""

    def __init__(self, cluster: "Cluster", server: ObjectServer, process_name: str) -> None:
        self.list_keys = server.list_keys
        self._server = server
        self._notify = lambda event: cluster.notify(event, process_name)

    async def write_object(self, key: str, content: bytes | AsyncIterator[bytes]) -> None:
        chunks = [content] if isinstance(content, bytes) else [chunk async for chunk in content]
        await self._server.write_object(key, b"".join(chunks))
        if key.endswith(".archive"):
            self._notify("write object")

    async def read_object(self, key: str) -> AsyncIterator[bytes]:
        async for chunk in self._server.read_object(key):
            yield chunk
        if key.endswith(".archive"):
            self._notify("read object")

    async def iterate_keys(self, directory: str) -> AsyncIterator[list[str]]:
        for key in await self._server.list_keys(directory):
            yield [key]

    async def delete_object(self, key: str) -> None:
        await self._server.delete_object(key)
        if key.endswith(".archive"):
            self._notify("delete object")


def _read_digest(content: bytes) -> str:
    try:
        return count_records(decode_archive(content)).record_set_digest
    except CorruptDataError:
        return ""
