"""`stratify_by`, `stratum_weights` and `weight_by` against the textbook formulas."""

import random

import msgspec
import numpy as np
import pytest
from scipy import stats

from calibration.one_sided import MAX_MISS_RATE
from forkline import InvalidRequestError, compare, explain, pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, draw_run, get_width, name_scores

STRATA = np.repeat([0, 1, 2], [40, 100, 160])
WEIGHTS = np.resize([1, 2.5, 10], 300)
TAGS = name_scores(
    [
        {"domain": "abc"[stratum], "weight": str(WEIGHTS[n]), "half": str(n % 2)}
        for n, stratum in enumerate(STRATA)
    ]
)


def build_run(scores, workers=(0,)):
    """Return a record for each value of `workers`, which are assigned to the tests in turn."""
    rows = list(zip(name_scores(scores.tolist()).items(), np.resize(workers, 300), strict=True))
    shards = [dict(item for item, owner in rows if owner == n) for n in sorted(set(workers))]
    return [
        build_record(n, shard, tags={test: TAGS[test] for test in shard})
        for n, shard in enumerate(shards)
    ]


@pytest.mark.parametrize("declared", [None, {"a": 6, "b": 3, "c": 1}])
def test_strata_have_the_stratified_mean_and_standard_error(declared):
    scores = np.random.default_rng(0).normal(5 * STRATA - 5, 1 + STRATA)
    weights = np.array([0.6, 0.3, 0.1]) if declared else np.ones(3) / 3
    parts = [scores[n == STRATA] for n in range(3)]
    error = np.linalg.norm(weights * list(map(stats.sem, parts)))

    result = pool(build_run(scores), stratify_by="domain", stratum_weights=declared)

    assert result.estimate == pytest.approx(weights @ list(map(np.mean, parts)))
    assert get_width(result.interval) == pytest.approx(4 * error, rel=0.04)


@pytest.mark.parametrize("stratify_by", [None, "domain"])
def test_weights_apply_to_results_slices_pass_rates_and_differences(stratify_by):
    a, b = np.random.default_rng(0).random((2, 300, 2)) < np.c_[WEIGHTS / 20 + STRATA / 5]
    options = {"weight_by": "weight", "stratify_by": stratify_by}

    def compute_mean(values, is_selected=True):
        masks = [(n == STRATA) & is_selected for n in range(3)] if stratify_by else [is_selected]
        return np.mean([np.average(values, weights=WEIGHTS * mask) for mask in masks])

    explanation = explain(build_run(a), **options)
    comparison = compare(build_run(a), build_run(b), **options)

    assert explanation.result.estimate == pytest.approx(compute_mean(a.mean(axis=1)))
    rate = explanation.result.repeated_pass_rates[0].pass_at_k
    assert rate.estimate == pytest.approx(compute_mean(a.any(axis=1)))
    differences, is_odd = a.mean(axis=1) - b.mean(axis=1), np.arange(300) % 2 == 1
    assert comparison.difference == pytest.approx(compute_mean(differences))
    own, paired = (
        next(item for item in document.slices if (item.tag, item.value) == ("half", "1"))
        for document in (explanation, comparison)
    )
    assert own.estimate == pytest.approx(compute_mean(a.mean(axis=1), is_odd))
    assert paired.difference == pytest.approx(compute_mean(differences, is_odd))


def test_missing_scores_are_imputed_with_their_weights():
    scores = np.where(np.arange(300) < 20, None, 1)
    result = pool(build_run(scores), stratify_by="domain")
    assert [item.estimate for item in result.filled_estimates] == pytest.approx([5 / 6, 1])
    assert result.missing_scores.share == pytest.approx(1 / 6)


