"""Retries of so few tests that their number of attempts is not significant at 0.1%."""

import numpy as np
import pytest

from forkline import pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.pool import DEFAULT_OPTIONS, encode_records
from tests.pooling.scores.score_builders import build_record, get_width, name_scores


def draw_few_retries(
    rng, test_count=40, retry_count=12, is_selected_by_score=True, has_private_tests=False
):
    """Return normal scores, and up to four further attempts at `retry_count` of their tests."""
    records, tests = [], np.arange(test_count)
    while len(tests) and len(records) < 5:
        scores = rng.normal(size=len(tests))
        named_scores = dict(zip((f"t{test}" for test in tests), scores.tolist(), strict=True))
        records.append(build_record(len(records), named_scores))
        is_retried = (scores if is_selected_by_score else rng.normal(size=len(tests))) < 0
        tests = tests[is_retried][:retry_count]
    for index, record in enumerate(records * has_private_tests):
        record["scores"][f"private-{index}"] = rng.normal()
    return records


@pytest.mark.parametrize(("test_count", "retry_count"), [(40, 12), (20, 8), (12, 5)])
def test_few_retries_of_low_scores_are_covered(test_count, retry_count):
    rng = np.random.default_rng(0)
    runs = (draw_few_retries(rng, test_count, retry_count) for _ in range(200))

    intervals = [pool(records, branch_depth=0).interval for records in runs]

    assert np.mean([item.lower <= 0 <= item.upper for item in intervals]) >= 0.9


def test_most_runs_with_twelve_retries_and_private_tests_are_covered():
    rng = np.random.default_rng(0)
    runs = (draw_few_retries(rng, has_private_tests=True) for _ in range(300))

    intervals = [pool(records, branch_depth=0).interval for records in runs]

    assert np.mean([item.lower <= 0 <= item.upper for item in intervals]) >= 0.88


def test_reruns_of_random_tests_add_little_width():
    rng = np.random.default_rng(0)
    runs = [draw_few_retries(rng, is_selected_by_score=False) for _ in range(100)]

    results = [pool(records, branch_depth=0) for records in runs]

    ratios = [get_width(item.interval) / get_width(item.floor_interval) for item in results]
    assert np.mean(ratios) < 1.1
    assert np.mean(["unequal_repeats" in item.warnings for item in results]) < 0.25


def test_few_retries_have_the_same_bits_in_any_order_and_partitioning():
    rng = np.random.default_rng(0)
    for _ in range(5):
        a, b = (list(encode_records(draw_few_retries(rng))) for _ in range(2))

        partitioned = compare_stored(a[::-1], b[::-1], DEFAULT_OPTIONS, 3)

        assert partitioned == compare_stored(a, b, DEFAULT_OPTIONS)


def split_into_copies(record, test_count):
    """Return the scores of `record` in records of `test_count` tests, under new worker IDs."""
    items = list(record["scores"].items())
    starts = range(0, len(items), test_count)
    return [build_record(f"copy-{n}", dict(items[n : n + test_count])) for n in starts]


@pytest.mark.parametrize(("test_count", "copy_count"), [(40, 1), (20, 1), (20, 2)])
def test_copy_of_first_attempt_does_not_narrow_a_run_with_few_retries(test_count, copy_count):
    rng = np.random.default_rng(0)
    for _ in range(20):
        records = draw_few_retries(rng)
        copies = split_into_copies(records[0], test_count)[-copy_count:]

        original, copied = (pool(run, branch_depth=0) for run in (records, records + copies))

        assert get_width(copied.interval) >= 0.95 * get_width(original.interval)


def test_retries_beside_a_copy_have_the_same_bits_in_any_order_and_partitioning():
    rng = np.random.default_rng(0)
    for _ in range(5):
        runs = (draw_few_retries(rng) for _ in range(2))
        a, b = (list(encode_records(run + split_into_copies(run[0], 40))) for run in runs)

        partitioned = compare_stored(a[::-1], b[::-1], DEFAULT_OPTIONS, 3)

        assert partitioned == compare_stored(a, b, DEFAULT_OPTIONS)


def test_graded_seeds_that_tie_by_chance_have_no_retries():
    scores = (5 * (np.random.default_rng(0).random((120, 10)) < 0.97)).tolist()
    records = [build_record(n, name_scores(row, 10 * (n % 40))) for n, row in enumerate(scores)]

    assert "unequal_repeats" not in pool(records).warnings


@pytest.mark.parametrize("deterministic_count", [3, 4])
def test_seeds_of_deterministic_and_sampled_tasks_have_no_retries(deterministic_count):
    passes = np.random.default_rng(0).random((6, 5, 100)) < 0.5
    passes[:deterministic_count] = np.arange(100) < 75
    records = [
        build_record(task, name_scores(passes[task, seed].tolist(), 100 * task), "root", str(seed))
        for task, seed in np.ndindex(6, 5)
    ]

    result = pool(records)

    assert "unequal_repeats" not in result.warnings
    assert get_width(result.interval) < 0.1
