"""The per-test method against textbook formulas, and its rules for ordinary and extreme input."""

import itertools
import math
import random
from collections import defaultdict
from statistics import fmean

import msgspec
import numpy as np
import pytest
from scipy import stats

from forkline import InvalidRecordError, InvalidRequestError, Partial, compare, explain, pool
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION, Comparison, Explanation
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import (
    build_record,
    draw_run,
    get_bounds,
    get_width,
    name_scores,
)

# Symmetric, so that no correction for skewness applies.
SYMMETRIC = [-3.0, -1.5, -0.25, 0.25, 1.5, 3.0]
MEAN_ONLY = {
    "worker_id": "m",
    "estimate": 0.5,
    "precision": 40,
    "sample_count": 9,
    "evidence": ["e"],
}


def compute_t_interval(values):
    return stats.t.interval(0.95, len(values) - 1, fmean(values), stats.sem(values))


def build_branches(effects, test_count=30):
    """Return one worker for each branch, with private tests whose scores average its effect."""
    scores = np.resize(SYMMETRIC, test_count) / 10
    return [
        build_record(n, name_scores((scores + effect).tolist(), n * test_count), "s", f"b{n}")
        for n, effect in enumerate(effects)
    ]


@pytest.mark.parametrize(("pass_count", "test_count"), [(0, 1), (0, 1000), (7, 10), (307, 500)])
def test_independent_pass_fail_tests_get_the_exact_interval(pass_count, test_count):
    result = pool([build_record(0, name_scores([n < pass_count for n in range(test_count)]))])

    expected = stats.binomtest(pass_count, test_count).proportion_ci()
    assert get_bounds(result.interval) == pytest.approx(expected, abs=1e-8)
    assert (result.method, result.score_model) == (SCORE_METHOD_VERSION, "pass_fail")


def test_independent_unbounded_tests_get_the_t_interval():
    result = pool([build_record(0, name_scores(SYMMETRIC))])
    assert get_bounds(result.interval) == pytest.approx(compute_t_interval(SYMMETRIC))
    assert result.distinct_evidence.standard_error == pytest.approx(stats.sem(SYMMETRIC))
    assert (result.score_model, result.score_range) == ("unbounded", None)


def test_equal_branches_and_clusters_get_the_t_interval_of_their_means():
    records = build_branches(SYMMETRIC)
    tags = {test: {"repo": item["worker_id"]} for item in records for test in item["scores"]}
    merged = {test: score for item in records for test, score in item["scores"].items()}

    clustered = pool([build_record(0, merged, tags=tags)], cluster_by="repo")

    expected = compute_t_interval(SYMMETRIC)
    assert get_bounds(clustered.interval) == pytest.approx(expected, rel=1e-3)
    assert clustered.interval.lower <= expected[0] + 1e-9
    assert clustered.interval.upper >= expected[1] - 1e-9
    assert clustered.cluster_count == len(SYMMETRIC)
    assert get_bounds(pool(records).interval) == pytest.approx(expected, rel=0.01)
    assert pool(records).limiting_factor == "fork_effects"


@pytest.mark.parametrize("seed", range(10))
def test_estimate_averages_repeats_then_records_then_workers_then_branches(seed):
    records = [
        item | {"lineage": ["s", f"b{int(item['worker_id'][1:]) % 3}"]}
        for item in draw_run(random.Random(seed))
    ]
    repeat_count = min(len(row["score"]) for item in records for row in item["scores"].values())
    tree = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for item in records:
        for test, scores in item["scores"].items():
            tree[test][item["lineage"][1]][item["worker_id"]].append(
                fmean(scores["score"][:repeat_count])
            )
    expected = fmean(
        fmean(fmean(map(fmean, workers.values())) for workers in branches.values())
        for branches in tree.values()
    )

    result = pool(records, branch_depth=1)

    assert (result.estimate, result.distinct_evidence.count) == (pytest.approx(expected), len(tree))
    nested = result.interval, result.evidence_interval, result.floor_interval
    bounds = [*(item.lower for item in nested), result.estimate]
    bounds += [item.upper for item in reversed(nested)]
    assert bounds == sorted(bounds)


