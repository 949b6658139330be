"""Finding the objects that the bucket lacks at a node's start, without a download.

The node can have started on an incomplete copy of its prefix, and the old prefix may be deleted.
"""

import asyncio
from array import array

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_reconciler import ObjectReconciler
from forkline.archives.tier.object_store import ObjectStore
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.metadata.model import Run
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext

PAGE_SIZE = 200
PAGE_INTERVAL_SECONDS = 0.05  # leaves most of the replica's time to requests


class ObjectInventory:
    """Compares this node's streams with one listing of the archives, once for each process."""

    def __init__(
        self,
        context: NodeContext,
        witness: Witness,
        store: ObjectStore,
        layout: ObjectLayout,
        monitor: ObjectStoreMonitor,
        reconciler: ObjectReconciler,
    ) -> None:
        self._context = context
        self._witness = witness
        self._store = store
        self._layout = layout
        self._monitor = monitor
        self._reconciler = reconciler
        self._cursor: str | None = ""  # the ID of the last compared run. None: all are compared
        self._key_hashes: NDArray[np.uint64] | None = None  # sorted

    async def find_missing(self) -> None:
        """Report each absent object to the reconciler. After an error, the next call continues."""
        while self._cursor is not None and self._witness.has_metadata_copy:
            await self._monitor.wait_until_usable()
            runs = await self._witness.list_runs(self._cursor, PAGE_SIZE)
            for run in runs:
                await self._check_run(run)
            self._cursor = runs[-1].run_id if runs else None
            await asyncio.sleep(PAGE_INTERVAL_SECONDS)
        self._key_hashes = None

    async def _check_run(self, run: Run) -> None:
        streams = () if run.is_deleted else self._context.directory.reassign_streams(run).streams
        for stream in streams:
            stored, is_own = stream.stored_object, self._context.settings.name in stream.replicas
            if stored and is_own and not self._layout.is_foreign(stored):
                directory = self._layout.format_stream_directory(stream.stream_id)
                # An upload can have followed the first listing.
                if not (
                    await self._was_listed(stored.key)
                    or stored.key in await self._store.list_keys(directory)
                ):
                    self._reconciler.report_failure(run.run_id, stored)

    async def _was_listed(self, key: str) -> bool:
        if self._key_hashes is None:
            hashes = array("Q")
            async for keys in self._store.iterate_keys(self._layout.archive_directory):
                hashes.extend(_hash_key(item) for item in keys if item.endswith(".archive"))
            self._key_hashes = np.sort(np.frombuffer(hashes, np.uint64))
        key_hash = np.uint64(_hash_key(key))
        index = int(self._key_hashes.searchsorted(key_hash))
        return index < len(self._key_hashes) and bool(self._key_hashes[index] == key_hash)


def _hash_key(key: str) -> int:
    return xxh3_64_intdigest(key.encode())
