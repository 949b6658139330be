"""The interval covers the retries that no field declares, and declaring them removes the bias."""

import msgspec
import numpy as np
import pytest
from scipy import stats

from calibration.audited_designs import RETRY_DESIGNS, draw_attempts
from forkline import compare, explain, pool
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import (
    build_record,
    declare_trials,
    get_bounds,
    get_width,
    name_scores,
)
from tests.pooling.test_name_independence import assert_same_bits
from tests.pooling.undeclared.test_carried_scores import draw_carried_scores

TEST_COUNT = 200
RETRY_RULES = {
    "until_a_pass": lambda passes: np.where(passes.any(axis=1), passes.argmax(axis=1) + 1, 4),
    "once": lambda passes: np.where(passes[:, 0], 1, 2),
    "three_times": lambda passes: np.where(passes[:, 0], 1, 4),
}
# The worker ID and the lineage of a shard's attempt.
SENDERS = {
    "new_worker": lambda shard, attempt: (f"{shard}-{attempt}",),
    "same_worker": lambda shard, _: (shard, "s", f"f{shard % 5}"),
    "same_branch": lambda shard, attempt: (f"{shard}-{attempt}", "s", f"f{shard % 5}"),
    "retry_fork": lambda shard, attempt: (
        f"{shard}-{attempt}",
        "s",
        "retry" if attempt else f"f{shard % 5}",
    ),
}


def draw_passes(rng):
    return rng.random((TEST_COUNT, 4)) < rng.beta(0.6, 0.9, (TEST_COUNT, 1))


def build_attempts(passes, attempt_counts, sender="new_worker", shard_count=10, is_declared=False):
    records = []
    for shard, tests in enumerate(np.array_split(np.arange(TEST_COUNT), shard_count)):
        for attempt in range(attempt_counts[tests].max()):
            scores = {
                f"t{t}": int(passes[t, attempt]) for t in tests if attempt < attempt_counts[t]
            }
            worker, *lineage = SENDERS[sender](shard, attempt)
            fields = {"trial": "0", "retry": attempt} if is_declared else {}
            records.append(build_record(worker, scores, *lineage, **fields))
    return records


@pytest.mark.parametrize("rule", RETRY_RULES)
@pytest.mark.parametrize("sender", SENDERS)
def test_retried_run_covers_the_interval_of_its_first_attempts(rule, sender):
    passes = draw_passes(np.random.default_rng(0))
    first = pool(build_attempts(passes, np.ones(TEST_COUNT, int), sender))

    result = pool(build_attempts(passes, RETRY_RULES[rule](passes), sender))

    assert result.interval.lower <= first.interval.lower + 1e-12
    assert result.interval.upper >= first.interval.upper
    assert result.estimate_range[0] == pytest.approx(first.estimate, abs=0.02)
    assert "undeclared_trials" in result.warnings


@pytest.mark.parametrize("rule", RETRY_RULES)
@pytest.mark.parametrize("sender", SENDERS)
@pytest.mark.parametrize("shard_count", [10, TEST_COUNT])
def test_declared_retries_have_the_result_of_the_first_attempts(rule, sender, shard_count):
    passes = draw_passes(np.random.default_rng(0))
    first, retried = (
        build_attempts(passes, counts, sender, shard_count, is_declared=True)
        for counts in (np.ones(TEST_COUNT, int), RETRY_RULES[rule](passes))
    )

    result, expected = pool(retried), pool(first)

    assert result.estimate == passes[:, 0].mean()
    assert get_bounds(result.interval) == pytest.approx(get_bounds(expected.interval))
    assert (result.warnings, result.estimate_range) == (expected.warnings, None)
    assert result.repeated_pass_rates == ()
    assert compare(retried, first).difference == compare(first, retried).difference == 0


def test_undeclared_retries_do_not_beat_a_run_without_them():
    passes = draw_passes(np.random.default_rng(0))
    retried = build_attempts(passes, RETRY_RULES["until_a_pass"](passes), shard_count=TEST_COUNT)
    first = build_attempts(passes, np.ones(TEST_COUNT, int), shard_count=TEST_COUNT)
    assert compare(retried, first).interval.lower < 0 < compare(first, retried).interval.upper


