"""A copy of scores that a run already has does not narrow its interval or move its estimate."""

from dataclasses import replace
from itertools import product

import msgspec
import numpy as np
import pytest

from calibration.score_copies import (
    COPY_DESIGNS,
    COPY_KINDS,
    OUTSIDE_LINEAGES,
    compute_gate_interval,
    draw_copies,
    measure_copies,
)
from calibration.score_designs import Effects, ScoreDesign
from forkline import compare, pool
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, get_bounds, get_width, name_scores


def draw_forked_run(rng):
    """Return the records of a random run in which each test has one worker."""
    design = ScoreDesign(
        Effects(branch=rng.choice([0, 0.2, 0.6]), worker=rng.choice([0, 0.2]), noise=0.5),
        tuple(rng.integers(4, 7, rng.integers(3, 10))),
        own_count=rng.choice([1, 5, 20]),
        score=rng.choice(["gaussian", "pass_fail", "lognormal"]),
    )
    return design.draw_records(rng, design.draw_test_effects(rng))


@pytest.mark.parametrize("kind", COPY_KINDS)
def test_copies_outside_the_branches_never_narrow_the_interval(kind):
    rng = np.random.default_rng(0)
    for _ in range(50):
        records = draw_forked_run(rng)
        before, after = pool(records), pool(records + draw_copies(records, kind, False, rng))
        assert after.estimate == pytest.approx(before.estimate)
        assert get_width(after.interval) >= 0.999 * get_width(before.interval)


