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

    def count_shortfall(self, full_size: int, max_rerun_count: int) -> int:
        """Return the tests that workers lack of `full_size`.

        Up to `max_rerun_count` of the smallest are shards or reruns, if they have at most half of
        it, and far less than the median.
        """
        min_size = min(full_size / 2, find_median(self._counts.items()) * 2 / 3)
        shortfall = 0
        for size, count in sorted(self._counts.items()):
            rerun_count = min(count, max_rerun_count) if size <= min_size else 0
            max_rerun_count -= rerun_count
            shortfall += max(0, full_size - size) * (count - rerun_count)
        return shortfall

    def are_smaller_than(self, other: "WorkerSizes") -> bool:
        """Return whether they are smaller than a sample of sizes like those of `other` would be."""
        squares = math.fsum((x - other._mean) ** 2 * n for x, n in other._counts.items())
        variance = squares / max(1, other.worker_count - 1)
        error = math.sqrt(variance * (1 / self.worker_count + 1 / other.worker_count))
        return other._mean - self._mean > _MAX_CHANCE_Z_SCORE * error


def find_median(counts_by_value: Collection[tuple[int, int]]) -> int:
    """Return the upper median of values that each have a count."""
    remaining = sum(count for _, count in counts_by_value) / 2
    for value, count in sorted(counts_by_value):
        if (remaining := remaining - count) < 0:
            return value
    raise AssertionError("counts_by_value must not be empty")
