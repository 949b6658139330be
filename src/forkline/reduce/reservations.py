"""The indexes and snapshots that partitioned reduces need for their next round."""

import time
from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from forkline.pooling.index.pair_snapshot import PairSnapshot
from forkline.reduce.reducer_messages import Reduction

# Ends the reservation of a root that failed before it released it.
RESERVATION_EXPIRY_SECONDS = 120


class PartitionSnapshot(NamedTuple):
    digest: str
    source: Any  # it answers queries, and keeps the arrays of its indexes in memory


@dataclass
class Reservation:
    """What one reduce has used in this reducer, by partition."""

    index_keys: dict[int, Sequence[Hashable]] = field(default_factory=dict)
    snapshots: dict[int, PartitionSnapshot] = field(default_factory=dict)
    used_at: float = 0.0


class Reservations:
    """A reserved index does not expire, and its eviction is a spill whatever its size."""

    def __init__(self) -> None:
        self._reservations: defaultdict[Hashable, Reservation] = defaultdict(Reservation)

    def __len__(self) -> int:
        return len(self._reservations)

    def renew_reservation(self, reduction: Reduction) -> Reservation:
        reservation = self._reservations[reduction.compute_key()]
        reservation.used_at = time.monotonic()
        return reservation

    def release_reduction(self, reduction: Reduction) -> None:
        self._reservations.pop(reduction.compute_key(), None)

    def release_expired(self) -> None:
        for key, reservation in list(self._reservations.items()):
            if time.monotonic() - reservation.used_at > RESERVATION_EXPIRY_SECONDS:
                del self._reservations[key]

    def list_index_keys(self) -> set[Hashable]:
        reservations = self._reservations.values()
        return {key for item in reservations for keys in item.index_keys.values() for key in keys}

    def discard_snapshots(self, index_key: Hashable) -> None:
        """Drop the snapshots that would keep an evicted index in memory."""
        for reservation in self._reservations.values():
            for partition, keys in reservation.index_keys.items():
                if index_key in keys:
                    reservation.snapshots.pop(partition, None)


def combine_snapshots(snapshots: Sequence[Any]) -> Any:
    """Return what answers the queries of a reduction, given `read_indexes` of its snapshots."""
    return snapshots[0] if len(snapshots) == 1 else PairSnapshot(*snapshots)
