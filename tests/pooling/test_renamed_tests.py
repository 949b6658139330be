"""The names of tests change no pass@k, no mean of a record and no interval of a difference."""

import itertools
import math

import numpy as np
import pytest

from forkline import compare, pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.index.score_index import FIRST_SUM, LIST_FINGERPRINT, MEAN_SUM
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.gates.builders import gate_records
from tests.pooling.scores.score_builders import build_record, get_bounds, name_scores
from tests.pooling.test_ambiguous_designs import build_shard
from tests.pooling.test_renamed_evidence import FORMS, draw_run

FIRST_TESTS = range(0, 1000, 100)
SEEDS = [*range(12), 46, 267, 343, 344, 380]  # in the last five, one run breaks the other's ties


def list_pass_rates(records):
    rates = pool(records).repeated_pass_rates
    return [summary.estimate for rate in rates for summary in (rate.pass_at_k, rate.pass_hat_k)]


def test_renaming_tests_changes_no_pass_at_k():
    def compute_rate(first_test):
        records = [build_shard(n, first_test, row) for n in range(3) for row in passes[n]]
        return pool(records).repeated_pass_rates[0].pass_at_k.estimate

    passes = np.random.default_rng(0).random((3, 2, 50)) < 0.5

    assert np.ptp(list(map(compute_rate, FIRST_TESTS))) < 1e-9


def draw_reexecutions(repeat_count):
    rng = np.random.default_rng(0)
    return [
        [build_record(worker, name_scores(row)) for row in passes.tolist()]
        for worker, count in enumerate([1, 2, 3, 2])
        for passes in [rng.random((count, 60, repeat_count)) < 0.6]
    ]


def test_pass_at_k_is_the_mean_over_all_choices_of_reexecutions():
    workers = draw_reexecutions(1)

    expected = np.mean(list(map(list_pass_rates, itertools.product(*workers))), axis=0)

    assert len(expected) >= 6
    assert list_pass_rates(itertools.chain(*workers)) == pytest.approx(expected.tolist())


def test_renaming_tests_changes_no_interval_of_a_difference():
    def compute_upper_bound(first_test):
        records = [build_shard(0, first_test + 20 * n, scores, is_mean=True) for n in range(2)]
        return compare(records, records[:1]).interval.upper

    scores = np.random.default_rng(0).normal(size=20)

    assert np.ptp(list(map(compute_upper_bound, FIRST_TESTS))) < 1e-9


def build_cloned_and_varied_runs(seed, first_test):
    passes = (np.random.default_rng(seed).random(6) < 0.6).tolist()
    return (
        [build_record((t + n) % 6, name_scores([1], first_test + t)) for t, n in np.ndindex(6, 2)],
        [build_record(t, name_scores([score], first_test + t)) for t, score in enumerate(passes)],
    )


@pytest.mark.parametrize("seed", [0, 3, 5])
def test_renaming_tests_changes_no_interval_of_a_paired_difference(seed):
    intervals = [compare(*build_cloned_and_varied_runs(seed, n)).interval for n in FIRST_TESTS]
    assert np.ptp([interval.lower for interval in intervals]) < 1e-9


def draw_compared_runs(seed, form, prefix):
    """The second run has other scores on some tests of the first."""
    return draw_run(seed, form, prefix), draw_run(seed + 1000, form, prefix)


@pytest.mark.parametrize("form", FORMS)
def test_renaming_changes_no_difference_of_random_runs_with_ties(form):
    for seed in SEEDS:
        original, renamed = (
            get_bounds(compare(*draw_compared_runs(seed, form, prefix)).interval) for prefix in "ab"
        )

        assert renamed == pytest.approx(original, rel=1e-6, abs=1e-6), f"{seed=}"


def test_swapping_runs_with_ties_mirrors_the_interval():
    pairs = [build_cloned_and_varied_runs(seed, 0) for seed in SEEDS]
    for a, b in pairs + [draw_compared_runs(seed, form, "a") for seed in SEEDS for form in FORMS]:
        interval, swapped = compare(a, b).interval, compare(b, a).interval
        assert [-swapped.upper, -swapped.lower] == pytest.approx(get_bounds(interval))


