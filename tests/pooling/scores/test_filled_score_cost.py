"""Filling in missing scores stores no filled repeat, and pools each filled run once."""

import tracemalloc
from unittest import mock

import pytest

import forkline
from forkline.pooling.scores import missing_scores


def test_memory_does_not_grow_with_tests_times_repeats():
    scores = {f"t{index}": index % 2 for index in range(2000)} | {"t0": [0, 1] * 2000}
    records = [{"worker_id": "w", "scores": scores}]
    forkline.pool(records)  # compiles the kernels
    tracemalloc.start()
    try:
        result = forkline.pool(records)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert result.missing_scores.count == 1999 * 3999
    assert result.filled_estimates[0].estimate == pytest.approx(3000 / (2000 * 4000))
    assert peak_bytes < result.missing_scores.count


def test_comparison_pools_each_side_once_for_each_fill_value():
    records = [{"worker_id": "w", "scores": {"a": 1, "b": 0, "c": None}}]
    with mock.patch.object(missing_scores, "pool_scores", wraps=missing_scores.pool_scores) as spy:
        comparison = forkline.compare(records, records)
    assert [item.estimate for item in comparison.filled_estimates] == pytest.approx([-1 / 3, 1 / 3])
    assert spy.call_count == 4
