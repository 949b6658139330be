"""Named inputs whose result is known."""

import math

import numpy as np
import pytest
from scipy import stats

import forkline
from tests.pooling.means.builders import (
    Z_95,
    RecordDict,
    build_record,
    build_tree,
    get_half_width,
    list_ids,
)


def list_branch_paths(records: list[RecordDict]) -> list[list[str]]:
    return sorted(branch.path for branch in forkline.explain(records).branches)


def score_worker(name: str, scores: list[float]) -> forkline.Record:
    return forkline.Record.from_scores(scores, list_ids(name, len(scores)), worker_id=name)


def test_empty_run_has_no_statistics() -> None:
    result = forkline.pool([])

    assert (result.record_count, result.estimate, result.interval) == (0, None, None)


@pytest.mark.parametrize(("sample_count", "expected"), [(1, Z_95), (5, stats.t.ppf(0.975, 4))])
def test_one_record_gives_its_own_interval(sample_count: int, expected: float) -> None:
    result = forkline.pool([build_record("w", -0.7, sample_count=sample_count)])

    assert result.estimate == -0.7
    assert get_half_width(result) == pytest.approx(0.1 * expected)
    assert (result.disagreement.q, result.disagreement.expected_q) == (0, 0)


@pytest.mark.parametrize("fresh_id_count", [0, 30])
def test_500_clones_are_one_worker(fresh_id_count: int) -> None:
    test_cases = list_ids("case", 20)
    records = [
        build_record(
            f"w{index}",
            0.7,
            evidence={
                "test_case": test_cases,
                "observation": list_ids(f"w{index}", fresh_id_count),
            },
            lineage=["root", f"fork-{index}"],
        )
        for index in range(500)
    ]

    result = forkline.pool(records)

    assert (result.estimate, result.limiting_factor) == (0.7, "shared_evidence")
    assert result.effective_workers == pytest.approx(1)


def test_clones_under_new_lineages_add_no_branch() -> None:
    records = build_tree(2, 20)
    clones = [
        records[0] | {"worker_id": f"c{i}", "lineage": ["root", f"new{i}"]} for i in range(99)
    ]

    assert list_branch_paths(records + clones) == [["root", "b0"], ["root", "b1"]]


def test_clones_do_not_absorb_a_worker_with_the_same_rounded_estimate() -> None:
    records = [build_record(f"w{i}", y) for i, y in enumerate([0.4, 0.4, 0.43, 0.8, 0.7, 0.6])]
    clones = [records[0] | {"worker_id": f"clone-{index}"} for index in range(100)]

    assert forkline.pool(records + clones).estimate == pytest.approx(3.33 / 6)


def test_90_percent_sharing_gives_the_true_standard_error() -> None:
    rng, shared = np.random.default_rng(0), list_ids("shared", 180)
    records = [
        build_record(f"w{i}", rng.normal(0, 20**0.5 / 200), 200, evidence=shared + private)
        for i in range(500)
        for private in [list_ids(f"w{i}", 20)]
    ]

    result = forkline.pool(records)

    assert get_half_width(result) / Z_95 == pytest.approx(0.0671, rel=1e-3)
    assert result.naive.standard_error == pytest.approx(1 / math.sqrt(100_000))
    assert result.distinct_evidence.count == 10_180
    assert result.distinct_evidence.standard_error == pytest.approx(1 / math.sqrt(10_180))


def test_reexecuted_worker_has_one_workers_weight() -> None:
    records = [build_record(f"w{index}", 0.5 + 0.02 * index) for index in range(4)]
    retry = build_record("w0", 0.54, evidence=["fresh"])

    assert forkline.pool([*records, retry]).estimate == pytest.approx((0.52 + 1.62) / 4)


def test_contradictory_reexecution_widens_the_interval() -> None:
    interval = forkline.pool([build_record("w", 0.2, 1e6), build_record("w", 0.9, 1e6)]).interval

    assert interval.lower < 0.2 < 0.9 < interval.upper


def test_branches_start_below_a_common_trunk() -> None:
    records = build_tree(3, 4, root=["root", "only"])

    assert list_branch_paths(records) == [["root", "only", f"b{index}"] for index in range(3)]


@pytest.mark.parametrize(("branch_depth", "expected"), [(0, 1), (1, 1), (2, 3), (3, 12), (9, 12)])
def test_branch_depth_selects_the_replicates(branch_depth: int, expected: int) -> None:
    records = build_tree(3, 4, root=["root", "only"])

    assert forkline.explain(records, branch_depth=branch_depth).branch_count == expected


def test_shards_that_recur_exactly_in_every_branch_are_independent() -> None:
    shards = build_tree(1, 20)
    copies = [
        shard | {"worker_id": f"{shard['worker_id']}-{branch}", "lineage": ["root", f"b{branch}"]}
        for shard in shards
        for branch in range(10)
    ]

    assert get_half_width(forkline.pool(copies, branch_depth=1)) == pytest.approx(
        get_half_width(forkline.pool(shards))
    )


def test_several_roots_are_the_branches() -> None:
    assert list_branch_paths(build_tree(3, 4, root=[])) == [["b0"], ["b1"], ["b2"]]


def test_workers_of_one_branch_are_the_branches() -> None:
    assert forkline.explain(build_tree(1, 40)).branch_count == 40


