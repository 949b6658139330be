"""A linearizable store behind the simulated network, so a commit can land late or unreported."""

import asyncio
import errno
import random
from collections.abc import AsyncIterator, Callable, Iterable, Mapping
from typing import Any, NamedTuple

import msgspec

from forkline.errors import StorageFullError, UnavailableError
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.quota import StoreUsage
from forkline.metadata.registry import CLUSTER_ID_KEY, GENERATION_KEY, decode_generation
from forkline.metadata.store import Entry, Snapshot
from forkline.replication.witness.witness_store import HEADER_KEY, WITNESS_FILE_NAME
from tests.simulator.disk import SimulatedDisk, resolve_future
from tests.simulator.event_loop import Handle, ProcessLoop
from tests.simulator.network import Network

CLUSTER_ID = b"simulated"
METADATA_NAME = "metadata"
TIMEOUT_SECONDS = 0.5

Writes = Mapping[str, bytes | None]


class StoreImage(NamedTuple):
    entries: dict[str, Entry]
    revision: int


class MetadataServer:
    """`observe` receives the writes of each commit, and the entries that they replaced."""

    def __init__(
        self,
        loop: ProcessLoop,
        rng: random.Random,
        observe: Callable[[Writes, Mapping[str, Entry]], None],
    ) -> None:
        self.loop = loop
        self.entries: dict[str, Entry] = {CLUSTER_ID_KEY: Entry(CLUSTER_ID_KEY, CLUSTER_ID, 2)}
        self.revision = 2
        self.was_replaced = False
        self.usage: StoreUsage | None = None
        # That a successful commit is reported as a failed comparison, or as an unknown outcome.
        self.ambiguity_probability = 0.0
        self._rng = rng
        self._observe = observe

    def take_image(self) -> StoreImage:
        return StoreImage(self.entries.copy(), self.revision)

    def load_image(self, image: StoreImage) -> None:
        self.entries, self.revision = image.entries.copy(), image.revision
        self.was_replaced = True

    def get_entry(self, key: str) -> Entry | None:
        return self.entries.get(key)

    def get_generation_entries(self) -> tuple[Entry | None, Entry | None]:
        return self.get_entry(CLUSTER_ID_KEY), self.get_entry(GENERATION_KEY)

    def is_in_order(self) -> bool:
        cluster, generation = self.get_generation_entries()
        return cluster is not None and decode_generation(generation).state == "current"

    def list_prefix(
        self, prefix: str, after: str = "", limit: int = 0, min_revision: int = 0
    ) -> Snapshot:
        keys = sorted(key for key in self.entries if key.startswith(prefix) and key > after)
        keys = [key for key in keys if self.entries[key].revision >= min_revision]
        return Snapshot([self.entries[key] for key in keys[: limit or None]], self.revision)

    def commit(self, expected_revisions: Mapping[str, int], writes: Writes) -> object:
        for key, revision in expected_revisions.items():
            if (self.entries[key].revision if key in self.entries else 0) != revision:
                return None
        self.revision += 1
        replaced = {key: self.entries[key] for key in writes if key in self.entries}
        for key, value in writes.items():
            if value is None:
                self.entries.pop(key, None)
            else:
                self.entries[key] = Entry(key, value, self.revision)
        self._observe(writes, replaced)
        if self._rng.random() < self.ambiguity_probability:
            return self._rng.choice((None, UnavailableError("the metadata leader changed")))
        return self.revision


