"""Designs on which the per-test method's 95% interval undercovers."""

import numpy as np

from calibration.score_designs import Effects, ScoreDesign
from tests.known_issues.expected_failures import xfail_with_trigger
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, name_scores
from tests.pooling.scores.test_carried_scores import draw_carried_scores


@xfail_with_trigger("scattered failures hide that a fork can fail whole")
def test_rarely_broken_forks_are_covered(has_trigger):
    pass_rate = 0.98 if has_trigger else 1

    def draw_records(rng):
        passes = (rng.random((16, 1)) > 0.1) & (rng.random((16, 100)) < pass_rate)
        rows = enumerate(passes.tolist())
        return [build_record(n, name_scores(row, 100 * n), "s", f"f{n}") for n, row in rows]

    assert_coverage(draw_records, 0.9 * pass_rate)


@xfail_with_trigger("a tag is a cluster only if cluster_by names it")
def test_tagged_clusters_are_covered(has_trigger):
    tags = name_scores([{"repo": str(index % 20)} for index in range(500)])

    def draw_records(rng):
        scores = rng.normal(np.resize(rng.normal(0, 0.6, 20), 500))
        return [build_record(0, name_scores(scores.tolist()), tags=tags)]

    assert_coverage(draw_records, 0, cluster_by=None if has_trigger else "repo")


@xfail_with_trigger("clones of every record in every fork erase the forks")
def test_uneven_forks_with_clones_are_covered(has_trigger):
    design = ScoreDesign(Effects(branch=0.5, noise=0.5), (12, 3, 1), own_count=40)

    def draw_records(rng):
        records = design.draw_records(rng, design.draw_test_effects(rng))
        clones = [
            item | {"lineage": ["snapshot", "setup", f"branch{fork}"]}
            for item in records
            for fork in range(3)
        ]
        return clones if has_trigger else records

    assert_coverage(draw_records, 0)


@xfail_with_trigger("independent workers on few tests often keep all passes of another")
def test_passes_that_several_seeds_carry_over_in_short_shards_are_covered(has_trigger):
    shape = (25, 8, 2, 20) if has_trigger else (5, 8, 2, 100)

    assert_coverage(lambda rng: draw_carried_scores(rng, shape), 0.5)