def test_no_bit_of_an_explanation_depends_on_the_partitions():
    passes, options = draw_passes(np.random.default_rng(0)), PoolingOptions()
    records = build_attempts(passes, RETRY_RULES["until_a_pass"](passes), "retry_fork")
    stored, documents = list(encode_records(records)), set()
    for partition_count in (1, 3, 40):
        reduction = LocalReduction(stored := stored[::-1], options, partition_count)
        explanation = reduction.run_rounds(compute_explanation(reduction.columns, options))
        documents.add(msgspec.json.encode(explanation))
    assert len(documents) == 1


def test_explanation_recommends_declaring_trials():
    passes = draw_passes(np.random.default_rng(0))
    explanation = explain(build_attempts(passes, RETRY_RULES["until_a_pass"](passes)))
    assert "trial" in explanation.recommendations[0].message


@pytest.mark.parametrize("is_core_harder", [False, True])
def test_attempts_that_do_not_depend_on_their_scores_all_count(is_core_harder):
    rng = np.random.default_rng(0)
    for _ in range(30):
        passes, counts = draw_passes(rng), rng.choice([1, 1, 2, 4], TEST_COUNT)
        passes[counts > 1] &= rng.random((np.sum(counts > 1), 4)) >= 0.6 * is_core_harder
        expected = np.mean([row[:count].mean() for row, count in zip(passes, counts, strict=True)])
        assert pool(build_attempts(passes, counts)).estimate == pytest.approx(expected)


@pytest.mark.parametrize("name", RETRY_DESIGNS)
def test_interval_covers_whether_or_not_the_attempts_are_retries(name):
    rng = np.random.default_rng(1)
    runs = [draw_attempts(name, rng) for _ in range(20)]
    bounds = [(*get_bounds(pool(records).interval), rate) for records, rate in runs]
    assert sum(lower <= rate <= upper for lower, upper, rate in bounds) >= 17


def test_repeated_flaky_tests_keep_their_passes_and_let_no_equal_candidate_win():
    baseline, _ = draw_attempts("sound_flaky_repeated", np.random.default_rng(0))
    first_attempts = [item for item in baseline if item["worker_id"].endswith("-0")]
    comparison = compare(first_attempts, baseline)
    assert comparison.difference == pytest.approx(0, abs=0.03)
    assert comparison.verdict == "inconclusive"


def test_flaky_core_beside_private_tests_that_all_pass_keeps_its_passes():
    core = np.random.default_rng(0).random((40, 10)) < 0.8
    records = [
        build_record(n, name_scores(row) | name_scores([1] * 12, 10 + 12 * n))
        for n, row in enumerate(core.tolist())
    ]
    assert pool(records).estimate == pytest.approx((480 + 10 * core.mean()) / 490)


def build_one_test_attempts(scores, attempt_counts, has_new_ids=False):
    return [
        build_record(f"{test}-{attempt * has_new_ids}", {f"t{test}": score}, "s", f"f{test % 16}")
        for test, (row, count) in enumerate(zip(scores.tolist(), attempt_counts, strict=True))
        for attempt, score in enumerate(row[:count])
    ]


def draw_speculative_copies(rng):
    passes = rng.random((3000, 2)) < 0.8
    return build_one_test_attempts(passes, 1 + (rng.random(3000) < 0.3)), passes[:, 0].mean()


def draw_merged_attempts(rng):
    passes = rng.random((500, 8)) < rng.beta(1, 4, (500, 1))
    return build_one_test_attempts(passes, [8] * 500), passes.mean()


def draw_graded_attempts(rng):
    passes = rng.random((500, 4)) < rng.beta(0.6, 0.9, (500, 1))
    counts = np.where(passes.any(axis=1), passes.argmax(axis=1) + 1, 4)
    return rng.uniform(0, 0.2, passes.shape) + 0.8 * passes, counts


def draw_one_test_retries(rng):
    scores, counts = draw_graded_attempts(rng)
    return build_one_test_attempts(scores, counts, has_new_ids=True), scores[:, 0].mean()


def draw_retried_errors(rng):
    """A high score is the bad one."""
    scores, counts = draw_graded_attempts(rng)
    records = [
        build_record(f"{shard}-{n}", {f"t{t}": 1 - float(scores[t, n]) for t in tests}, "s")
        for shard, n in np.ndindex(10, 4)
        if (tests := [t for t in range(shard, 500, 10) if counts[t] > n])
    ]
    return records, 1 - scores[:, 0].mean()