def test_any_split_into_shards_gives_the_same_bits():
    scores = np.sort(np.random.default_rng(0).lognormal(size=120)).tolist()
    results = [
        pool(
            (build_record(n, name_scores(scores[n : n + size], n)) for n in range(0, 120, size)),
            branch_depth=0,
        )
        for size in (120, 70, 7, 1)
    ]
    assert len({(item.estimate, item.interval) for item in results}) == 1


def test_shards_that_overlap_in_one_test_are_still_shards():
    first, second = name_scores([1] * 100), name_scores([0] * 100, 99)
    result = pool([build_record(0, first), build_record(1, second)], branch_depth=0)
    assert get_width(result.interval) < 1.5 * get_width(result.floor_interval)


def test_seeds_without_lineage_are_replicates():
    records = [
        build_record(n, name_scores([effect + score / 100 for score in SYMMETRIC]))
        for n, effect in enumerate(SYMMETRIC)
    ]
    # Each seed is nowhere worse than the last, so only a roster says that it is no retry.
    roster = [{"worker_id": item["worker_id"], "tests": [*item["scores"]]} for item in records]
    bounds = get_bounds(pool(records, roster=roster).interval)
    assert bounds == pytest.approx(compute_t_interval(SYMMETRIC), rel=0.01)
    assert get_width(pool(records).interval) > bounds[1] - bounds[0]


def test_shards_that_disagree_warn_unless_branch_depth_says_why():
    forked = build_branches(SYMMETRIC)
    records = [item | {"lineage": []} for item in forked]

    result, as_shards, as_workers = (pool(records, branch_depth=depth) for depth in (None, 0, 1))

    assert result.warnings == ("possible_worker_effects",)
    assert as_shards.interval == result.floor_interval
    assert result.interval == result.worker_effects_interval == as_workers.interval
    assert get_bounds(as_workers.interval) == pytest.approx(get_bounds(pool(forked).interval))
    for declared in (as_shards, as_workers):
        assert (declared.warnings, declared.worker_effects_interval) == ((), None)


def test_interval_covers_the_effects_of_two_seeds():
    rng, covered_count = np.random.default_rng(0), 0
    for _ in range(400):
        difficulties = rng.normal(size=100)
        a, b = (
            [
                build_record(n, name_scores((difficulties + rng.normal(effect, 1, 100)).tolist()))
                for n, effect in enumerate(rng.normal(0, 0.15, 2))
            ]
            for _ in range(2)
        )
        interval = compare(a, b).interval
        covered_count += interval.lower <= 0 <= interval.upper
    assert covered_count >= 0.93 * 400


def test_shards_that_agree_have_no_warning():
    result = pool(item | {"lineage": []} for item in build_branches([0] * 6))
    assert (result.warnings, result.worker_effects_interval) == ((), None)


@pytest.mark.parametrize(
    ("sizes", "expected"),
    [([1, 2, 3, 5, 7, 9], ("informative_branch_size",)), ([5, 1, 9, 7, 2, 3], ()), ([4] * 6, ())],
)
def test_branch_size_that_predicts_the_score_warns(sizes, expected):
    branches = np.repeat(np.arange(6), sizes)
    records = [
        item | {"lineage": ["s", f"b{branch}"]}
        for item, branch in zip(
            build_branches(np.array(SYMMETRIC)[branches]), branches, strict=True
        )
    ]
    assert pool(records).warnings == expected


@pytest.mark.parametrize(
    "count_attempts",
    [
        pytest.param(lambda row: [*row[:3], 1].index(1) + 1, id="until_a_pass"),
        pytest.param(lambda row: [*row[:3], 0].index(0) + 1, id="until_a_failure"),
        pytest.param(lambda row: 2 + (row[0] != row[1]), id="best_of_three"),
    ],
)
@pytest.mark.parametrize("shard_size", [1, 16])
def test_stopping_rule_biases_no_statistic(count_attempts, shard_size):
    # Every sequence of 4 attempts is equally likely, and some tests always pass.
    rows = [list(row) for row in itertools.product([0, 1], repeat=4)] + [[1] * 4] * 16
    stopped = [row[: count_attempts(row)] for row in rows]
    records = [
        build_record(n, name_scores(stopped[n : n + shard_size], n))
        for n in range(0, 32, shard_size)
    ]

    result = pool(records, branch_depth=0)

    assert (result.estimate, result.warnings) == (0.75, ("unequal_repeats",))
    rates = [
        (item.pass_at_k.estimate, item.pass_hat_k.estimate) for item in result.repeated_pass_rates
    ]
    assert rates == ([(0.875, 0.625)] if min(map(len, stopped)) == 2 else [])


