"""The numbers of tests of a run's workers, which omitted attempts lower and make uneven."""

import math
from collections.abc import Collection, Mapping

# Workers with this share of their expected tests still show the design of their run.
MIN_WHOLE_SHARE = 0.9
_MIN_UNEVEN_SHARD_SIZE = 10
_MAX_CHANCE_Z_SCORE = 3.0


class WorkerSizes:
    """Describes `SurveySummary.worker_counts_by_size`, in which each trial of a worker counts."""

    def __init__(self, counts_by_size: Mapping[int, int]) -> None:
        self._counts = counts_by_size
        self.worker_count = sum(counts_by_size.values())
        self.total = sum(size * count for size, count in counts_by_size.items())
        self.largest = max(counts_by_size, default=0)
        self._mean = self.total / max(1, self.worker_count)

    @property
    def are_whole(self) -> bool:
        """Whether they differ no more than those of complete shards do."""
        smallest = min(self._counts, default=0)
        # In a small worker, one test less may be an omitted failure.
        return bool(smallest) and self.largest - smallest <= (smallest >= _MIN_UNEVEN_SHARD_SIZE)

    @property
    def are_nearly_even(self) -> bool:
        return self._mean >= MIN_WHOLE_SHARE * self.largest

    @property
    def are_mostly_largest(self) -> bool:
        return 2 * self._counts.get(self.largest, 0) > self.worker_count

    @property
    def are_even(self) -> bool:
        return self.are_whole or self.are_mostly_largest

    def nearly_match(self, other: "WorkerSizes") -> bool:
        """Return whether they are those of `other`, which are even, less a few omitted tests."""
        return self.largest == other.largest and self.are_nearly_even and other.are_even

    def count_shortfall(self, full_size: int, max_rerun_count: int) -> int:
        """Return the tests that workers lack of `full_size`, other than shards or reruns."""
        shortfall, rerun_count = 0, self.count_reruns(full_size, max_rerun_count)
        for size, count in sorted(self._counts.items()):
            shortfall += max(0, full_size - size) * max(0, count - rerun_count)
            rerun_count = max(0, rerun_count - count)
        return shortfall

    def count_reruns(self, full_size: int, max_count: int) -> int:
        """Return the workers with at most half of `full_size`, and far less than the median."""
        max_size = min(full_size / 2, find_median(self._counts.items()) * 2 / 3)
        return min(max_count, sum(n for size, n in self._counts.items() if size <= max_size))

    def omit_reruns(self, other: "WorkerSizes", max_count: int) -> "WorkerSizes":
        """Return the sizes without those reruns that are smaller than every worker of `other`."""
        counts, rerun_count = dict(self._counts), self.count_reruns(other.largest, max_count)
        for size in sorted(x for x in counts if x < min(other._counts)):
            omitted_count = min(rerun_count, counts[size])
            counts[size] -= omitted_count
            rerun_count -= omitted_count
        return WorkerSizes({size: count for size, count in counts.items() if count})

    def count_deficit(self, other: "WorkerSizes") -> float:
        """Return how many more tests equally many workers of `other` have."""
        return self.worker_count * other._mean - self.total

    def are_smaller_than(self, other: "WorkerSizes") -> bool:
        """Return whether they are smaller than a sample of sizes like those of `other` would be."""
        return other._mean - self._mean > _MAX_CHANCE_Z_SCORE * self._compute_error(other)

    def compute_chance_deficit(self, other: "WorkerSizes") -> float:
        """Return how many of the tests that they lack of the mean size of `other` to excuse.

        That is all of them up to half of the limit of `are_smaller_than`, and none from that limit.
        """
        limit, deficit = _MAX_CHANCE_Z_SCORE * self._compute_error(other), other._mean - self._mean
        return self.worker_count * max(0.0, min(deficit, limit - deficit))

    def _compute_error(self, other: "WorkerSizes") -> float:
        squares = math.fsum((x - other._mean) ** 2 * n for x, n in other._counts.items())
        variance = squares / max(1, other.worker_count - 1)
        return math.sqrt(variance * (1 / self.worker_count + 1 / other.worker_count))


def find_median(counts_by_value: Collection[tuple[int, int]]) -> int:
    """Return the upper median of values that each have a count."""
    return find_quantile(counts_by_value, 0.5)


def find_quantile(counts_by_value: Collection[tuple[int, int]], share: float) -> int:
    """Return the lowest value that over `share` of the counts do not exceed."""
    remaining = sum(count for _, count in counts_by_value) * share
    for value, count in sorted(counts_by_value):
        if (remaining := remaining - count) < 0:
            return value
    raise AssertionError("counts_by_value must not be empty")