def draw_retries_on_a_shared_suite(rng):
    records, firsts = [], []
    for worker in range(32):
        tests = [*name_scores([0] * 90), *name_scores([0] * 20, 90 + 20 * worker)]
        for attempt in range(3):
            scores = {test: int(rng.random() < 0.5) for test in tests}
            records.append(build_record(worker, scores, "s", f"f{worker % 16}"))
            firsts += records[-1:] if attempt == 0 else []
            tests = [test for test in tests if not scores[test]]
    return records, pool(firsts).estimate


def draw_best_scores_so_far(rng):
    scores = np.maximum.accumulate(rng.random((20, 2, 30)), axis=1)
    records = [
        build_record(worker, name_scores(scores[worker, attempt].tolist(), 20 * worker), "s")
        for worker, attempt in np.ndindex(20, 2)
    ]
    return records, pool(records[::2]).estimate


def draw_passes_carried_over_on_a_shared_suite(rng):
    passes, records = np.maximum.accumulate(rng.random((20, 2, 60)) < 0.5, axis=1).tolist(), []
    for shard, attempt in np.ndindex(20, 2):
        row = passes[shard][attempt]
        scores = name_scores(row[:30]) | name_scores(row[30:], 30 + 30 * shard)
        records.append(build_record(f"{shard}-{attempt}", scores, "s"))
    return records, pool(records[::2]).estimate


def draw_graded_passes_carried_over(rng):
    scores, counts = draw_graded_attempts(rng)
    records = [
        build_record(f"{start}-{attempt}", name_scores(row[start : start + 50], start), "s")
        for attempt in range(4)
        for row in [scores[range(500), np.minimum(attempt, counts - 1)].tolist()]
        for start in range(0, 500, 50)
    ]
    return records, scores[:, 0].mean()


def draw_scores_carried_over_by_many_workers(rng):
    records = draw_carried_scores(rng, (2, 6, 2, 80), "costs")
    return records, pool(records[::2]).estimate


DESIGNS = [
    draw_speculative_copies,
    draw_merged_attempts,
    draw_one_test_retries,
    draw_best_scores_so_far,
    draw_graded_passes_carried_over,
    draw_passes_carried_over_on_a_shared_suite,
    draw_scores_carried_over_by_many_workers,
    draw_retried_errors,
    draw_retries_on_a_shared_suite,
]


@pytest.mark.parametrize("draw_run", DESIGNS)
def test_interval_contains_the_unbiased_estimate(draw_run):
    records, expected = draw_run(np.random.default_rng(0))
    zeros = [build_record(0, {test: 0 for item in records for test in item["scores"]})]

    result, difference = pool(records), compare(zeros, records).interval

    assert result.interval.lower < expected < result.interval.upper
    assert difference.lower < -expected < difference.upper
    assert "undeclared_trials" in result.warnings


def test_speculative_copies_do_not_bias_the_estimate():
    records, expected = draw_speculative_copies(np.random.default_rng(0))
    assert pool(records).estimate == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("draw_run", DESIGNS)
def test_no_bit_depends_on_the_order_or_the_partitions(draw_run):
    assert_same_bits(*(draw_run(np.random.default_rng(seed))[0] for seed in range(2)))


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


def split_into_copies(record, test_count):
    """Return the scores of `record` in records of `test_count` tests, under new worker IDs."""
    items = list(record["scores"].items())
    starts = range(0, len(items), test_count)
    return [build_record(f"copy-{n}", dict(items[n : n + test_count])) for n in starts]


@pytest.mark.parametrize(("test_count", "copy_count"), [(40, 1), (20, 1), (20, 2), (4, 10)])
def test_copy_of_first_attempt_does_not_narrow_a_run_with_few_retries(test_count, copy_count):
    rng = np.random.default_rng(0)
    for _ in range(20):
        records = draw_few_retries(rng)
        copies = split_into_copies(records[0], test_count)[-copy_count:]

        original, copied = (pool(run, branch_depth=0) for run in (records, records + copies))

        assert get_width(copied.interval) >= 0.95 * get_width(original.interval)


