"""The indexes and snapshots that partitioned reduces need for their next round."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from forkline.pooling.answers.pair_snapshot import PairSnapshot
from forkline.reduce.memory.array_files import ArrayFile
from forkline.reduce.reducer_messages import Reduction
from forkline.rpc.waiting_callers import require_waiting_caller

# Ends the reservation of a root that failed before it released it.
RESERVATION_EXPIRY_SECONDS = 120
# A reduce whose root has failed, or that waits for another node, must not block others. It counts
# as stalled once no round has begun or ended for the first value plus twice its longest round.
MIN_STALL_SECONDS, MAX_STALL_SECONDS = 3, 30
PRIORITY_CHECK_INTERVAL_SECONDS = 0.02


class PartitionSnapshot(NamedTuple):
    digest: str
    source: Any  # it answers queries, and keeps the arrays of its indexes in memory
    file_ids: list[bytes]  # of the mapped files that `source` reads


@dataclass
class Reservation:
    """What one reduce has used in this reducer, by partition."""

    index_keys: dict[int, Sequence[Hashable]] = field(default_factory=dict)
    snapshots: dict[int, PartitionSnapshot] = field(default_factory=dict)
    sizes: dict[int, int] = field(default_factory=dict)  # bytes of the indexes, if in memory
    # Verified before their first round. They stay open, so that the root can verify them again.
    array_files: set[ArrayFile] = field(default_factory=set)
    priority: float = math.inf
    has_several_passes: bool = False  # some reducer has more than one of its partitions
    used_at: float = 0.0
    max_round_seconds: float = 0.0

    @property
    def size_bytes(self) -> int:
        return sum(self.sizes.values())

    @property
    def is_stalled(self) -> bool:
        timeout_seconds = min(MIN_STALL_SECONDS + 2 * self.max_round_seconds, MAX_STALL_SECONDS)
        return time.monotonic() - self.used_at > timeout_seconds

    def has_precedence(self, other: "Reservation") -> bool:
        """Return whether `other` waits for this reduce if they do not fit together.

        A reduce of several passes loads indexes in every round even if it runs alone, so only
        another such reduce waits for it. They then need their spill files one after the other.
        """
        may_block = other.has_several_passes or not self.has_several_passes
        return may_block and self.priority < other.priority and not self.is_stalled

    @contextlib.contextmanager
    def measure_round(self) -> Iterator[None]:
        started_at = time.monotonic()
        yield
        self.used_at = time.monotonic()
        self.max_round_seconds = max(self.max_round_seconds, self.used_at - started_at)


class Reservations:
    """A reserved index does not expire, and its eviction is a spill whatever its size."""

    def __init__(self) -> None:
        self._reservations: defaultdict[Hashable, Reservation] = defaultdict(Reservation)

    def __len__(self) -> int:
        return len(self._reservations)

    def renew_reservation(self, reduction: Reduction) -> Reservation:
        reservation = self._reservations[reduction.compute_key()]
        reservation.used_at = time.monotonic()
        reservation.priority = min(reservation.priority, reduction.priority)
        return reservation

    async def wait_for_earlier_reduces(self, reservation: Reservation, limit_bytes: int) -> None:
        """Wait while the indexes of `reservation` and of earlier reduces exceed `limit_bytes`.

        Otherwise they would evict each other in every round. Reducers that disagree on the order
        cannot deadlock: a reduce that waits in one of them counts as stalled in the others.
        """
        while True:
            earlier_bytes = sum(
                item.size_bytes
                for item in self._reservations.values()
                if item.has_precedence(reservation)
            )
            if not earlier_bytes or earlier_bytes + reservation.size_bytes <= limit_bytes:
                return
            require_waiting_caller()
            await asyncio.sleep(PRIORITY_CHECK_INTERVAL_SECONDS)
            reservation.used_at = time.monotonic()

    def release_reduction(self, reduction: Reduction) -> None:
        self._reservations.pop(reduction.compute_key(), None)

    def release_expired(self) -> None:
        for key, reservation in list(self._reservations.items()):
            if time.monotonic() - reservation.used_at > RESERVATION_EXPIRY_SECONDS:
                del self._reservations[key]

    def rank_index_keys(self) -> dict[Hashable, int]:
        """Return the rank of each reserved index. The highest is needed last."""
        items = sorted(self._reservations.values(), key=lambda r: (r.is_stalled, r.priority))
        return {
            key: rank
            for rank, item in reversed(list(enumerate(items)))
            for keys in item.index_keys.values()
            for key in keys
        }

    def discard_snapshots(self, index_key: Hashable) -> None:
        """Drop the snapshots that would keep an evicted index in memory."""
        for reservation in self._reservations.values():
            for partition, keys in reservation.index_keys.items():
                if index_key in keys:
                    reservation.snapshots.pop(partition, None)


def combine_snapshots(snapshots: Sequence[Any]) -> Any:
    """Return what answers the queries of a reduction, given `read_indexes` of its snapshots."""
    return snapshots[0] if len(snapshots) == 1 else PairSnapshot(*snapshots)
