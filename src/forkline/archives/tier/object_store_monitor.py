"""Whether the object store answers, and whether it is the one that the cluster uses."""

import asyncio
import logging

from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_ownership import ObjectOwnership
from forkline.archives.tier.object_store import MissingObjectError, ObjectStore, read_whole_object
from forkline.errors import ObjectStoreError, UnavailableError
from forkline.replication.replica_messages import ClaimObjects
from forkline.rpc.node_context import NodeContext
from forkline.utils.concurrency import repeat_forever

STORE_ID_KEY = "forkline/object_store_id"
PROBE_INTERVAL_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 10.0
PEER_CHECK_SECONDS = 0.1

logger = logging.getLogger(__name__)


class ObjectStoreMonitor:
    """Reads the cluster's marker object and its claim periodically.

    The first node with an object store writes a marker with a random name, and commits that name
    to the metadata store. A node with another `--object-store-url` finds no marker. It then uploads
    nothing that its peers could not read, and does not take the cluster's objects for lost.
    """

    def __init__(
        self,
        context: NodeContext,
        store: ObjectStore,
        layout: ObjectLayout,
        ownership: ObjectOwnership,
    ) -> None:
        self.error: str | None = None  # of the last probe
        self.write_refusal: str | None = None  # why this node may only read
        self._ownership = ownership
        self._context = context
        self._store = store
        self._layout = layout
        self._store_id: bytes | None = None
        self._is_usable = asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_forever(self.probe_marker, PROBE_INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._ownership.add_peers, PEER_CHECK_SECONDS))

    async def take_ownership(self, request: ClaimObjects) -> None:
        await self._ownership.take_ownership()
        await self.probe_marker()

    @property
    def is_usable(self) -> bool:
        return self._is_usable.is_set()

    async def wait_until_usable(self) -> None:
        """Wait until the object store answers, and this node may write and delete objects."""
        await self._is_usable.wait()

    def require_no_error(self) -> None:
        """Raise the last probe's error, so that the caller need not wait for a timeout."""
        if self.error:
            raise ObjectStoreError(self.error)

    async def probe_marker(self) -> None:
        """Raise `UnavailableError` unless the object store returns the marker now."""
        try:
            self._store_id = self._store_id or await self._load_store_id()
            refusal = await self._read_marker(self._layout.format_marker_key(self._store_id))
        except ObjectStoreError as error:
            if self.error is None:
                logger.warning("%s", error)
            self.error = str(error)
            self._is_usable.clear()
            raise
        except UnavailableError:  # of the metadata store, which reads of objects do not need
            self.error = None
            raise
        self.error, self.write_refusal = None, refusal
        if refusal:
            self._is_usable.clear()
        else:
            self._is_usable.set()

    async def _load_store_id(self) -> bytes:
        registry = self._context.registry
        if entry := await registry.store.get(STORE_ID_KEY):
            return entry.value
        store_id = self._context.rng.randbytes(8)
        await self._store.write_object(self._layout.format_marker_key(store_id), b"")
        if not await registry.commit({STORE_ID_KEY: 0}, {STORE_ID_KEY: store_id}):
            raise UnavailableError("another node has committed its marker")
        return store_id

    async def _read_marker(self, key: str) -> str | None:
        """Return the new `write_refusal`."""
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                await read_whole_object(self._store, key)
                return await self._ownership.find_refusal()
        except TimeoutError:
            raise ObjectStoreError(
                f"the object store has not answered within {PROBE_TIMEOUT_SECONDS:g} s"
            ) from None
        except MissingObjectError:
            raise ObjectStoreError(
                f"the object store {self._context.settings.object_store_url} lacks this cluster's "
                f"marker {key!r}. Correct --object-store-url, or copy the cluster's objects there; "
                "if they are lost, create an empty object with that key"
            ) from None
