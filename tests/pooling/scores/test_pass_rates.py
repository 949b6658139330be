"""pass@k is always reported. Over undeclared workers, it also covers copies and retries."""

import numpy as np
import pytest
from scipy import stats

from calibration.one_sided import measure_design
from calibration.rate_designs import RateDesign
from forkline import compare, evaluate_gate, pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.pool import encode_records
from forkline.pooling.scores import rate_fits
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, get_width, name_scores


def build_single_attempts(passes):
    """Return a record for each shard and attempt. `passes` is by shard, attempt and test."""
    return [
        build_record(f"{shard}-{attempt}", name_scores(row, len(row) * shard))
        for shard, rows in enumerate(passes.tolist())
        for attempt, row in enumerate(rows)
    ]


@pytest.mark.parametrize("shape", [(50, 4, 1), (50, 2, 1), (30, 2, 2)])
def test_reported_pass_rate_of_single_attempt_workers_is_unbiased(shape):
    rng, errors = np.random.default_rng(0), []
    for _ in range(200):
        passes = rng.random(shape) < rng.beta(3, 1, (shape[0], 1, shape[2]))

        rates = pool(build_single_attempts(passes)).repeated_pass_rates

        assert [rate.k for rate in rates] == list(range(2, shape[1] + 1))
        errors.append(rates[0].pass_hat_k.estimate - 0.6)
    assert abs(np.mean(errors)) < 3 * stats.sem(errors)


def test_pass_rates_of_copied_single_attempts_are_covered():
    passes = np.random.default_rng(0).random((50, 1, 1)) < 0.5

    [rate] = pool(build_single_attempts(passes.repeat(2, axis=1))).repeated_pass_rates

    assert rate.pass_hat_k.interval.lower < 0.25 < 0.75 < rate.pass_at_k.interval.upper


def test_pass_rates_are_covered_if_most_second_attempts_are_copies():
    passes = np.resize([0, 0, 0, 1, 1, 0, 1, 1], (400, 2, 1))
    passes[20:, 1] = passes[20:, 0]

    [rate] = pool(build_single_attempts(passes)).repeated_pass_rates

    assert rate.pass_hat_k.interval.lower < 0.25 < rate.pass_hat_k.interval.upper
    assert rate.pass_at_k.interval.lower < 0.75 < rate.pass_at_k.interval.upper


def test_seeds_with_few_flaky_tests_have_pass_rates():
    passes = np.resize([0, 1], (5, 2, 20))
    flaky_shard_count = 2
    passes[:flaky_shard_count, 1, :2] = 1, 0

    rates = pool(build_single_attempts(passes)).repeated_pass_rates
    assert len(rates) == 1


def test_pass_rates_of_copied_short_records_are_covered():
    passes = np.random.default_rng(0).random((80, 4, 5)) < 0.5
    passes[:, 2:] = passes[:, :2]

    for rate in pool(build_single_attempts(passes)).repeated_pass_rates:
        interval = rate.pass_hat_k.interval
        assert interval.lower <= 0.5**rate.k <= interval.upper


def test_copy_is_no_attempt_of_pass_at_k():
    passes = (np.random.default_rng(0).random((2, 400)) < 0.5).tolist()
    records = [build_record(n, name_scores(row), "s", f"f{n}") for n, row in enumerate(passes)]
    copies = [item | {"worker_id": f"c{n}", "lineage": []} for n, item in enumerate(records * 3)]

    [rate, *_], [expected] = (pool(run).repeated_pass_rates for run in (records + copies, records))

    assert rate.pass_at_k.interval.upper > expected.pass_at_k.estimate


def test_pass_rates_of_tests_that_were_retried_until_a_pass_are_covered():
    passes = np.random.default_rng(0).random((1000, 4)) < 0.3
    records = [
        build_record(f"{test}-{attempt}", {f"t{test}": int(row[attempt])})
        for test, row in enumerate(passes)
        for attempt in range(4)
        if not row[:attempt].any()
    ]

    rate = pool(records).repeated_pass_rates[0]

    assert rate.pass_at_k.interval.lower < 0.51 < rate.pass_at_k.interval.upper
    assert rate.pass_hat_k.interval.lower < 0.09 < rate.pass_hat_k.interval.upper