def assert_same_bits(*runs):
    a, b = (list(encode_records(run)) for run in runs)
    assert compare_stored(a[::-1], b[::-1], DEFAULT_OPTIONS, 3) == compare_stored(
        a, b, DEFAULT_OPTIONS
    )


@pytest.mark.parametrize("form", FORMS)
def test_comparisons_with_ties_have_the_same_bits_in_any_order_and_partitioning(form):
    for seed in SEEDS:
        assert_same_bits(*draw_compared_runs(seed, form, "a"))


def test_pass_at_k_has_the_same_bits_in_any_order_and_partitioning():
    assert_same_bits(*(itertools.chain(*draw_reexecutions(count)) for count in (1, 3)))


@pytest.mark.parametrize("repeat_count", [1, 3])
def test_sums_of_a_record_are_correctly_rounded_under_any_names(repeat_count):
    scores = np.random.default_rng(0).choice([0.1, 0.3, 0.7, 0.9], (64, repeat_count))
    summaries = []
    for first_test in FIRST_TESTS:
        records = encode_records([build_record(0, name_scores(scores.tolist(), first_test))])
        column = LocalReduction(records).columns.metrics.by_name["score"]
        summaries.append(column.summaries[0, MEAN_SUM:LIST_FINGERPRINT].tolist())

        assert column.summaries[0, FIRST_SUM] == math.fsum(scores[:, 0])
    assert summaries == [summaries[0]] * len(summaries)


@pytest.mark.parametrize(
    "rows",
    [
        [[0.1, 0.2, 0.3, 0.6], [0.2, 0.1, 0.6, 0.3], [0.6, 0.3, 0.2, 0.1], [0.3, 0.6, 0.1, 0.2]],
        [[0.1, 0.1, 0.1, 0.1], [0.1, 0.2, 0.3, 0.6], [0.5, 0.5, 0.5, 0.5], [0.2, 0.2, 0.2, 0.2]],
    ],
    ids=["equal_means", "mean_between_two_ranges"],
)
def test_renaming_tests_changes_no_hidden_fork(rows):
    def list_figures(first_test):
        result = pool(
            build_record(n, name_scores(row, first_test + 4 * n), "snapshot", fork)
            for fork in "ab"
            for n, row in enumerate(rows)
        )
        return [*get_bounds(result.interval), result.design.group_count]

    expected, *others = map(list_figures, FIRST_TESTS)

    assert others == [pytest.approx(expected)] * len(others)


def test_renaming_tests_changes_no_design_of_a_run_with_equal_means():
    assert len({pool(draw_run(2241, "scores", prefix)).design for prefix in "abcd"}) == 1


def test_renaming_tests_changes_no_difference_whose_readings_have_equal_margins():
    def compute_lower_bound(first_test):
        a, b = (
            [build_record(n, name_scores(row, first_test + 4 * n + start)) for n, start, row in run]
            for run in (rows_a, rows_b)
        )
        return compare(a, b).interval.lower

    # The worker, the index of the first test in its shard, and the scores.
    rows_a = [(0, 0, [1, 1]), (0, 1, [0]), (1, 0, [0, 0]), (1, 0, [1, 1])]
    rows_a += [(2, 0, [1, 1]), (2, 1, [0])]
    rows_b = [(0, 0, [1, 1]), (1, 0, [0, 0, 1, 0]), (1, 0, [1, 0, 0, 0]), (2, 0, [0, 0])]

    assert np.ptp(list(map(compute_lower_bound, FIRST_TESTS))) < 1e-9


def test_renaming_tests_changes_no_gate_on_workers_with_unequal_records():
    def compute_bounds(first_test):
        records = [
            build_record(n, name_scores(row[:size], first_test + 20 * n))
            for n, rows in enumerate(passes.tolist())
            for row, size in zip(rows, (20, 10), strict=True)
        ]
        return get_bounds(gate_records(records, expected_tests=162).interval)

    passes = np.random.default_rng(0).random((8, 2, 20)) < 0.7

    expected, *others = map(compute_bounds, FIRST_TESTS[:4])

    assert others == [pytest.approx(expected)] * len(others)