def halve_records(records, rng):
    """Return a copy of a random half of each record's scores."""
    items = (list(item["scores"].items()) for item in records)
    return [dict(row[i] for i in rng.permutation(len(row))[: len(row) // 2]) for row in items]


def merge_triples(records, rng):
    """Return records that merge three random records each."""
    triples = rng.permutation(len(records))[: len(records) // 3 * 3].reshape(-1, 3)
    return [{t: s for i in row for t, s in records[i]["scores"].items()} for row in triples]


def scatter_finely(records, rng):
    """Return the scores of all records, dealt at random into records of three."""
    items = [pair for item in records for pair in item["scores"].items()]
    parts = np.array_split(rng.permutation(len(items)), len(items) // 3)
    return [dict(items[index] for index in part) for part in parts]


@pytest.mark.parametrize(
    ("name", "copy_scores"),
    [
        *product(["private", "uneven"], [halve_records, merge_triples, scatter_finely]),
        *product(["core", "shared"], [halve_records, scatter_finely]),
        ("core", merge_triples),
    ],
)
def test_copies_of_another_size_never_narrow_the_interval_under_any_lineage(name, copy_scores):
    design, rng = COPY_DESIGNS[name], np.random.default_rng(0)
    for _ in range(15):
        records = design.draw_records(rng, design.draw_test_effects(rng))
        lineages = [item["lineage"] for item in records] + OUTSIDE_LINEAGES
        lineages = [lineages[i] for i in rng.integers(len(lineages), size=rng.choice([1, 3, 50]))]
        copies = [
            build_record(f"c{n}", scores, *lineages[rng.integers(len(lineages))])
            for n, scores in enumerate(copy_scores(records, rng)[: rng.choice([1, 10, 500])])
        ]
        before, after = compute_gate_interval(records), compute_gate_interval(records + copies)
        assert get_width(after) >= 0.995 * get_width(before)


@pytest.mark.parametrize("name", COPY_DESIGNS)
def test_clones_outside_the_branches_never_narrow_the_interval(name):
    ratios, _ = measure_copies(COPY_DESIGNS[name], "whole", False, 30)
    assert ratios.min() >= 0.995


@pytest.mark.parametrize("kind", ["whole", "scattered"])
def test_copies_of_equal_size_inside_the_branches_keep_the_median_width(kind):
    """Nothing in the records tells such a copy from its original, so one run may be narrower."""
    ratios, _ = measure_copies(COPY_DESIGNS["private"], kind, True, 40)
    assert np.median(ratios) >= 0.98


def test_merged_record_with_more_tests_keeps_the_branches_of_its_parts():
    design = COPY_DESIGNS["private"]
    rng = np.random.default_rng(0)
    records = design.draw_records(rng, design.draw_test_effects(rng))
    scores = {test: score for item in records for test, score in item["scores"].items()}
    merged = build_record("merged", scores, "snapshot", "setup", evidence=records[0]["evidence"])
    without_last_branch = [*records[:-6], merged]
    interval, parts_interval = pool(without_last_branch).interval, pool(records[:-6]).interval
    declared = pool([record | {"trial": "0"} for record in without_last_branch]).interval
    assert get_width(parts_interval) <= get_width(interval) < 1.5 * get_width(parts_interval)
    assert get_width(parts_interval) <= get_width(declared) < 1.5 * get_width(parts_interval)

    without_ids = [*records[:-6], build_record("merged", scores, "snapshot", "setup")]
    fixed = pool(without_ids, fixed_kinds=[*records[0]["evidence"]]).interval
    assert get_width(parts_interval) <= get_width(pool(without_ids).interval)
    assert get_width(parts_interval) <= get_width(fixed) < 1.5 * get_width(parts_interval)


def test_copies_do_not_narrow_a_comparison():
    design, rng = COPY_DESIGNS["private"], np.random.default_rng(0)
    effects = design.draw_test_effects(rng)
    a, b = (design.draw_records(rng, effects) for _ in range(2))
    for kind, is_inside in [*product(COPY_KINDS, [False]), ("merged", True)]:
        copied = (run + draw_copies(run, kind, is_inside, rng) for run in (a, b))
        assert get_width(compare(*copied).interval) >= 0.999 * get_width(compare(a, b).interval)


def test_branch_that_ties_by_chance_still_counts():
    """Each score of the second branch stands in the first, whose workers hold one more test."""
    rng = np.random.default_rng(0)
    records = [
        build_record(f"{branch}{n}", name_scores((rng.random(count) < rate).tolist()), branch)
        for branch, count, rate in (("a", 41, 0.7), ("b", 40, 0.5))
        for n in range(30)
    ]
    assert get_width(pool(records).interval) > 0.9


@pytest.mark.parametrize("lineage", [("s", "f0"), ("s", "retry"), ("s",), ()])
def test_halves_of_records_do_not_narrow_a_large_run(lineage):
    rng = np.random.default_rng(0)
    scores = rng.normal(size=(1200, 8)) + np.resize(rng.normal(0, 0.3, 6), 1200)[:, None]
    records = [
        build_record(n, name_scores(row, 8 * n), "s", f"f{n % 6}")
        for n, row in enumerate(scores.tolist())
    ]
    copies = [
        build_record(f"c{n}", row, *lineage) for n, row in enumerate(halve_records(records, rng))
    ]
    assert get_width(pool(records + copies).interval) >= 0.999 * get_width(pool(records).interval)


def test_workers_that_tie_by_chance_all_count_in_the_estimate():
    passes = {f"t{n}": 1 for n in range(10)}
    records = [build_record(n, passes | {"t0": n > 0}, "s") for n in range(20)]
    assert pool(records).estimate == pytest.approx(199 / 200)


@pytest.mark.parametrize("seed", range(16))
def test_no_bit_of_a_run_with_copies_depends_on_order_or_partitions(seed):
    rng = np.random.default_rng(seed)
    design = replace(list(COPY_DESIGNS.values())[seed % 4], cluster_weights=(1,) * 9)
    records = design.draw_records(rng, design.draw_test_effects(rng))
    records += draw_copies(records, list(COPY_KINDS)[seed // 4], seed % 3 == 0, rng)
    stored, documents = list(encode_records(records)), set()
    options = PoolingOptions(cluster_by="repo" if seed % 2 else None)
    for partition_count in (1, 3, 40):
        reduction = LocalReduction(stored := stored[::-1], options, partition_count)
        explanation = reduction.run_rounds(compute_explanation(reduction.columns, options))
        documents.add(msgspec.json.encode(explanation))
    assert len(documents) == 1


def test_clones_of_half_of_the_records_in_the_sibling_fork_keep_the_coverage():
    design = ScoreDesign(Effects(branch=0.5, noise=0.5), (4, 4), own_count=40, score="pass_fail")
    rng, covered_count = np.random.default_rng(1), 0
    for _ in range(200):
        records = design.draw_records(rng, design.draw_test_effects(rng))
        copies = [
            records[n] | {"worker_id": f"retry{n}", "lineage": records[7 - n]["lineage"]}
            for n in rng.permutation(8)[:4]
        ]
        interval = pool(records + copies).interval
        covered_count += interval.lower <= design.true_value <= interval.upper
    assert covered_count >= 184


def test_copy_of_a_worker_does_not_narrow_a_comparison_of_costs():
    rng, ratios = np.random.default_rng(0), []
    for _ in range(100):
        a, b = (
            [build_record(n, name_scores(row)) for n, row in enumerate(rows)]
            for rows in rng.lognormal(size=(2, 2, 20)).tolist()
        )
        copy = a[0] | {"worker_id": "copy"}
        widths = [get_width(compare(run, b, branch_depth=0).interval) for run in (a, [*a, copy])]
        ratios.append(widths[1] / widths[0])

    assert min(ratios) >= 0.95


def test_renaming_tests_changes_no_interval_of_records_with_different_nulls():
    def compute_bounds(prefix):
        rows = ({f"{prefix}-{n}": score for n, score in enumerate(row)} for row in scores.tolist())
        records = [{"worker_id": f"w{n}", "scores": row} for n, row in enumerate(rows)]
        return get_bounds(pool(records).interval)

    null_draws, flip_draws = np.random.default_rng(6).random((2, 3, 12))
    scores = np.where(null_draws < 0.08, None, np.arange(12) % 2 ^ (flip_draws < 0.03))
    expected, *others = map(compute_bounds, range(10))

    assert others == [pytest.approx(expected)] * len(others)


def test_complementary_metric_changes_no_interval_of_carried_passes():
    def compute_bounds(has_complement):
        rows = (
            [{"score": x, "unresolved": has_complement and not x} for x in row] for row in passes
        )
        records = [build_record(index, name_scores(row)) for index, row in enumerate(rows)]
        return get_bounds(pool(records).interval)

    for seed in range(10):
        rng = np.random.default_rng(seed)
        attempts = rng.random((2, 8, 200)) < rng.beta(2, 2, 200)
        passes = np.maximum.accumulate(attempts).reshape(16, 200).tolist()

        assert compute_bounds(True) == pytest.approx(compute_bounds(False)), f"{seed=}"
