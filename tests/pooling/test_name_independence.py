"""The names of tests, other evidence, tag values and workers change no estimate or interval."""

import itertools
import math
from itertools import permutations

import numpy as np
import pytest

from forkline import Record, compare, pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.index.score_index import FIRST_SUM, LIST_FINGERPRINT, MEAN_SUM
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.gates.builders import gate_records
from tests.pooling.scores.score_builders import build_record, get_bounds, name_scores
from tests.pooling.test_ambiguous_designs import build_shard

FORMS = "means", "flat_lists", "scores"


def draw_score_rows(rng):
    """Return each record's scores by test number. Many records tie, overlap or are copies."""
    count, size = rng.choice([3, 4, 6, 9]), rng.choice([1, 2, 3, 10])
    designs = [
        np.arange(count * size).reshape(count, size),
        rng.integers(2 * size + 2, size=(count, size)),
        np.arange(count)[:, None] % 2 * size + np.arange(size),
        np.column_stack([rng.permutation(count), rng.permutation(count)]),
    ]
    values = [[1.0], [0.0, 1.0], [0.0, 0.1, 0.2, 0.3], rng.normal(size=100)][rng.integers(4)]
    tests = designs[rng.integers(len(designs))]
    is_noisy = rng.random(tests.shape) < rng.choice([0, 0, 0.2, 1])
    scores = np.where(is_noisy, rng.choice(values, tests.shape), rng.choice(values, 100)[tests])
    rows = [dict(zip(*row, strict=True)) for row in zip(tests, scores.tolist(), strict=True)]
    halves = [dict(list(row.items())[::2]) for row in rows]
    return rows + [[], rows, rows[::2], halves][rng.integers(4)]


def draw_run(seed, form, prefix):
    rng = np.random.default_rng(seed)
    rows, records = draw_score_rows(rng), []
    worker_count = len(rows) // rng.choice([1, 2]) + 1
    lineages = rng.integers(3, size=(worker_count, rng.integers(3)))
    tags, (prompt_count, observation_count) = rng.integers(9, size=100), rng.choice([0, 1, 3], 2)
    for index, row in enumerate(rows):
        scores = {f"{prefix}t{test}": score for test, score in row.items()}
        evidence = {
            kind: sorted({f"{prefix}{kind}{n}" for n in rng.integers(7, size=count)})
            for kind, count in (("prompt", prompt_count), ("observation", observation_count))
            if count
        }
        names = {
            "worker_id": f"{prefix}w{index % worker_count}",
            "lineage": [f"{prefix}f{fork}" for fork in lineages[index % worker_count]],
        }
        if form == "scores":
            row_tags = {f"{prefix}t{test}": {"repo": f"{prefix}{tags[test]}"} for test in row}
            records.append(Record.from_scores(scores, evidence or None, tags=row_tags, **names))
        else:
            evidence["test_case"] = list(scores)
            flat_list = [item for ids in evidence.values() for item in ids]
            ids = flat_list if form == "flat_lists" else evidence
            records.append(Record.from_scores(list(scores.values()), ids, **names))
    return records


def list_figures(records, **options):
    result = pool(records, **options)
    return [result.estimate, result.interval.lower, result.interval.upper]


def test_renaming_tests_changes_no_interval():
    def build_run(prefix):
        return [
            Record.from_scores(
                scores[shard].tolist(),
                {"test_case": [f"{prefix}-{shard}-{test}" for test in range(20)]},
                worker_id=f"w{(shard + clone) % 6}",
            )
            for shard, clone in np.ndindex(6, 2)
        ]

    scores = np.random.default_rng(0).normal(size=(6, 20))
    expected, *others = (list_figures(build_run(prefix), branch_depth=0) for prefix in range(10))

    assert others == [pytest.approx(expected)] * len(others)


@pytest.mark.parametrize("form", FORMS)
def test_renaming_changes_no_figure_of_random_runs_with_ties(form):
    for seed in *range(80), 241:  # in the last run, two units are equally central
        original, renamed = (
            list_figures(draw_run(seed, form, prefix), branch_depth=None if seed % 4 else 0)
            for prefix in "ab"
        )

        assert renamed == pytest.approx(original, rel=1e-6, abs=1e-6), f"{seed=}"


@pytest.mark.parametrize("form", FORMS)
def test_runs_with_ties_have_the_same_bits_in_any_order_and_partitioning(form):
    for seed in range(30):
        records = draw_run(seed, form, "a")
        reduction = LocalReduction(encode_records(records[::-1]), partition_count=2 + seed % 3)

        result = reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS))

        expected = pool(records)
        assert (result.estimate, result.interval) == (expected.estimate, expected.interval), seed


