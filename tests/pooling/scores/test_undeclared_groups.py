"""The interval covers clusters, forks and uneven workers that no option or lineage declares."""

import msgspec
import numpy as np
import pytest

from calibration.score_designs import Effects, ScoreDesign
from forkline import compare, pool
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, get_bounds, get_width, name_scores


def draw_tagged_record(rng, value_count):
    scores = rng.normal(np.resize(rng.normal(0, 0.8, value_count), 1200))
    tags = [{"repo": str(n % value_count), "half": str(n // 600)} for n in range(1200)]
    return build_record(0, name_scores(scores.tolist()), tags=name_scores(tags))


@pytest.mark.parametrize("where", [None, {"half": "0"}])
@pytest.mark.parametrize("value_count", [20, 300])
def test_tag_with_many_values_gives_the_interval_of_clusters(value_count, where):
    rng = np.random.default_rng(0)
    a, b = ([draw_tagged_record(rng, value_count)] for _ in range(2))

    for function, runs in ((pool, [a]), (compare, [a, b])):
        expected = function(*runs, where=where, cluster_by="repo").interval
        assert get_bounds(function(*runs, where=where).interval) == pytest.approx(
            get_bounds(expected)
        )


def test_cluster_by_none_declares_independent_tests():
    records = [draw_tagged_record(np.random.default_rng(0), 20)]

    result = pool(records, cluster_by="none")

    assert (result.interval, result.warnings) == (result.floor_interval, ())
    assert pool(records).warnings == ("missing_cluster_tag",)


def test_no_bit_of_a_run_with_undeclared_clusters_depends_on_the_partitions():
    stored = list(encode_records([draw_tagged_record(np.random.default_rng(0), 20)]))
    documents = set()
    for partition_count in (1, 7):
        reduction = LocalReduction(stored, PoolingOptions(), partition_count)
        rounds = compute_explanation(reduction.columns, PoolingOptions())
        documents.add(msgspec.json.encode(reduction.run_rounds(rounds)))
    assert len(documents) == 1


def draw_forks_with_all_clones(rng, sizes, effect_stddev):
    design = ScoreDesign(Effects(branch=effect_stddev, noise=0.5), sizes, own_count=40)
    return [
        item | {"lineage": ["snapshot", f"branch{fork}"]}
        for item in design.draw_records(rng, design.draw_test_effects(rng))
        for fork in range(len(sizes))
    ]


@pytest.mark.parametrize("effect_stddev", [0.1, 0.5])
@pytest.mark.parametrize("sizes", [(12, 3, 1), (8, 8)])
def test_forks_that_each_hold_a_clone_of_every_record_are_covered(sizes, effect_stddev):
    assert_coverage(lambda rng: draw_forks_with_all_clones(rng, sizes, effect_stddev), 0)


def test_branch_depth_declares_that_equal_forks_are_replicates():
    records = draw_forks_with_all_clones(np.random.default_rng(0), (8, 8), 0)

    result = pool(records, branch_depth=1)

    assert get_bounds(result.interval) == pytest.approx(get_bounds(result.floor_interval))
    assert pool(records).limiting_factor == "few_branches"


@pytest.mark.parametrize("depth", [0, 1, 2])
def test_workers_that_take_more_tests_if_they_pass_more_are_covered(depth):
    def draw_records(rng):
        return [
            build_record(n, name_scores(passes.tolist(), 300 * n), *["s", f"f{n % 10}"][:depth])
            for n, rate in enumerate(rng.uniform(0.3, 0.9, 60))
            for passes in [rng.random(int(300 / (10 - 9 * rate))) < rate]
        ]

    assert_coverage(draw_records, 0.6)


def test_fork_with_clones_of_a_few_records_hides_no_forks():
    records = draw_forks_with_all_clones(np.random.default_rng(0), (8, 8), 0)

    width = get_width(pool(records[::2] + records[1:5:2]).interval)

    assert width < 1.5 * get_width(pool(records[::2]).interval)
