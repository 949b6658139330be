"""Puts omitted attempts at unknown tests on those tests of a run where they weigh most.

A test's score is the mean of its holders. So one more attempt at a value moves it most if it has
few holders, and their scores are far from that value.
"""

import heapq
from collections.abc import Mapping

import numpy as np

from forkline.pooling.filling.reported_run import AbsentTest, ReportedRun, hash_keys
from forkline.pooling.index.arrays import Array
from forkline.records import canonical
from forkline.records.score_columns import decode_columns
from forkline.results import Result


def _sum_distances(run: ReportedRun, hashes: Array, metric: str | None, value: float) -> Array:
    """Return, for each of the sorted `hashes`, its records' total distance from `value` and count.

    With `metric` None, each test of a worker has that worker's mean.
    """
    keys, scores = run.test_hashes, list(map(np.full, map(len, run.test_hashes), run.means))
    if metric is not None:
        keys, scores = [], []
        for sections in map(canonical.split_sections, run.records):
            for column in decode_columns(sections.scores, sections.masks):
                if column.metric == metric:
                    keys.append(hash_keys(sections.keys)[np.flatnonzero(list(column.counts))])
                    scores.append(np.array(list(column.compute_means()), float))
    indexes = hashes.searchsorted(np.concatenate(keys))
    distances = np.nan_to_num(np.abs(np.concatenate(scores) - value))  # a null is filled in too
    return np.array([np.bincount(indexes, item, len(hashes)) for item in (distances, None)])


def place_attempts(
    run: ReportedRun, result: Result, counts: Mapping[int, int], where: Mapping[str, str], end: int
) -> dict[int, list[AbsentTest]]:
    """Return, by worker index, up to `counts` tests of `run` that it lacks and that match `where`.

    The attempts have the lowest (0) or highest (1) `end` of the range of `result`.
    """
    assert result.score_range
    hashes, workers = np.unique(np.concatenate(run.test_hashes)), range(len(run.workers))
    metric = result.metric if result.metrics else None
    distances, holder_counts = _sum_distances(run, hashes, metric, result.score_range[end])
    holder_counts = np.maximum(holder_counts, 1)

    def compute_shift(index: int | Array) -> Array:
        return np.asarray(distances[index] / (holder_counts[index] * (holder_counts[index] + 1)))

    indexes = np.arange(len(hashes))
    if where:
        in_slice = np.array(list(run.describe_tests(hashes, where, workers)), np.uint64)
        indexes = indexes[np.isin(hashes, in_slice)]
    indexes = indexes[np.argsort(-compute_shift(indexes), kind="stable")]
    indexes = indexes[: sum(counts.values()) + max(run.sizes)]
    heap = list(zip((-compute_shift(indexes)).tolist(), indexes.tolist(), strict=True))
    values, placed = hashes.tolist(), {}
    for worker_index, count in counts.items():
        held, chosen, skipped = (
            set(run.test_hashes[worker_index].tolist()),
            list[int](),
            list[int](),
        )
        while heap and len(chosen) < count:
            index = heapq.heappop(heap)[1]
            (skipped if values[index] in held else chosen).append(index)
        holder_counts[chosen] += 1
        popped = np.array(chosen + skipped, np.int64)
        for item in zip((-compute_shift(popped)).tolist(), popped.tolist(), strict=True):
            heapq.heappush(heap, item)
        placed[worker_index] = [values[index] for index in chosen]
    used = np.array([value for items in placed.values() for value in items], np.uint64)
    tests = run.describe_tests(used, where, workers)
    return {
        index: [tests[value][0] for value in items if value in tests]
        for index, items in placed.items()
    }