@pytest.mark.parametrize("shard_size", [1, 16])
@pytest.mark.parametrize("options", [{}, {"metric": "score"}])
def test_retries_do_not_bias_a_run_of_means(shard_size, options):
    def pool_with_mean(rows):
        shards = range(0, len(rows), shard_size)
        records = [build_record(n, name_scores(rows[n : n + shard_size], n)) for n in shards]
        return pool([*records, MEAN_ONLY], **options)

    rows = [[1], [0, 1], [1], [0, 0, 1]] * 8
    retried, first = pool_with_mean(rows), pool_with_mean([row[0] for row in rows])

    assert (retried.method, retried.estimate) == (METHOD_VERSION, pytest.approx(0.5))
    assert get_bounds(retried.interval) == pytest.approx(get_bounds(first.interval))
    assert set(retried.warnings) - set(first.warnings) == {"unequal_repeats"}


def test_errored_attempts_do_not_discard_other_repeats():
    result = pool([build_record(0, {"a": [1, 0, 0, 0], "b": [1, None, 0, None], "c": None})])
    assert (result.estimate, result.warnings) == (0.375, ())


def test_lowering_a_score_does_not_raise_the_lower_bound():
    perfect, lowered = (pool([build_record(0, name_scores([1] * 199 + [x]))]) for x in (1, 0.99))
    assert lowered.score_range is None
    assert lowered.interval.lower == pytest.approx(perfect.interval.lower, abs=1e-4)
    assert lowered.interval.lower < perfect.interval.lower


def test_declared_range_replaces_the_unseen_zero():
    records = [build_record(0, name_scores([1500 + score for score in SYMMETRIC * 10]))]
    assert pool(records).interval.lower < 1420
    assert pool(records, score_range=(1490, 1510)).interval.lower > 1499


def test_small_fork_changes_little_if_branch_depth_names_the_replicates():
    scores = np.random.default_rng(0).normal(size=(100, 5)).tolist()

    def pool_with_strays(count):
        lineages = [["retry"] if n < count else ["setup", f"f{n % 10}"] for n in range(100)]
        return pool(
            (build_record(n, name_scores(scores[n], 5 * n), "s", *lineages[n]) for n in range(100)),
            branch_depth=2,
        )

    widths = np.array([get_width(pool_with_strays(count).interval) for count in range(5)])
    assert widths.max() < 1.5 * widths[0]


@pytest.mark.parametrize(
    ("worker_count", "lineage", "stray_lineage", "branch_depth"),
    [
        (10, [], ["debug"], None),
        (4, ["s"], ["debug"], 2),
        (4, ["s"], [], None),
        (1, ["s"], ["s"], None),
    ],
)
def test_stray_with_one_score_changes_little(worker_count, lineage, stray_lineage, branch_depth):
    scores = (np.random.default_rng(0).random((worker_count, 100)) < 0.6).tolist()
    records = [build_record(n, name_scores(row, 100 * n), *lineage) for n, row in enumerate(scores)]
    stray = build_record("stray", {"new": 0}, *stray_lineage)
    result = pool([*records, stray], branch_depth=branch_depth)
    assert get_width(result.interval) < 1.5 * get_width(pool(records).interval)


@pytest.mark.parametrize("tags", [{}, {"new": {"repo": "b"}}])
def test_one_test_beside_one_cluster_changes_little(tags):
    scores = name_scores([1, 0, 1] * 100)
    tags = tags | {test: {"repo": "a"} for test in scores}
    result = pool([build_record(0, scores | {"new": 0}, tags=tags)], cluster_by="repo")
    assert result.interval == result.floor_interval