def test_renaming_workers_changes_no_interval_of_equally_central_means():
    def build_run(prefix):
        return [
            {
                "worker_id": f"{prefix}-{n}",
                "lineage": list(lineage),
                "estimate": estimate,
                "precision": precision,
                "sample_count": 30,
                "evidence": {"test_case": [f"{n}-{t}" for t in range(30)], "prompt": list(prompts)},
            }
            for n, (prompts, lineage, estimate, precision) in enumerate(rows)
        ]

    rows = [
        ("ab", "01", 0.475, 264.0),
        ("cd", "21", 0.508, 253.0),
        ("ab", "03", 0.492, 244.0),
        ("cd", "23", 0.517, 249.0),
        ("bd", "03", 0.442, 234.0),
        ("ab", "01", 0.317, 332.0),
    ]
    expected, *others = (list_figures(build_run(prefix)) for prefix in range(20))

    assert others == [pytest.approx(expected)] * len(others)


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


# The environment and the test indexes of each worker.
WORKERS = [(2, [1, 2, 4]), (1, [3, 5]), (2, [3, 5]), (0, [0, 1, 5]), (2, [0, 4, 5])]


def test_renaming_all_fail_workers_changes_no_bound():
    upper_bounds = set()
    for prefix in range(20):
        records = [
            {
                "worker_id": f"{prefix}-{worker}",
                "scores": {f"t{index}": 0 for index in test_indexes},
                "evidence": {"observation": [f"e{environment}"]},
            }
            for worker, (environment, test_indexes) in enumerate(WORKERS)
        ]
        upper_bounds.add(round(pool(records).interval.upper, 6))
    assert len(upper_bounds) == 1


@pytest.mark.parametrize("pass_rate", [0, 0.8, 1])
@pytest.mark.parametrize("depth", [0, 2])
def test_renaming_changes_no_bound_of_runs_with_many_ties(pass_rate, depth):
    def compute_bounds(seed, prefix):
        rng = np.random.default_rng(seed)
        records = [
            build_record(
                f"{prefix}{index}",
                {f"t{test}": rng.random() < pass_rate for test in rng.integers(6, size=3)},
                *(f"{prefix}{fork}" for fork in rng.integers(3, size=depth)),
                evidence={"prompt": sorted({f"p{n}" for n in rng.integers(30, size=seed % 16)})},
            )
            for index in range(8)
        ]
        return get_bounds(pool(records).interval)

    for seed in range(48):
        assert compute_bounds(seed, "a") == pytest.approx(compute_bounds(seed, "b")), seed


def test_renaming_all_pass_workers_keeps_the_interval():
    test_sets = [[0, 2, 3], [1], [0, 1, 2, 3, 4], [1, 2, 3], [0, 4]]
    scores = [{f"t{test}": 1 for test in tests} for tests in test_sets]

    runs = (list(map(build_record, names, scores)) for names in permutations(range(5)))
    lower_bounds = [pool(records).interval.lower for records in runs]

    assert min(lower_bounds) == pytest.approx(max(lower_bounds))


def list_renamed_bounds(rows, **options):
    """Return all bounds for each of eight namings. A row is a worker, fork, scores and fields."""

    def list_bounds(prefix):
        records = (
            build_record(f"{prefix}{worker}", scores, "root", f"{prefix}{fork}", **fields)
            for worker, fork, scores, fields in rows
        )
        result = pool(records, **options)
        rates = (rate.pass_at_k for rate in result.repeated_pass_rates)
        return [get_bounds(item.interval) for item in (result, *result.filled_estimates, *rates)]

    return np.array([list_bounds(prefix) for prefix in "abcdefgh"])


def test_names_do_not_choose_the_execution_that_gives_a_trial_its_size():
    rows = [
        (1, 0, {"t2": [0], "t5": [None]}, {"retry": 0, "trial": "a"}),
        (4, 1, {"t2": [None], "t5": [0]}, {"retry": 0, "trial": "b"}),
        (1, 0, {"t2": [1], "t5": [None, 1]}, {"retry": 1}),
        (0, 1, {"t2": [1], "t5": [1, 1, 1]}, {"retry": 0}),
        (2, 1, {"t2": [0, 1, None], "t5": [1, 1]}, {"retry": 2, "trial": "b"}),
    ]

    bounds = list_renamed_bounds(rows, missing_score="random", repeats="planned")

    assert np.ptp(bounds, axis=0).max() < 1e-9
