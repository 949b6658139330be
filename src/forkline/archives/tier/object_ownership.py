"""Which of the clusters with one ID may write and delete its objects.

A cluster that starts on copies of another's data directories has the original's ID and metadata. So
the bucket holds a claim that names the owner's directories, and the owner renews it periodically.
Every claim is committed to the metadata store first. A node is part of the owner in these cases:

    The bucket has no claim, or its claim names the node's mounted directory.
    The store's claim names that directory, and is not behind the bucket's. Peers add new disks.

Otherwise only `forkline cluster promote` makes it one. No timeout does: nodes on copies of block
devices cannot be distinguished from nodes that have all rebooted, and their original may only be
stopped. journal/archive-tier.md has the options.

A promotion can be a mistake. A former owner that still runs therefore holds the objects, and the
new owner deletes none until the former one has had the time to write that hold. That time counts
only while the bucket accepts writes.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_store import MissingObjectError, ObjectStore, read_whole_object
from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata.change_log import SERIES_KEY
from forkline.metadata.model import decode_value, encode_value
from forkline.metadata.registry import get_revision
from forkline.replication.checkpoints import read_checkpoint
from forkline.replication.disks.hosts import ProcessIdentity
from forkline.rpc.node_context import NodeContext

CLAIM_KEY = "forkline/object_store_claim"
PENDING_TAKEOVER_KEY = "forkline/object_store_takeover"  # until the former owner could write a hold
RENEWAL_SECONDS = 60.0
TAKEOVER_STEP = 2**32  # of `Claim.sequence`; the former owner's renewals never catch up
TAKEOVER_GRACE_SECONDS = 10.0  # several probes of the former owner
FOREIGN_OWNER_MESSAGE = (
    "the cluster only reads its objects, because it may be a copy of their owner: all nodes have "
    "rebooted, or their data directories were copied. Run `forkline cluster promote`, unless "
    "another cluster with this ID uses the same prefix or will be started again"
)


class _Directory(NamedTuple):
    inode: str
    boot_id: str
    device: int


class Claim(msgspec.Struct, frozen=True):
    generation_number: int  # a recovery of the metadata can lose the sequence
    sequence: int
    directories: list[_Directory]
    # The nodes that were down at a takeover, with their epochs. Until such a node starts again, the
    # store has its directory in the former owner.
    absent_epochs: dict[str, int] = {}


class ClaimState(NamedTuple):
    published: Claim | None
    stored: Claim | None
    revision: int  # of `stored`
    is_renewal_due: bool


class ObjectOwnership:
    """Checks and renews this cluster's claim to its directory in the bucket."""

    def __init__(
        self,
        context: NodeContext,
        store: ObjectStore,
        layout: ObjectLayout,
        process: ProcessIdentity,
    ) -> None:
        # While another cluster has taken over from this node's: the sequence of its last claim.
        self.displaced_sequence: int | None = None
        self.was_excluded = False  # whether any read has failed to find this node in the owner
        self._context = context
        self._registry = context.registry
        self._store = store
        self._key = layout.claim_key
        self._directory = _identify_directory(process)
        self._published: Claim | None = None  # the bucket's claim at the last read
        self._changed_at = asyncio.get_running_loop().time()  # of `_published`
        self._stored: Claim | None = None  # the store's claim at the last read
        self._stored_read_at = -math.inf
        self._takeover_number = 0  # changes at each takeover
        self._takeover_seen_at = -math.inf
        self._listed_nodes: object = None  # `NodeDirectory.nodes` at the last `add_peers`

    async def read_own_claim(self) -> ClaimState | None:
        """Return None if this node is no part of the owner."""
        # In this order, a peer's concurrent renewal leaves the store's claim the later one.
        published, now = await self._read_published(), asyncio.get_running_loop().time()
        if published != self._published:
            self._published, self._changed_at = published, now
        if published and (number := published.sequence // TAKEOVER_STEP) != self._takeover_number:
            self._takeover_number, self._takeover_seen_at = number, now
        stored, revision = await self._read_stored()
        claims = [published] if published else []
        is_current = published is None or (
            self._registry.generation.number,
            stored.sequence if stored else 0,
        ) >= (published.generation_number, published.sequence)
        claims += [stored] if stored and is_current else []
        if published and all(self._directory not in claim.directories for claim in claims):
            # A copy's store has the directories of its original, so a copy is never displaced.
            is_displaced = stored is not None and self._directory in stored.directories
            self.displaced_sequence = stored.sequence if stored and is_displaced else None
            self.was_excluded = True
            return None
        self.displaced_sequence = None
        is_named = published is None or self._directory in published.directories
        if stored and not is_named and stored.sequence // TAKEOVER_STEP > self._takeover_number:
            self._takeover_seen_at = now  # The former owner cannot see this takeover yet.
        is_complete = stored and published and stored.directories == published.directories
        is_due = not (is_complete and is_current) or now > self._changed_at + RENEWAL_SECONDS
        return ClaimState(published, stored, revision, is_due)

    async def find_takeover(self, max_age_seconds: float) -> int | None:
        """Like `displaced_sequence`, once the store has not answered for `max_age_seconds`."""
        stored, now = self._stored, asyncio.get_running_loop().time()
        is_current = now < self._stored_read_at + max_age_seconds
        if is_current or stored is None or self._directory not in stored.directories:
            return None
        published = await self._read_published()
        if published is None or self._directory in published.directories:
            return None
        # A renewal by this node's own cluster omits its directory too, after its removal.
        return stored.sequence if published.sequence >= stored.sequence + TAKEOVER_STEP else None

    def is_published(self, state: ClaimState) -> bool:
        """Return whether the bucket's claim names this node, and not only the store's."""
        return state.published is not None and self._directory in state.published.directories

    async def require_no_recent_takeover(self) -> None:
        """Raise `UnavailableError` while the former owner may have yet to write its hold."""
        if await self._registry.store.get(PENDING_TAKEOVER_KEY) is not None:
            raise UnavailableError(
                f"the bucket has yet to accept writes for {TAKEOVER_GRACE_SECONDS:g} s after the "
                "promotion, so the former owner of the objects may lack its hold"
            )
        if asyncio.get_running_loop().time() < self._takeover_seen_at + TAKEOVER_GRACE_SECONDS:
            raise UnavailableError("the former owner of the objects may still run")

    async def finish_takeover(
        self, probe_write: Callable[[], Awaitable[None]], interval_seconds: float
    ) -> None:
        """End a pending takeover once `probe_write` has succeeded for `TAKEOVER_GRACE_SECONDS`.

        The store keeps the outcome, so a cluster that restarts on a full bucket can delete objects.
        """
        if (entry := await self._registry.store.get(PENDING_TAKEOVER_KEY)) is None:
            return
        for _ in range(math.ceil(TAKEOVER_GRACE_SECONDS / interval_seconds)):
            state = await self.read_own_claim()
            if state is None or not self.is_published(state):
                return  # the former owner cannot see this takeover
            await probe_write()
            await asyncio.sleep(interval_seconds)
        await probe_write()
        await self._registry.commit(
            {PENDING_TAKEOVER_KEY: entry.revision}, {PENDING_TAKEOVER_KEY: None}
        )

    async def renew_claim(self, state: ClaimState) -> None:
        if state.is_renewal_due:
            absent_epochs = state.stored.absent_epochs if state.stored else {}
            claims = [state.published, state.stored]
            await self._publish_claim(claims, 1, state.revision, absent_epochs, {})

    async def take_ownership(self, silent_names: list[str], *, is_unreadable: bool) -> None:
        """With `is_unreadable`, the bucket's claim is overwritten like that of another cluster."""
        is_owner = not is_unreadable and await self.read_own_claim() is not None
        unknown_claim = Claim(0, self._published.sequence if self._published else 0, [])
        published = unknown_claim if is_unreadable else await self._read_published()
        stored, revision = await self._read_stored()
        absent_epochs = {name: self._context.directory.nodes[name].epoch for name in silent_names}
        if is_owner:
            absent_epochs = stored.absent_epochs if stored else {}
        step = self._context.rng.randrange(TAKEOVER_STEP, 2 * TAKEOVER_STEP)
        writes = {} if is_owner else {PENDING_TAKEOVER_KEY: b""}
        if not await self._publish_claim(
            [published, stored], step, revision, absent_epochs, writes
        ):
            raise UnavailableError("another node has changed the cluster's claim on its objects")

    async def add_peers(self) -> None:
        """Add new directories to the store's claim, which also works while the bucket is down."""
        if (nodes := self._context.directory.nodes) is self._listed_nodes:
            return
        stored, revision = await self._read_stored()
        if stored and self._directory in stored.directories:
            directories = await self._list_directories(stored.absent_epochs)
            claim = msgspec.structs.replace(stored, directories=directories)
            if claim == stored or await self._commit_claim(claim, revision, {}):
                self._listed_nodes = nodes

    async def _publish_claim(
        self,
        claims: list[Claim | None],
        step: int,
        revision: int,
        absent_epochs: dict[str, int],
        writes: dict[str, bytes],
    ) -> bool:
        sequence = max((claim.sequence for claim in claims if claim), default=0) + step
        directories = await self._list_directories(absent_epochs)
        claim = Claim(self._registry.generation.number, sequence, directories, absent_epochs)
        published, stored = claims
        # The bucket's claim is from a history that the store lacks, and its segments may be too.
        is_new_series = published is not None and (
            published.sequence > (stored.sequence if stored else 0)
            or (step > 1 and all(d.inode != self._directory.inode for d in published.directories))
        )
        if is_new_series:  # the next backups read all runs
            writes = writes | {SERIES_KEY: self._context.rng.randbytes(8)}
        if is_committed := await self._commit_claim(claim, revision, writes):
            await self._store.write_object(self._key, encode_value(claim))
        return is_committed

    async def _commit_claim(self, claim: Claim, revision: int, writes: dict[str, bytes]) -> bool:
        writes = {CLAIM_KEY: encode_value(claim)} | writes
        return bool(await self._registry.commit({CLAIM_KEY: revision}, writes))

    async def _list_directories(self, absent_epochs: dict[str, int]) -> list[_Directory]:
        names = [
            node.name
            for node in (await self._context.directory.refresh()).values()
            if node.membership != "removed" and node.epoch != absent_epochs.get(node.name)
        ]
        disks = await asyncio.gather(*(read_checkpoint(self._registry, name) for name in names))
        processes = (disk.checkpoint.process for disk in disks if disk.checkpoint)
        return sorted({self._directory, *map(_identify_directory, filter(None, processes))})

    async def _read_published(self) -> Claim | None:
        """Return the bucket's claim, or None if it has none.

        For a damaged claim, return the last one that was read, or else one that names no directory.
        """
        try:
            return decode_value(await read_whole_object(self._store, self._key), Claim)
        except MissingObjectError:
            return None
        except CorruptDataError:
            return Claim(0, 0, []) if self._published is None else self._published

    async def _read_stored(self) -> tuple[Claim | None, int]:
        entry = await self._registry.store.get(CLAIM_KEY)
        self._stored, self._stored_read_at = None, asyncio.get_running_loop().time()
        with suppress(CorruptDataError):
            self._stored = entry and decode_value(entry.value, Claim)
        return self._stored, get_revision(entry)


def _identify_directory(process: ProcessIdentity) -> _Directory:
    return _Directory(process.directory_inode, process.boot_id, process.device)