def test_copies_of_a_worker_are_one_branch_however_many_they_are():
    rng = np.random.default_rng(0)
    records = [build_record(n, name_scores(rng.normal(size=9).tolist()), "s") for n in range(8)]
    copies = [
        build_record(f"c{n}", name_scores(rng.normal(size=9).tolist()), "s", "w0")
        for n in range(300)
    ]
    assert explain(records + copies).branch_count == 8


def test_shared_prompt_widens_the_interval_unless_it_is_fixed_or_universal():
    records = [item | {"lineage": []} for item in build_branches(SYMMETRIC * 2)]
    with_prompts = [
        item | {"evidence": {"prompt": [f"p{n % 6}", "system"]}} for n, item in enumerate(records)
    ]
    universal = [item | {"evidence": {"base_model": ["m"]}} for item in records]

    explanation = explain(with_prompts)

    expected = compute_t_interval(SYMMETRIC)
    assert get_bounds(explanation.result.interval) == pytest.approx(expected, rel=0.01)
    assert explanation.recommendations[0].action == "fix_kinds"
    plain = pytest.approx(get_bounds(pool(records).interval), rel=1e-12)
    assert get_bounds(pool(with_prompts, fixed_kinds=["prompt"]).interval) == plain
    assert get_bounds(pool(universal).interval) == plain


def test_prompts_that_belong_to_tests_are_no_factor():
    scores = np.random.default_rng(0).normal(size=(8, 20)).tolist()
    records = [build_record(n, name_scores(scores[n], 20 * (n % 2))) for n in range(8)]
    with_prompts = [
        item | {"evidence": {"prompt": [f"input of {test}" for test in item["scores"]]}}
        for item in records
    ]
    assert get_bounds(pool(with_prompts).interval) == pytest.approx(
        get_bounds(pool(records).interval)
    )


def test_no_failure_in_few_clusters_is_as_certain_as_that_many_tests():
    scores = name_scores([1] * 100)
    tags = {test: {"repo": str(n % 5)} for n, test in enumerate(scores)}
    result = pool([build_record(0, scores, tags=tags)], cluster_by="repo")
    assert result.interval.lower == pytest.approx(stats.binomtest(5, 5).proportion_ci().low)


def test_repeated_pass_rates_count_the_subsets_of_all_workers_attempts():
    attempts = [[1, 1, 0, 0], [1, 1, 1, 1], [0, 0, 0, 1], [0, 0, 0, 0], [1, 1, 1, 0]]
    in_one_record = [build_record(0, name_scores(attempts))]
    as_trials = [build_record(n, name_scores([row[n] for row in attempts])) for n in range(4)]

    for records in (in_one_record, as_trials):
        rates = pool(records).repeated_pass_rates
        assert [item.k for item in rates] == [2, 3, 4]
        for item in rates:
            subset_count = math.comb(4, item.k)
            any_rate = fmean(1 - math.comb(4 - sum(row), item.k) / subset_count for row in attempts)
            all_rate = fmean(math.comb(sum(row), item.k) / subset_count for row in attempts)
            assert item.pass_at_k.estimate == pytest.approx(any_rate)
            assert item.pass_hat_k.estimate == pytest.approx(all_rate)


def test_reexecution_is_not_an_attempt():
    records = [build_record(0, name_scores(scores)) for scores in ([1, 0, 1], [0, 0, 1])]
    assert pool(records).repeated_pass_rates == ()


@pytest.mark.parametrize("seed", range(4))
def test_each_metric_and_slice_equals_its_own_result(seed):
    records = draw_run(random.Random(seed))
    explanation = explain(records, cluster_by="repo")

    assert explanation.slices
    for item in explanation.slices:
        result = pool(records, cluster_by="repo", where={item.tag: item.value})
        assert (item.estimate, item.interval) == (result.estimate, result.interval)
    cost = pool(records, cluster_by="repo", metric="cost")
    assert cost.metrics == explanation.result.metrics
    assert (cost.metric, cost.interval) == ("cost", cost.metrics["cost"].interval)
    assert Partial.from_records(records).result(cluster_by="repo", metric="cost") == cost