def test_two_branches_have_one_degree_of_freedom() -> None:
    records = build_tree(2, 30, fork_stddev=0.5)
    first, second = np.reshape([record["estimate"] for record in records], (2, 30)).mean(axis=1)

    result = forkline.pool(records)

    expected = stats.t.ppf(0.975, 1) * abs(first - second) / 2
    assert get_half_width(result) == pytest.approx(expected)
    assert result.limiting_factor == "few_branches"


@pytest.mark.parametrize("lineage", [[], ["other"], ["other", "deep", "er"]])
@pytest.mark.parametrize("stray_count", [1, 2, 5])
def test_strays_do_not_hide_the_branches(lineage: list[str], stray_count: int) -> None:
    records = build_tree(10, 20, fork_stddev=0.05)
    strays = [build_record(f"stray{i}", 0.5 + i / 99, lineage=lineage) for i in range(stray_count)]

    result = forkline.pool(records + strays)
    declared = forkline.pool(records + strays, branch_depth=1 if lineage else None)

    expected = get_half_width(forkline.pool(records))
    assert get_half_width(result) >= 0.9 * expected
    assert get_half_width(declared) == pytest.approx(expected, rel=0.1)


def test_small_second_root_is_a_branch_and_not_a_stray() -> None:
    others = [build_record(f"o{index}", index / 9, lineage=["other"]) for index in range(10)]

    assert list_branch_paths(build_tree(10, 19) + others) == [["other"], ["root"]]


def test_reporting_ancestors_do_not_hide_the_branches() -> None:
    records = build_tree(3, 2, root=["root", "a", "b"])
    ancestors = [build_record("a", 0.4), build_record("b", 0.6, lineage=["root", "a"])]

    assert forkline.explain(records + ancestors).branch_count == 5


def test_worker_that_forks_is_in_its_descendants_branch() -> None:
    assert forkline.explain([*build_tree(3, 4), build_record("b0", 0.5)]).branch_count == 3


@pytest.mark.parametrize("sample_count", [1, 10**12])
@pytest.mark.parametrize("lineage", [["root"], ["root", "b0"]])
@pytest.mark.parametrize("estimate", [0.7, 50.0])
def test_forged_precision_does_not_drag_the_interval(
    estimate: float, lineage: list[str], sample_count: int
) -> None:
    records = build_tree(8, 25)
    forged = build_record("forged", estimate, 1e12, lineage=lineage, sample_count=sample_count)

    interval = forkline.pool([*records, forged]).interval

    assert interval.lower < forkline.pool(records).estimate < interval.upper


def test_forged_precision_leaves_the_width_unchanged() -> None:
    records = build_tree(1, 50)

    result = forkline.pool([*records, build_record("forged", 0.51, 1e12, lineage=["root", "b0"])])

    assert get_half_width(result) == pytest.approx(get_half_width(forkline.pool(records)), rel=0.05)


def test_forged_precision_does_not_overrule_clones() -> None:
    clones = [build_record(f"w{index}", 0.7, evidence=["case"]) for index in range(20)]

    interval = forkline.pool([*clones, build_record("forged", 0.8, 1e12)]).interval

    assert interval.lower < 0.7 < interval.upper


@pytest.mark.parametrize("ratio", [1e6, 1e18, 1e50])
def test_precise_record_sets_the_estimate_but_may_have_an_effect(ratio: float) -> None:
    result = forkline.pool([build_record("precise", 0, ratio), build_record("noisy", 0.9, 1)])

    assert result.estimate == pytest.approx(0, abs=1e-5)
    assert result.evidence_interval.lower == pytest.approx(-Z_95 / ratio**0.5, rel=1e-3, abs=0)
    assert result.interval.lower < 0 < 0.9 < result.interval.upper


@pytest.mark.parametrize("pass_count", [0, 1, 21, 49, 50])
def test_one_pass_rate_gives_the_clopper_pearson_interval(pass_count: int) -> None:
    expected = stats.binomtest(pass_count, 50).proportion_ci()

    interval = forkline.pool([score_worker("w", [i < pass_count for i in range(50)])]).interval

    assert (interval.lower, interval.upper) == pytest.approx(expected, abs=1e-8)


def test_equal_pass_counts_on_different_test_cases_add_up() -> None:
    records = [score_worker(name, [index < 30 for index in range(50)]) for name in "ab"]

    interval = forkline.pool(records, branch_depth=0).interval

    assert (interval.lower, interval.upper) == pytest.approx(
        stats.binomtest(60, 100).proportion_ci()
    )


def test_workers_that_failed_everything_narrow_the_interval_together() -> None:
    one, many = (
        forkline.pool(
            [score_worker(f"w{index}", [0] * 20) for index in range(count)], branch_depth=0
        ).interval
        for count in (1, 100)
    )

    assert one.lower == many.lower == 0
    assert 0 < many.upper < one.upper / 5


def test_equal_pass_counts_on_one_test_set_are_not_clones() -> None:
    test_cases = list_ids("case", 10)
    records = [
        forkline.Record.from_scores([1] * 9 + [index > 0], test_cases, worker_id=f"w{index}")
        for index in range(100)
    ]

    assert forkline.pool(records).estimate == pytest.approx(0.999)


def test_graded_scores_at_the_maximum_are_weighted_by_sample_count() -> None:
    score_lists = [[5, 5, 5, 5], [5, 5, 5, 4.9], [5, 3, 5, 4]]

    result = forkline.pool(score_worker(f"w{i}", scores) for i, scores in enumerate(score_lists))

    assert result.estimate == pytest.approx(np.mean(score_lists))
    assert result.score_model == "unbounded"