@pytest.mark.parametrize("has_copy", [False, True])
def test_few_retries_have_the_same_bits_in_any_order_and_partitioning(has_copy):
    rng = np.random.default_rng(0)
    for _ in range(5):
        runs = (draw_few_retries(rng) for _ in range(2))
        assert_same_bits(*(run + split_into_copies(run[0], 40) * has_copy for run in runs))


@pytest.mark.parametrize("branch_depth", [None, 0])
@pytest.mark.parametrize("deterministic_count", [3, 4])
def test_seeds_of_deterministic_and_sampled_tasks_have_no_retries(
    deterministic_count, branch_depth
):
    passes = np.random.default_rng(0).random((6, 5, 100)) < 0.5
    passes[:deterministic_count] = np.arange(100) < 75
    records = [
        build_record(task, name_scores(passes[task, seed].tolist(), 100 * task), "root", str(seed))
        for task, seed in np.ndindex(6, 5)
    ]

    result = pool(records, branch_depth=branch_depth)

    assert "undeclared_trials" not in result.warnings
    assert get_width(result.interval) < 0.1


@pytest.mark.parametrize("counts", [(40, 12), (20, 8)])
def test_few_retries_with_private_tests_are_covered(counts):
    assert_coverage(
        lambda rng: draw_few_retries(rng, *counts, has_private_tests=True), 0, branch_depth=0
    )


@pytest.mark.parametrize(("declare", "max_ratio"), [(list, 1.3), (declare_trials, 1.1)])
def test_reruns_of_random_tests_add_little_width(declare, max_ratio):
    rng = np.random.default_rng(0)
    runs = [declare(draw_few_retries(rng, is_selected_by_score=False)) for _ in range(100)]

    results = [pool(records, branch_depth=0) for records in runs]

    ratios = [get_width(item.interval) / get_width(item.floor_interval) for item in results]
    assert np.mean(ratios) < max_ratio


def build_retries(scores, is_retried):
    """Return a record for each row of `scores`. Each has one of the first tests alone."""
    count, records = len(scores), []
    for index, row in enumerate(scores.tolist()):
        tests = [index, *(count + np.flatnonzero(is_retried[count:] | (index == 0)))]
        records.append(build_record(index, {f"t{test}": row[test] for test in tests}))
    return records


def draw_retries(pass_rate, seed=0):
    passes = np.random.default_rng(seed).random((5, 1000)) < pass_rate
    return build_retries(passes, passes[0] == (pass_rate > 0.5))


@pytest.mark.parametrize("pass_rate", [0.08, 0.92])
def test_interval_covers_first_attempts(pass_rate):
    result = pool(draw_retries(pass_rate), branch_depth=0)
    assert result.interval.lower < pass_rate < result.interval.upper
    assert "undeclared_trials" in result.warnings


def test_retries_with_private_tests_have_the_same_bits_in_any_order_and_partitioning():
    assert_same_bits(draw_retries(0.92), draw_retries(0.92, 1))


def test_retries_with_private_tests_and_a_small_bias_are_covered():
    def draw_records(rng):
        scores = stats.norm.cdf(rng.normal(rng.normal(0, 0.6**0.5, 1000), 0.4**0.5, (5, 1000)))
        return build_retries(scores, scores[0] >= 0.08)

    assert_coverage(draw_records, 0.5, branch_depth=0)


def test_preempted_worker_beside_unequal_seeds_adds_little_width():
    rng, records = np.random.default_rng(0), []
    for task, seed_count in enumerate([5, 5, 1, 3, 8, 5]):
        for seed in range(seed_count):
            passes = np.arange(100) < 75 if task < 4 else rng.random(100) < 0.5
            scores = name_scores(passes.tolist(), 100 * task)
            records.append(build_record(f"{task}-{seed}", scores))
    complete_width = get_width(pool(records).interval)
    records[0]["scores"] = dict(list(records[0]["scores"].items())[:15])
    assert get_width(pool(records).interval) < 1.1 * complete_width