def test_conflicting_tags_take_the_smallest_value_and_are_counted():
    records = [
        build_record(0, {"a": 1, "b": 0}, tags={"a": {"repo": "y", "os": "x"}, "b": {"repo": "y"}}),
        build_record(1, {"a": 1, "b": 0}, tags={"a": {"repo": "x"}}),
        build_record(2, {"a": 1}, tags={"a": {"repo": "z"}}),
    ]
    result = pool(records, where={"repo": "x", "os": "x"})
    assert (result.estimate, result.tag_conflict_count) == (1, 1)
    assert pool(records, where={"repo": "y"}).estimate == 0
    assert pool(records, cluster_by="os").warnings == ("missing_cluster_tag",)


@pytest.mark.parametrize("seed", range(5))
def test_tag_conflict_count_is_the_number_of_tags_with_several_values(seed):
    records, values = draw_run(random.Random(seed)), defaultdict(set)
    for item in records:
        for test, tags in item["tags"].items():
            tags |= {"seed": item["worker_id"]} if len(test) == 3 else {}
            for name, value in tags.items():
                values[test, name].add(value)
    for name in {name for _, name in values}:
        expected = sum(len(found) > 1 for key, found in values.items() if key[1] == name)
        assert pool(records, cluster_by=name).tag_conflict_count == expected
    assert pool(records).tag_conflict_count == 0


def test_documents_stay_bounded_with_many_metrics_and_tags():
    records = [
        build_record(n, {f"t{n}": {f"m{n}": 1, "score": n % 2}}, tags={f"t{n}": {f"tag{n}": "x"}})
        for n in range(200)
    ]
    explanation = explain(records)
    assert (len(explanation.result.metrics), explanation.result.estimate) == (64, 0.5)
    assert (explanation.slice_count, len(explanation.slices)) == (64, 32)


def test_explanation_shows_shared_and_private_tests_and_the_deviating_branch():
    rng = np.random.default_rng(0)
    core = name_scores((rng.random(100) < 0.3).tolist())
    records = [
        build_record(
            n,
            core | name_scores((rng.random(40) < 0.9 - 0.7 * (n == 150)).tolist(), 100 + 40 * n),
            "s",
        )
        for n in range(200)
    ]

    explanation = explain(records)

    assert explanation.shared_tests.estimate == pytest.approx(fmean(core.values()))
    assert (explanation.shared_tests.test_count, explanation.private_tests.test_count) == (
        100,
        8000,
    )
    assert explanation.result.warnings == ("shared_private_difference",)
    assert explanation.deviating_branches[0].path == ["s", "w150"]
    assert explanation.deviating_branches[0].estimate < 0.4
    assert explanation.influential_records[0].worker_id == "w150"
    assert sum(msgspec.structs.astuple(explanation.variance_shares)) == pytest.approx(1)


def test_one_record_without_scores_makes_all_means_of_the_chosen_metric():
    scored = build_record(0, name_scores([{"score": 1, "cost": n / 10} for n in range(11)]))

    result = pool([scored, MEAN_ONLY], metric="cost")

    assert (result.method, result.unscored_record_count) == (METHOD_VERSION, 1)
    assert result.estimate == pytest.approx(0.5)


def test_run_without_its_metric_has_a_result_without_an_estimate():
    options = PoolingOptions(metric="cost")
    reduction = LocalReduction(encode_records([build_record(0, {"a": 1})]))
    result = reduction.run_rounds(compute_result(reduction.columns, options))
    assert (result.estimate, result.warnings, [*result.metrics]) == (
        None,
        ("missing_metric",),
        ["score"],
    )