class SimulatedStore:
    """One process's `KeyValueStore`. A duplicated request stands for a retry or a hedge."""

    def __init__(self, server: MetadataServer, network: Network, loop: ProcessLoop) -> None:
        self._server = server
        self._network = network
        self._loop = loop

    async def get(self, key: str) -> Entry | None:
        return await self._call("get", self._server.get_entry, key)

    async def list_prefix(
        self, prefix: str, *, after: str = "", limit: int = 0, min_revision: int = 0
    ) -> Snapshot:
        return await self._call(
            "list", self._server.list_prefix, prefix, after, limit, min_revision
        )

    async def list_range(self, first_key: str, last_key: str, limit: int) -> list[Entry]:
        entries, _ = await self.list_prefix("forkline/")
        return [entry for entry in entries if first_key <= entry.key <= last_key][:limit]

    async def iterate_keys(self, prefix: str) -> AsyncIterator[list[str]]:
        yield [entry.key for entry in (await self.list_prefix(prefix)).entries]

    async def count_prefix(self, prefix: str) -> int:
        return len((await self._call("count", self._server.list_prefix, prefix)).entries)

    async def commit(self, expected_revisions: Mapping[str, int], writes: Writes) -> int | None:
        return await self._call("commit", self._server.commit, expected_revisions, writes)

    async def require_writable(self) -> None:
        await self._call("probe", self._server.commit, {"forkline/": 1}, {"forkline/": b""})

    async def require_headroom(self) -> None:
        if (usage := self._server.usage) and not usage.has_headroom:
            raise MetadataQuotaError(usage.format_warning())

    async def read_usage(self) -> StoreUsage | None:
        return self._server.usage

    def get_refusal(self) -> None:
        """The simulated store has no logins."""

    async def list_failing_urls(self) -> list[str]:
        return []

    async def compact(self) -> None:
        """The simulated store keeps no superseded revisions."""

    async def close(self) -> None:
        """The simulated store holds no connections."""

    def _call(self, kind: str, operation: Callable[..., object], *arguments: Any) -> Any:
        future = self._loop.create_future()
        if self._loop.is_alive:
            timer = self._loop.call_later(TIMEOUT_SECONDS, _expire, future)
            delivery = (self._execute, kind, future, timer, operation, arguments)
            self._network.send(self._loop.name, self._server.loop, kind, b"", *delivery)
            self._network.notify(kind, self._loop.name)
        return future

    def _execute(
        self,
        kind: str,
        future: asyncio.Future[Any],
        timer: Handle,
        operation: Callable[..., object],
        arguments: tuple[Any, ...],
    ) -> None:
        delivery = (_finish, future, timer, operation(*arguments))
        self._network.send(METADATA_NAME, self._loop, f"reply {kind}", b"", *delivery)


class SimulatedTable:
    """A `SortedTable` in one file of the simulated disk, which each write replaces atomically."""

    def __init__(self, disk: SimulatedDisk, write_history: list[Writes]) -> None:
        self._write_history = write_history
        self._disk = disk
        self._entries: dict[str, bytes] | None = None

    def scan(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        entries = self._load()
        return {key: entries[key] for key in sorted(k for k in entries if start <= k < end)[:limit]}

    def write(self, changes: Writes) -> None:
        entries = {k: v for k, v in {**self._load(), **changes}.items() if v is not None}
        temporary_path = f"{WITNESS_FILE_NAME}.partial"
        self._disk.remove(temporary_path)
        try:
            self._disk.write(temporary_path, 0, [msgspec.msgpack.encode(entries)])
        except OSError as error:
            if error.errno == errno.ENOSPC:
                raise StorageFullError(str(error)) from error
            raise
        self._disk.rename(temporary_path, WITNESS_FILE_NAME)
        self._disk.sync(".")
        self._entries = entries
        if HEADER_KEY in changes:  # otherwise no copy has changed either
            self._write_history.append(changes)

    def verify_structure(self) -> None:
        """The simulated table has no index."""

    def verify_free_pages(self, after_number: int) -> None:
        """The simulated table has no pages."""

    def drop_caches(self) -> None:
        """The simulator does not corrupt the table."""

    def read_values(self, keys: Iterable[str]) -> dict[str, bytes]:
        entries = self._load()
        return {key: entries[key] for key in keys if key in entries}

    def discard(self) -> None:
        raise AssertionError("the simulator does not corrupt the table")

    def _load(self) -> dict[str, bytes]:
        if self._entries is None:
            [content] = self._disk.read_ranges(WITNESS_FILE_NAME, [(0, 2**30)])
            self._entries = msgspec.msgpack.decode(content) if content else {}
        return self._entries


def _finish(future: asyncio.Future[Any], timer: Handle, outcome: object) -> None:
    timer.cancel()
    resolve_future(future, outcome)


def _expire(future: asyncio.Future[Any]) -> None:
    resolve_future(future, UnavailableError("the metadata store timed out"))