def test_interval_covers_the_attempts_that_a_failure_prevented():
    passes = np.random.default_rng(0).random((5, 3000)) < 0.92
    records = [
        build_record(n, {f"t{t}": int(row[t]) for t in np.flatnonzero(passes[0])})
        for n, row in enumerate(passes)
    ]
    # Their record is not that of the first attempts, so the order is unknown.
    records[-1]["scores"] |= {f"t{t}": 0 for t in np.flatnonzero(~passes[0])}
    interval = pool(records, branch_depth=0).interval
    assert interval.lower < passes.mean() < interval.upper


@pytest.mark.parametrize("shift", [0.2, 0.5])
def test_interval_covers_first_attempts_if_retries_of_high_scores_are_higher(shift):
    latent = np.random.default_rng(0).normal(size=(5, 1000))
    latent[1:] += shift
    scores, retried = 1 / (1 + np.exp(-latent)), np.flatnonzero(latent[0] > -1.45)
    records = [
        build_record(n, {f"t{t}": float(row[t]) for t in (retried if n else range(1000))})
        for n, row in enumerate(scores)
    ]
    interval = pool(records, branch_depth=0).interval
    assert interval.lower < 0.5 < interval.upper


def test_every_seed_of_small_shards_counts_in_the_estimate():
    rng = np.random.default_rng(0)
    for _ in range(20):
        shards = [rng.random(shape) < 0.5 for shape in [(8, 15)] * 6 + [(1, 100)] * 20]
        records = [
            build_record(f"{shard}-{seed}", name_scores(row, 100 * shard))
            for shard, passes in enumerate(shards)
            for seed, row in enumerate(passes.tolist())
        ]

        expected = np.concatenate([passes.mean(axis=0) for passes in shards]).mean()
        assert pool(records).estimate == pytest.approx(expected)


@pytest.mark.parametrize("count", [2, 4, 10, 20])
@pytest.mark.parametrize("effect", [0, 0.1])
def test_private_failures_beside_declared_trials_do_not_double_the_width(count, effect):
    rates = 0.7 + np.linspace(-effect, effect, 20)
    rows = (np.random.default_rng(0).random((20, 60)) < rates[:, None]).tolist()

    def compute_width(failure_count):
        records = [
            build_record(
                n, name_scores(row, n % 4 * 60) | name_scores([0] * (n < failure_count), 500 + n)
            )
            for n, row in enumerate(rows)
        ]
        return get_width(pool(declare_trials(records)).interval)

    assert compute_width(count) < 2 * compute_width(0)


@pytest.mark.parametrize("lost_count", [2, 6, 30])
def test_few_lost_attempts_add_little_width(lost_count):
    rng = np.random.default_rng(0)
    for _ in range(30):
        rows = enumerate((rng.random((20, 60)) < 0.55).tolist())
        records = [build_record(n, name_scores(row, n % 4 * 60)) for n, row in rows]
        complete_width = get_width(pool(records, branch_depth=0).interval)
        for worker in rng.choice(20, lost_count):
            records[worker]["scores"].pop(rng.choice([*records[worker]["scores"]]))

        assert get_width(pool(records, branch_depth=0).interval) < 1.25 * complete_width


@pytest.mark.parametrize("options", [{"stratify_by": "weight"}, {"weight_by": "weight"}])
def test_retries_of_heavy_tests_move_the_bound_by_their_weight(options):
    rng = np.random.default_rng(0)
    passes, light_passes = draw_passes(rng), rng.random(10 * TEST_COUNT) < 0.4
    records = build_attempts(passes, RETRY_RULES["until_a_pass"](passes), shard_count=TEST_COUNT)
    records.append(build_record("light", name_scores(light_passes.tolist(), TEST_COUNT)))
    for record in records:
        record["tags"] = {
            x: {"weight": "1" if record is records[-1] else "10"} for x in record["scores"]
        }

    result = pool(records, branch_depth=0, **options)

    expected = (passes[:, 0].mean() + light_passes.mean()) / 2
    assert result.estimate_range[0] == pytest.approx(expected, abs=0.02)
    assert result.estimate > expected + 0.04


def test_rerun_of_failures_by_a_second_worker_warns_although_the_interval_is_wide_anyway():
    passes = draw_passes(np.random.default_rng(0))
    records = build_attempts(passes, RETRY_RULES["once"](passes), shard_count=1)
    assert "undeclared_trials" in pool(records).warnings