@pytest.mark.parametrize(
    ("extra_records", "arguments", "error_type", "message"),
    [
        (
            [],
            {"metric": "cost"},
            InvalidRequestError,
            r"metric must be one of \['score'\], got 'cost'",
        ),
        ([], {"where": {"os": "x"}}, InvalidRequestError, "where must match .*'os': 'x'"),
        ([MEAN_ONLY], {"where": {"os": "x"}}, InvalidRequestError, "where needs scores"),
        ([], {"score_range": (0, 1)}, InvalidRecordError, "index 0.*'a'.*2"),
        ([], {"score_range": (1, 1)}, InvalidRequestError, "score_range"),
        ([], {"clusters": "repo"}, InvalidRequestError, "clusters"),
    ],
)
def test_invalid_arguments_are_named(extra_records, arguments, error_type, message):
    with pytest.raises(error_type, match=message):
        pool([build_record(0, {"a": 2}), *extra_records], **arguments)


@pytest.mark.parametrize("unit", [1e-200, 0.01, 1e25])
def test_unit_of_unbounded_scores_scales_the_interval(unit):
    records = build_branches([0.1, 0.5, 0.2, 2])
    scaled = [
        item | {"scores": {test: score * unit for test, score in item["scores"].items()}}
        for item in records
    ]
    expected = np.array(get_bounds(pool(records).interval))
    assert np.array(get_bounds(pool(scaled).interval)) / unit == pytest.approx(expected)


@pytest.mark.parametrize("scores", [[0.03], [0.1] * 50, [-7, -7], [1e30] * 3])
def test_equal_unbounded_scores_have_a_positive_width_and_a_warning(scores):
    result = pool(build_record(n, name_scores(scores), "s", "b") for n in range(3))
    assert result.interval.lower < scores[0] < result.interval.upper
    assert result.warnings == ("unknown_spread",)


@pytest.mark.parametrize("seed", range(60))
def test_extreme_scores_and_options_have_a_finite_explanation(seed):
    rng = random.Random(seed)
    values = rng.sample(
        [0, 1, 0.1, 5e-324, -1e-310, 1e-170, 1e30, -1e30, 1e16, 1e16 + 2], 1 + seed % 3
    )
    records = draw_run(rng)[: rng.choice([1, 2, 30])]
    for item in records:
        item["scores"] = {test: rng.choice(values) for test in item["scores"]}
    tight_range = (min(values), max(values)) if len(values) > 1 else None
    explanation = explain(
        records,
        rng.choice([1e-300, 0.5, 0.95, 1 - 1e-16]),
        score_range=rng.choice([None, (-1e30, 1e30), tight_range]),
        cluster_by=rng.choice([None, "repo"]),
    )

    assert msgspec.json.decode(msgspec.json.encode(explanation), type=Explanation) == explanation
    result = explanation.result
    assert result.interval.lower <= result.estimate <= result.interval.upper
    assert result.interval.lower < result.interval.upper


def test_slice_counts_the_repeats_that_all_of_its_tests_have():
    def build_task(name, scores):
        return build_record(name, scores, tags={test: {"task": name} for test in scores})

    four_epochs = build_task("a", {"a0": [1, 0, 0, 1], "a1": [1, 1, 0, 1]})
    records = [four_epochs, build_task("b", {"b0": 0, "b1": 1})]

    result = pool(records, where={"task": "a"})

    assert result.estimate == explain(records).slices[0].estimate == 0.625
    assert result.repeated_pass_rates == pool([four_epochs]).repeated_pass_rates
    assert compare(records, [four_epochs], where={"task": "a"}).difference == 0
    assert compare([four_epochs], records).slices[0].difference == 0


@pytest.mark.parametrize("tiny_score", [1e-200, 5e-324])
def test_scores_of_very_different_magnitudes_have_finite_intervals(tiny_score):
    prompt = {"prompt": ["p1"]}
    records = [
        build_record(0, {"t0": -1}, "n1", "n0"),
        build_record(1, {"t0": 1}, "n0", "n0", evidence=prompt),
        build_record(2, {"t0": tiny_score}),
        build_record(3, {"t0": 1}, "n1", "n1", evidence=prompt),
        build_record(4, {"t0": -1}, "n0", "n1"),
    ]
    tiny_records = [build_record(n, {"t0": n * tiny_score}, "s") for n in range(2)]

    documents = explain(records), compare(tiny_records, records), compare(records, tiny_records)

    document_types = tuple[Explanation, Comparison, Comparison]
    assert msgspec.json.decode(msgspec.json.encode(documents), type=document_types) == documents
