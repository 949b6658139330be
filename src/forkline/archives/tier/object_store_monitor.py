"""Whether the object store answers, and whether it is the one that the cluster uses."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from forkline.archives.tier.location_check import (
    CheckLocation,
    compare_locations,
    get_store_url,
)
from forkline.archives.tier.object_holds import ObjectHolds
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_ownership import FOREIGN_OWNER_MESSAGE, ObjectOwnership
from forkline.archives.tier.object_store import MissingObjectError, ObjectStore, read_whole_object
from forkline.errors import ConflictError, ObjectStoreError, UnavailableError
from forkline.replication.replica_messages import ClaimObjects
from forkline.rpc.node_context import NodeContext
from forkline.utils.concurrency import repeat_forever

STORE_ID_KEY = "forkline/object_store_id"
PROBE_INTERVAL_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 10.0
PEER_CHECK_SECONDS = 0.1
UNREADABLE_CLAIM_ADVICE = (
    "if only that object stays unreadable, run `forkline cluster promote`, unless another cluster "
    "with this ID uses the same prefix or will be started again"
)

logger = logging.getLogger(__name__)


class _Marker(NamedTuple):
    store_id: bytes = b""  # empty: the metadata store names no marker yet
    revision: int = 0


class ObjectStoreMonitor:
    """Reads the cluster's marker object and its claim periodically.

    The metadata store names a marker with a random name. A node with another `--object-store-url`
    finds no marker. It then uploads nothing that its peers could not read, and does not take the
    cluster's objects for lost.

    A copy of the prefix has the marker too. So a process writes and deletes only once most nodes
    have its URL, and its bucket has a marker that is newer than the process. A marker is
    committed only if most nodes can read it. None is deleted, because a metadata store that returns
    to an earlier state names an earlier one.
    """

    def __init__(
        self,
        context: NodeContext,
        store: ObjectStore,
        layout: ObjectLayout,
        ownership: ObjectOwnership,
        holds: ObjectHolds,
    ) -> None:
        self.error: str | None = None  # of the last probe
        self.write_refusal: str | None = None  # why this node may only read
        self._ownership = ownership
        self._holds = holds
        self._context = context
        self._store = store
        self._layout = layout
        self._marker = _Marker()  # as last read from the metadata store
        self._initial_store_id: bytes | None = None  # at this process's first read
        self._new_store_id = b""  # of a marker that this process has written, to commit it
        self._has_common_url = False
        self._is_usable = asyncio.Event()
        self._may_delete = asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_forever(self.probe_marker, PROBE_INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._ownership.add_peers, PEER_CHECK_SECONDS))
            group.create_task(repeat_forever(self._hold_without_metadata, PROBE_INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._finish_takeover, PROBE_INTERVAL_SECONDS))

    async def _finish_takeover(self) -> None:
        if self.is_usable:
            await self._ownership.finish_takeover(self._probe_write, PROBE_INTERVAL_SECONDS)

    async def _probe_write(self) -> None:
        async with _limit_probe_time():
            await self._holds.probe_write()

    async def _hold_without_metadata(self) -> None:
        """No probe reaches the claim in an outage of etcd, which may prompt a copy's promotion."""
        async with _limit_probe_time():
            sequence = await self._ownership.find_takeover(2 * PROBE_INTERVAL_SECONDS)
            if sequence is not None:
                await self._holds.renew_displaced_hold(sequence)

    async def take_ownership(self, request: ClaimObjects) -> None:
        """Raises `ConflictError` if a node has another location, which may be the original's."""
        marker = await self._read_marker()
        store_id = await self._write_marker()
        comparison = await compare_locations(
            self._context, self._layout.format_marker_key(store_id)
        )
        if comparison.other_names:
            raise ConflictError(
                f"{self._describe_other_urls(comparison.other_names)}; give every node the same "
                "--object-store-url and endpoint, and promote the cluster again"
            )
        await self._commit_marker(store_id, marker)
        is_unreadable = await self.is_unreadable(self._layout.claim_key)
        await self._ownership.take_ownership(comparison.silent_names, is_unreadable=is_unreadable)
        self._has_common_url = True
        await self.probe_marker()

    async def check_location(self, request: CheckLocation) -> bool:
        if request.url != get_store_url(self._context):
            return False
        try:
            if request.key is not None:
                await read_whole_object(self._store, request.key)
        except (MissingObjectError, ObjectStoreError):
            return False
        return True

    @property
    def is_usable(self) -> bool:
        return self._is_usable.is_set()

    @property
    def may_have_lost_history(self) -> bool:
        """Whether the bucket may have later metadata than the cluster, as after older disks."""
        return self._ownership.was_excluded or not self.is_usable

    async def wait_until_usable(self) -> None:
        """Wait until the object store answers, and this node may write and delete objects."""
        await self._is_usable.wait()

    async def wait_until_deletable(self) -> None:
        """Like `wait_until_usable`, but a full bucket may refuse the renewal of the claim."""
        await self._may_delete.wait()

    def require_no_error(self) -> None:
        """Raise the last probe's error, so that the caller need not wait for a timeout."""
        if self.error:
            raise ObjectStoreError(self.error)

    async def require_marker(self) -> None:
        """Raise `UnavailableError` unless this node's bucket has the cluster's marker now."""
        async with _limit_probe_time():
            if not (await self._read_marker()).store_id:
                raise UnavailableError("the cluster has written no marker to its object store yet")

    async def is_unreadable(self, key: str) -> bool:
        """Return whether two reads of an object fail, although the marker is read after each.

        MinIO answers 503 for an object with a changed bit, as it does in an outage.

        Raises:
            UnavailableError: the marker cannot be read either.
        """
        for _ in range(2):
            with suppress(ObjectStoreError):
                with suppress(MissingObjectError):
                    async for _chunk in self._store.read_object(key):
                        pass
                return False
            await self.require_marker()
        return True

    async def require_ownership(self) -> None:
        """Raise `UnavailableError` unless this node may delete objects now.

        `is_usable` is as old as the last probe, which can precede a pause of this process.
        """
        await self.require_marker()
        if await self._ownership.read_own_claim() is None:
            raise ObjectStoreError(FOREIGN_OWNER_MESSAGE)

    async def require_unshared_objects(self) -> None:
        """Like `require_ownership`, and no other cluster may need the archives."""
        await self.require_ownership()
        await self._ownership.require_no_recent_takeover()
        await self._holds.require_no_hold()

    async def probe_marker(self) -> None:
        """Raise `UnavailableError` unless the object store returns the marker now."""
        try:
            async with _limit_probe_time():
                refusal, may_delete = await self._find_write_refusal(await self._read_marker())
        except ObjectStoreError as error:
            if self.error is None:
                logger.warning("%s", error)
            self.error = str(error)
            self._is_usable.clear()
            self._may_delete.clear()
            raise
        except UnavailableError:  # of the metadata store or of peers; reads do not need those
            self.error = None
            raise
        self.error, self.write_refusal = None, refusal
        for event, is_set in (self._is_usable, not refusal), (self._may_delete, may_delete):
            (event.set if is_set else event.clear)()

    async def _find_write_refusal(self, marker: _Marker) -> tuple[str | None, bool]:
        """Replace the marker and renew the claim if that is due, unless this node may not write.

        Also return whether it may delete objects. A full bucket refuses the renewal and the marker.
        Its own claim must then name this node, so that no other cluster can own that location.
        """
        try:
            claim = await self._ownership.read_own_claim()
        except ObjectStoreError as error:  # the claim may name another owner
            if not marker.store_id:
                raise
            await self._require_object(marker)
            self._ownership.was_excluded = True
            return f"{error}; {UNREADABLE_CLAIM_ADVICE}", False
        with suppress(ObjectStoreError):  # the next probe repeats it
            if claim is not None:
                await self._holds.release_displaced_hold()
            elif (sequence := self._ownership.displaced_sequence) is not None:
                await self._holds.renew_displaced_hold(sequence)
        if claim is None:
            return FOREIGN_OWNER_MESSAGE, False
        if not self._has_common_url:
            if refusal := await self._find_minority_refusal(None):
                return refusal, False
            self._has_common_url = True
        has_new_marker = False
        try:
            if marker.store_id in (b"", self._initial_store_id):
                store_id = self._new_store_id = self._new_store_id or await self._write_marker()
                key = self._layout.format_marker_key(store_id)
                if refusal := await self._find_minority_refusal(key):
                    return refusal, False
                try:
                    await self._commit_marker(store_id, marker)
                except UnavailableError:  # a marker that a peer has just committed serves as well
                    if (await self._read_marker()).store_id == marker.store_id:
                        raise
            has_new_marker = True
            await self._ownership.renew_claim(claim)
        except ObjectStoreError as error:  # a bucket that refuses writes can still be read
            if self.write_refusal != str(error):
                logger.warning("%s", error)
            return str(error), has_new_marker or self._ownership.is_published(claim)
        return None, True

    async def _find_minority_refusal(self, new_key: str | None) -> str | None:
        same_names, other_names, _ = await compare_locations(self._context, new_key)
        if len(other_names) < len(same_names):
            return None
        return (
            f"{self._describe_other_urls(other_names)}; correct --object-store-url or the endpoint"
        )

    def _describe_other_urls(self, names: list[str]) -> str:
        settings = self._context.settings
        return (
            f"nodes {', '.join(names)} do not read the object store of node {settings.name}, "
            f"{settings.object_store_url}"
        )

    async def _write_marker(self) -> bytes:
        store_id = self._context.rng.randbytes(8)
        await self._store.write_object(self._layout.format_marker_key(store_id), b"")
        return store_id

    async def _commit_marker(self, store_id: bytes, previous: _Marker) -> None:
        conditions = {STORE_ID_KEY: previous.revision}
        if not await self._context.registry.commit(conditions, {STORE_ID_KEY: store_id}):
            raise UnavailableError("another node has committed its marker")

    async def _read_marker(self) -> _Marker:
        """Return the marker that the metadata store names. Raises unless the bucket has it.

        While the metadata store is down, the last known marker shows whether the bucket is too.
        """
        try:
            entry = await self._context.registry.store.get(STORE_ID_KEY)
        except UnavailableError:
            await self._require_object(self._marker)
            raise
        self._marker = marker = _Marker(entry.value, entry.revision) if entry else _Marker()
        if self._initial_store_id is None:
            self._initial_store_id = marker.store_id
        await self._require_object(marker)
        return marker

    async def _require_object(self, marker: _Marker) -> None:
        if not marker.store_id:
            return
        key = self._layout.format_marker_key(marker.store_id)
        try:
            await read_whole_object(self._store, key)
        except MissingObjectError:
            raise ObjectStoreError(
                f"the object store {self._context.settings.object_store_url} lacks this cluster's "
                f"marker {key!r}. Correct --object-store-url, or copy the cluster's objects there; "
                "if they are lost, create an empty object with that key"
            ) from None


@asynccontextmanager
async def _limit_probe_time() -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            yield
    except TimeoutError:
        raise ObjectStoreError(
            f"the object store has not answered within {PROBE_TIMEOUT_SECONDS:g} s"
        ) from None
