"""The root's metric columns take memory for a few metrics, and keep no evicted keys alive."""

import random
import tracemalloc
import weakref

import numpy as np
import pytest

from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.index import metric_columns
from forkline.pooling.pool import LocalReduction, encode_records, run_rounds
from forkline.pooling.scores.scored_run import design_run
from forkline.schema import PoolingOptions


def build_index() -> RunIndex:
    rng, index = random.Random(0), RunIndex(0)
    records = (
        {
            "worker_id": f"w{worker}",
            "lineage": ["snapshot"],
            "scores": {f"t{worker}": {f"m{n}": rng.choice([0, 1, None]) for n in range(64)}},
        }
        for worker in range(1000)
    )
    index.add_records(b"".join(encode_records(records)))
    return index


def test_evictions_bound_the_memory_and_change_no_value(monkeypatch):
    index = build_index()
    order = index.sort_records(np.arange(3, index.row_count))
    expected = index.build_columns(order).metrics
    expected_columns = dict(expected.by_name)
    monkeypatch.setattr(metric_columns, "_MAX_CACHED_COLUMN_BYTES", 0)
    tracemalloc.start()
    try:
        metrics = index.build_columns(order).metrics
        for name, column in metrics.by_name.items():
            assert column.summaries.tobytes() == expected_columns[name].summaries.tobytes()
            assert np.array_equal(column.positions, expected_columns[name].positions)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert metrics.attempted_test_counts == expected.attempted_test_counts
    assert metrics.fingerprints.tobytes() == expected.fingerprints.tobytes()
    assert peak_bytes < index.size_bytes / 6


def test_columns_do_not_keep_the_keys_of_their_index():
    index = build_index()
    columns, slots = index.build_columns(index.sort_records()), weakref.ref(index.keys.slots)
    del index
    assert slots() is None
    assert len(columns.metrics.by_name) == 64


def test_designs_of_a_run_do_not_keep_evicted_columns(monkeypatch):
    def build_and_track_column(self, name):
        column = build_column(self, name)
        references.append(weakref.ref(column))
        return column

    references, build_column = [], metric_columns._ColumnsByName._build_column
    monkeypatch.setattr(metric_columns._ColumnsByName, "_build_column", build_and_track_column)
    monkeypatch.setattr(metric_columns, "_MAX_CACHED_COLUMN_BYTES", 0)
    index = build_index()
    order = index.sort_records()
    rounds = design_run(index.build_columns(order), PoolingOptions(), "m0")
    run = run_rounds(rounds, [index.take_snapshot(order)])
    assert len(run.designs) == 64
    assert sum(reference() is not None for reference in references) <= 16


def test_record_in_which_one_of_several_tests_counts_has_a_precision():
    records = [
        {"worker_id": "w", "trial": "0", "retry": retry, "scores": scores}
        for retry, scores in enumerate([{"a": 0.2}, {"a": 0.4, "b": 0.7}])
    ]
    reduction = LocalReduction(encode_records(records))
    run = reduction.run_rounds(design_run(reduction.columns, PoolingOptions(), "score"))
    column = reduction.run_rounds(run.designs["score"].scores.load_column())
    assert column.compute_precisions(0, first_only=False).tolist() == [16 / 3] * 2


@pytest.mark.parametrize(
    ("second_scores", "is_shared"),
    [
        ({"a": None, "b": [0.5, 2], "c": 3}, True),
        ({"a": 3, "b": [0.5, 2], "c": None}, False),
        ({"a": None, "b": 3, "c": [0.5, 2]}, False),
        ({"b": [0.5, 2], "c": 3}, False),
    ],
)
def test_metrics_share_their_counts_only_if_their_attempts_and_nulls_are_equal(
    second_scores, is_shared
):
    scores = {"a": {"first": None}, "b": {"first": [0, 1]}, "c": {"first": 1}}
    for test, score in second_scores.items():
        scores[test]["second"] = score
    metrics = LocalReduction(encode_records([{"worker_id": "w", "scores": scores}])).columns.metrics
    assert (metrics.identify_attempts("first") == metrics.identify_attempts("second")) == is_shared