def test_shards_within_strata_keep_the_gain_of_stratification():
    scores = np.random.default_rng(0).normal(5 * STRATA - 5)
    whole, sharded = (
        get_width(pool(build_run(scores, workers), stratify_by="domain").interval)
        for workers in ([0], np.arange(300) // 10)
    )
    assert whole <= sharded < 1.5 * whole


@pytest.mark.parametrize("shard_size", [20, 50])
def test_strata_do_not_hide_the_effects_of_their_workers(shard_size):
    workers = np.arange(300) // shard_size

    def draw_records(rng):
        return build_run(rng.normal(rng.normal(size=15)[workers], 0.3), workers)

    assert_coverage(draw_records, 0, stratify_by="domain")


def test_unseen_failure_has_the_largest_weight():
    result = pool(build_run(np.ones(300)), stratify_by="domain")
    assert result.interval.lower == pytest.approx(0.025 ** (1 / 120))


@pytest.mark.parametrize("seed", range(4))
def test_no_bit_depends_on_the_order_or_the_partitions(seed):
    runs = [draw_run(random.Random(seed + side)) for side in range(2)]
    for record in runs[0] + runs[1]:
        for test in record["scores"]:
            tags = record["tags"].setdefault(test, {})
            tags |= {"stratum": str(ord(test[-1]) % 3), "weight": str(ord(test[-1]) / 7)}
    a, b = (list(encode_records(run)) for run in runs)
    options = PoolingOptions(stratify_by="stratum", weight_by="weight", cluster_by="repo")

    assert compare_stored(a[::-1], b[::-1], options, 5) == compare_stored(a, b, options)


@pytest.mark.parametrize(
    ("first_tags", "options", "message"),
    [
        ({"half": "0"}, {"stratify_by": "domain"}, "^stratify_by .*'domain', which 1 tests lack"),
        ({"half": "0"}, {"weight_by": "weight"}, "^weight_by .*'weight', which 1 tests lack"),
        *(
            ({"weight": text}, {"weight_by": "weight"}, f"^weight_by .*got weight='{text}'")
            for text in ("heavy", "0", "-1", "nan", "inf")
        ),
        ({"weight": "1e-12"}, {"weight_by": "weight"}, "^weight_by .*from 1e-12 to 10.0"),
        (
            TAGS["t0"],
            {"stratify_by": "domain", "stratum_weights": {"a": 1, "b": 1}},
            r"^stratum_weights .*no weight for \['c'\]",
        ),
        (
            TAGS["t0"],
            {"stratify_by": "domain", "stratum_weights": dict.fromkeys("abcd", 1)},
            r"^stratum_weights .*got \['d'\]",
        ),
    ],
)
def test_invalid_weights_are_named_and_the_run_can_be_sealed(first_tags, options, message):
    [record] = build_run(np.ones(300))
    record["tags"]["t0"] = first_tags

    with pytest.raises(InvalidRequestError, match=message) as raised:
        pool([record], **options)

    reduction = LocalReduction(encode_records([record]))
    rounds = compute_result(reduction.columns, msgspec.convert(options, PoolingOptions))
    result = reduction.run_rounds(rounds)
    assert (result.estimate, result.warnings) == (None, ("invalid_weights",))
    assert result.weight_error == str(raised.value)
    assert raised.value.details["field"] in options


def test_weights_of_tests_need_scores():
    mean = {"worker_id": "w", "estimate": 1, "precision": 1, "sample_count": 1, "evidence": ["e"]}
    with pytest.raises(InvalidRequestError, match="stratify_by needs scores in every record"):
        pool([mean], stratify_by="domain")


def test_swapping_stratified_runs_mirrors_the_interval():
    a, b = np.random.default_rng(0).normal([5 * STRATA - 5, 0 * STRATA])
    runs = build_run(a, np.arange(300) // 70), build_run(b, np.arange(300) // 90)

    forward, backward = (compare(*x, stratify_by="domain").interval for x in (runs, runs[::-1]))

    assert (forward.lower, forward.upper) == pytest.approx((-backward.upper, -backward.lower))


@pytest.mark.parametrize("options", [{"stratify_by": "domain"}, {"weight_by": "weight"}])
def test_weighted_costs_keep_the_allowance_for_a_long_tail(options):
    runs = np.random.default_rng(0).lognormal(0, 1.5, (600, 300))
    bounds = [pool(build_run(costs), **options).interval.upper for costs in runs]
    assert np.sum(np.less(bounds, np.exp(1.5**2 / 2))) <= stats.binom.ppf(0.999, 600, 0.025)


@pytest.mark.parametrize("stratum_size", [2, 60])
def test_stratum_without_a_failure_allows_for_unseen_ones(stratum_size):
    """Half of the tests never pass. The other 60 all pass in 8.6% of runs at a rate of 0.96."""
    scores = name_scores([n < 60 for n in range(120)])
    tags = name_scores([{"x": str(n // stratum_size)} for n in range(120)])

    result = pool([build_record(0, scores, tags=tags)], stratify_by="x")

    assert result.interval.lower < 0.5 * 0.035 ** (1 / 60)


@pytest.mark.parametrize("stratum_size", [2, 3, 60])
@pytest.mark.parametrize("repeat_count", [1, 2])
def test_comparison_with_small_strata_covers_rare_regressions(stratum_size, repeat_count):
    """The baseline passes 60 of 120 tests, and the candidate fails 4 of those."""
    tags = name_scores([{"x": str(n // stratum_size)} for n in range(120)])
    a, b = (
        [build_record(0, name_scores([[score] * repeat_count for score in row]), tags=tags)]
        for failed in ((0, 6, 12, 18), ())
        for row in [[n < 60 and n not in failed for n in range(120)]]
    )

    comparison = compare(a, b, stratify_by="x")

    difference = comparison.repeated_pass_rates[0].pass_hat_k if repeat_count > 1 else comparison
    assert stats.binom.cdf(4, 60, -2 * difference.interval.lower) <= MAX_MISS_RATE


def test_costs_in_strata_of_two_tests_keep_the_allowance_for_their_skewness():
    costs = np.random.default_rng(0).lognormal(0, 1, 100).tolist()
    tags = name_scores([{"x": str(n // 2)} for n in range(100)])
    records = [build_record(0, name_scores(costs), tags=tags)]

    plain, stratified = (pool(records, stratify_by=tag) for tag in (None, "x"))

    assert stratified.interval.upper - plain.estimate > 0.9 * (
        plain.interval.upper - plain.estimate
    )
