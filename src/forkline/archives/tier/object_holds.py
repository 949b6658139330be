"""A hold on the objects of another cluster, which then deletes none of them.

A restored cluster holds those of its original, and a former owner those of the promoted copy.
A hold expires unless it is renewed, so a copy that was abandoned delays deletions only for a time.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec

from forkline.archives.tier.object_layout import HOLDS_DIRECTORY, ObjectLayout
from forkline.archives.tier.object_store import MissingObjectError, ObjectStore, read_whole_object
from forkline.errors import CorruptDataError, ObjectStoreError, UnavailableError
from forkline.metadata.model import decode_value, encode_value
from forkline.rpc.node_context import NodeContext

HOLD_SECONDS = 24 * 3600.0
RENEWAL_SECONDS = 600.0


class Hold(msgspec.Struct, frozen=True):
    expires_at: float  # Unix time


class ObjectHolds:
    """Each node writes its own holds, so none needs to know what the others have yet to copy."""

    def __init__(self, context: NodeContext, store: ObjectStore, layout: ObjectLayout) -> None:
        self._context = context
        self._store = store
        self.layout = layout
        self._renewed_at: dict[str, float] = {}  # Unix time by the original's ID; 0: not written
        self._has_listed_holds = False
        self._lock = asyncio.Lock()  # orders a restore's write of a hold and its deletion
        self._displaced_hold: tuple[str, float] | None = None  # its key and Unix time of renewal

    def add_original(self, cluster_id: str) -> None:
        """Have the next `renew_holds` hold the objects of `cluster_id`."""
        if cluster_id != self.layout.cluster_id:
            self._renewed_at.setdefault(cluster_id, 0.0)

    async def acquire_hold(self, cluster_id: str) -> None:
        """Raises `ObjectStoreError` unless the bucket has this node's hold on `cluster_id`."""
        if cluster_id != self.layout.cluster_id:
            async with self._lock:
                self.add_original(cluster_id)
                await self._renew_hold(cluster_id, HOLD_SECONDS / 2)

    async def renew_holds(self) -> None:
        for cluster_id in list(self._renewed_at):
            await self._renew_hold(cluster_id, RENEWAL_SECONDS)

    async def _renew_hold(self, cluster_id: str, max_age_seconds: float) -> None:
        now = self._context.get_unix_time()
        if abs(now - self._renewed_at[cluster_id]) >= max_age_seconds:
            content = encode_value(Hold(now + HOLD_SECONDS))
            await self._store.write_object(self._format_key(cluster_id), content)
            self._renewed_at[cluster_id] = now

    async def renew_displaced_hold(self, sequence: int) -> None:
        """Hold this cluster's objects, whose claim with `sequence` a promoted copy has taken over.

        Both clusters have the same ID and node names, so the key has `sequence` instead.
        """
        now, (key, renewed_at) = self._context.get_unix_time(), self._displaced_hold or ("", 0.0)
        if abs(now - renewed_at) >= RENEWAL_SECONDS:
            key = key or f"{self.layout.hold_directory}/former-owner-{sequence}"
            self._displaced_hold = key, renewed_at  # a write that fails can still take effect
            await self._store.write_object(key, encode_value(Hold(now + HOLD_SECONDS)))
            self._displaced_hold = key, now

    async def probe_write(self) -> None:
        """Raises `ObjectStoreError` if the bucket would refuse a former owner's hold now."""
        key = f"{HOLDS_DIRECTORY}/probe-{self.layout.cluster_id}"  # no cluster reads this key
        await self._store.write_object(key, encode_value(Hold(0.0)))
        await self._store.delete_object(key)

    async def release_displaced_hold(self) -> None:
        if self._displaced_hold:
            await self._store.delete_object(self._displaced_hold[0])
            self._displaced_hold = None

    async def add_earlier_holds(self) -> None:
        """Have `release_holds` also delete the holds that this node's earlier processes wrote."""
        if not self._has_listed_holds:
            for key in await self._store.list_keys(HOLDS_DIRECTORY):
                if key == self._format_key(cluster_id := key.split("/")[1]):
                    self.add_original(cluster_id)
            self._has_listed_holds = True

    async def release_holds(self, may_release: Callable[[], bool]) -> None:
        """Delete the holds while `may_release`, which can turn false during a deletion."""
        for cluster_id in list(self._renewed_at):
            async with self._lock:
                if not may_release():
                    return
                self._renewed_at[cluster_id] = 0.0  # a deletion that fails can still take effect
                await self._store.delete_object(self._format_key(cluster_id))
                if may_release():
                    del self._renewed_at[cluster_id]

    async def require_no_hold(self) -> None:
        """Raise `UnavailableError` while another cluster needs this cluster's objects."""
        for key in await self._store.list_keys(self.layout.hold_directory):
            with suppress(MissingObjectError):
                content = await read_whole_object(self._store, key)
                try:
                    hold = decode_value(content, Hold)
                except CorruptDataError:
                    raise ObjectStoreError(f"the hold {key!r} is damaged; delete it") from None
                if hold.expires_at > self._context.get_unix_time():
                    raise UnavailableError(f"another cluster has the hold {key!r}")
                await self._store.delete_object(key)

    def _format_key(self, cluster_id: str) -> str:
        name = f"{self.layout.cluster_id}-{self._context.settings.name}"
        return f"{ObjectLayout(cluster_id).hold_directory}/{name}"