def build_clustered_trials(passes):
    """`passes` is by trial and test. The tests are in 40 clusters."""
    tags = name_scores(
        [{"repo": str(n % 40), "half": str(n // 800)} for n in range(len(passes[0]))]
    )
    return [
        build_record(trial, name_scores(row), trial=str(trial), tags=tags)
        for trial, row in enumerate(passes)
    ]


@pytest.mark.parametrize("stratify_by", [None, "half"])
def test_rates_allow_for_clusters_that_differ_only_in_their_consistency(stratify_by):
    """Each cluster passes half of its attempts: on half of its tests always, or on all by turns."""
    tests, trials = np.arange(1600), np.arange(4)[:, None]
    records = build_clustered_trials(((tests // 40 + trials * (tests % 2)) % 2).tolist())

    result = pool(records, cluster_by="repo", stratify_by=stratify_by)

    rate = result.repeated_pass_rates[-1].pass_hat_k
    assert rate.estimate == 0.25
    assert get_width(rate.interval) > 2 * 1.96 * 0.25 / 40**0.5


def test_nulls_as_failures_do_not_widen_the_upper_bound_of_a_rate():
    """They leave no test with only passes, so such a fit allows for an unseen prompt."""
    rng = np.random.default_rng(0)
    passes = np.where(rng.random((64, 200)) < 0.2, None, np.arange(200) % 5 == 0).tolist()
    records = [
        record | {"evidence": {"prompt": [str(trial % 4)]}}
        for trial, record in enumerate(build_clustered_trials(passes))
    ]

    assert pool(records, cluster_by="none").repeated_pass_rates[-1].pass_hat_k.interval.upper < 0.55


def test_rates_do_not_depend_on_their_batches(monkeypatch):
    records = build_clustered_trials((np.random.default_rng(0).random((8, 120)) < 0.6).tolist())
    expected = pool(records, cluster_by="repo").repeated_pass_rates
    monkeypatch.setattr(rate_fits, "_MAX_GROUP_SUM_COUNT", 100)

    assert pool(records, cluster_by="repo").repeated_pass_rates == expected


def test_rate_of_only_the_lightest_tests_has_an_interval():
    scores = {"heavy": 1} | name_scores([[0, 1], [1, 1]] * 500)
    tags = {test: {"weight": "1e9" if test == "heavy" else "1"} for test in scores}

    [rate] = pool(
        [build_record(0, scores, tags=tags)], weight_by="weight", repeats="planned"
    ).repeated_pass_rates

    assert rate.pass_hat_k.interval.lower < 0.5 < rate.pass_hat_k.interval.upper
    assert rate.pass_hat_k.estimate == pytest.approx(0.5)


@pytest.mark.parametrize("are_trials", [False, True])
def test_rate_covers_forks_that_move_only_the_reliable_tests(are_trials):
    design = RateDesign(8, 10, are_trials, 0.3, 1.9, 0.3, fork_stddev=0.5)

    miss_count, _ = measure_design(design, 120, seed=0)

    assert miss_count <= stats.binom.ppf(0.99, 120, 0.025)


def draw_repeats(seed):
    """Return the passes of two equal models, by run, test and repeat."""
    rng = np.random.default_rng(seed)
    return rng.random((2, 1000, 4)) < rng.beta(0.6, 0.4, (1000, 1))


def test_difference_of_rates_is_that_of_the_outcomes_of_each_test():
    passes = draw_repeats(0)
    a, b = ([build_record(0, name_scores(rows))] for rows in passes.tolist())

    rate = compare(a, b).repeated_pass_rates[-1]

    for summary, outcomes in (rate.pass_at_k, passes.any(2)), (rate.pass_hat_k, passes.all(2)):
        expected = compare(*([build_record(0, name_scores(x))] for x in outcomes.tolist())).interval
        assert summary.interval.lower == pytest.approx(expected.lower)
        assert summary.interval.upper == pytest.approx(expected.upper)
    assert evaluate_gate(a, b, pass_hat_k=4, at_least=0).gate_interval == rate.pass_hat_k.interval


@pytest.mark.parametrize("is_declared", [False, True])
def test_nulls_that_hide_opposite_scores_do_not_pass_an_equal_model(is_declared):
    passes = draw_repeats(1)
    is_null = np.random.default_rng(2).random(passes.shape) < [[[0.3]], [[0.1]]]
    is_null &= passes == [[[False]], [[True]]]
    a, b = (
        [
            build_record(n, name_scores(row)) | ({"trial": str(n)} if is_declared else {})
            for n, row in enumerate(rows)
        ]
        for rows in np.where(is_null, None, passes).transpose(0, 2, 1).tolist()
    )

    report = evaluate_gate(a, b, pass_hat_k=4, at_least=0)

    assert report.gate_interval.lower < (passes[0].all(1).mean() - passes[1].all(1).mean())


def test_differences_between_strata_do_not_widen_the_rate_of_their_forks():
    rng = np.random.default_rng(0)
    passes = rng.random((24, 30, 2)) < np.repeat([0.2, 0.9], 12)[:, None, None]
    records = [
        build_record(
            n, name_scores(rows, 30 * n), tags=name_scores([{"x": str(n < 12)}] * 30, 30 * n)
        )
        for n, rows in enumerate(passes.tolist())
    ]

    [stratified], [plain] = (pool(records, stratify_by=x).repeated_pass_rates for x in ("x", None))

    assert get_width(stratified.pass_hat_k.interval) < 0.3 * get_width(plain.pass_hat_k.interval)


def test_rates_follow_the_missing_score_that_each_run_declares():
    passes = draw_repeats(3)[:, :100]
    is_null = np.random.default_rng(4).random(passes.shape) < 0.04
    runs = [
        list(encode_records([build_record(0, name_scores(rows))]))
        for rows in np.where(is_null, None, passes).tolist()
    ]
    declared = PoolingOptions(missing_score="random")

    by_side, common, default = (
        compare_stored(*runs, options).repeated_pass_rates
        for options in (PoolingOptions(sides=(declared, declared)), declared, PoolingOptions())
    )

    assert by_side == common != default
