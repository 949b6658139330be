"""What a summary omits of a run changes its comparisons little."""

import itertools

import numpy as np
import pytest

from forkline import compare
from forkline.pooling.answers.matrix_pair import MatrixPair
from forkline.pooling.comparison import compare_stored
from forkline.pooling.methods import compare_summaries, compute_summary
from forkline.pooling.paired import run_summary
from forkline.pooling.pool import LocalReduction, encode_records, run_rounds
from forkline.pooling.queries.paired_queries import MatricesQuery
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, get_width, name_scores


@pytest.fixture
def merge_groups(monkeypatch):
    """A function after whose call small runs merge their groups into 64."""

    def lower_limits():
        monkeypatch.setattr(run_summary, "MAX_UNMERGED_SCORE_COUNT", 0)
        monkeypatch.setattr(run_summary, "_MERGED_GROUP_COUNT", 64)
        monkeypatch.setattr(run_summary, "_MAX_MERGED_SHARE", 4 / 64)

    return lower_limits


def draw_workers(seed, sizes, effects):
    """Return workers without a lineage. Each has `sizes` private tests of unequal difficulty."""
    rng, difficulties = np.random.default_rng(seed), np.random.default_rng(9).normal(0, 3, 40)
    return [
        build_record(n, name_scores(rng.normal(difficulties[:size] + effect, 0.2).tolist(), 40 * n))
        for n, (size, effect) in enumerate(zip(sizes, effects, strict=True))
    ]


def test_merged_groups_keep_the_effects_of_workers(merge_groups):
    effects = np.random.default_rng(0).normal(0, 1, (2, 640))
    runs = [draw_workers(seed, [20] * 640, effects[seed]) for seed in range(2)]
    expected = compare(*runs)

    merge_groups()
    actual = compare(*runs)

    assert actual.difference == expected.difference
    assert actual.interval != expected.interval
    assert get_width(actual.interval) == pytest.approx(get_width(expected.interval), rel=0.25)


def test_merged_groups_cover_equal_weights_if_good_workers_are_larger(merge_groups):
    effects = np.tile([-1, 1], 320)
    sizes = 20 + 10 * effects
    merge_groups()

    comparison = compare(draw_workers(0, sizes, effects), draw_workers(1, sizes, 0 * effects))

    assert comparison.difference == pytest.approx(0.5, abs=0.02)
    assert -0.2 < comparison.interval.lower < 0


def test_a_heavy_group_prevents_merging(merge_groups):
    sizes, effects = [40] + [1] * 200, np.random.default_rng(0).normal(0, 1, 201)
    runs = draw_workers(0, sizes, effects), draw_workers(1, sizes, 0 * effects)
    expected = compare(*runs)

    merge_groups()

    assert compare(*runs) == expected


def test_headline_alone_has_the_same_interval_and_keeps_the_runs_at_the_default_confidence():
    runs = [[*encode_records(draw_workers(seed, [5] * 20, [seed] * 20))] for seed in range(2)]

    actual = compare_stored(*runs, PoolingOptions(confidence=0.999, headline_only=True))

    assert actual.interval == compare_stored(*runs, PoolingOptions(confidence=0.999)).interval
    assert actual.a == compare_stored(*runs, PoolingOptions()).a
    assert (actual.b_higher_count, actual.b_higher_tests) == (100, [])


def build_sized_forks(extra_domains):
    """Return forks whose true mean is 0 on each domain, which has 20 tests.

    Each branch has forks x and y, whose effect is 1 on the domain of that name and -1 on the other.
    A fork has one worker with all tests, and three with those of `extra_domains[fork]`, if any.
    """
    rng, records = np.random.default_rng(0), []
    for branch in range(8):
        for fork in "xy":
            for worker, names in enumerate(["xy"] + [extra_domains.get(fork, "")] * 3):
                effects = {f"{x}{n}": 1 if x == fork else -1 for x in names for n in range(20)}
                scores = {test: rng.normal(effect, 0.1) for test, effect in effects.items()}
                fields = {"tags": {test: {"domain": test[0]} for test in scores}}
                name = f"{branch}{fork}{worker}"
                if scores:
                    records.append(build_record(name, scores, "s", str(branch), fork, **fields))
    return records


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("extra_domains", [{"x": "xy"}, {"x": "x", "y": "xy"}, {"x": "x"}])
def test_siblings_are_equal_on_the_compared_tests(monkeypatch, is_large, extra_domains):
    if is_large:
        monkeypatch.setattr(run_summary, "MAX_UNMERGED_SCORE_COUNT", 0)
    run = build_sized_forks(extra_domains)
    baselines = [
        [build_record("w", {f"{x}{n}": 0.0 for x in names for n in range(20)})]
        for names in ("x", "xy")
    ]

    differences = [compare(run, baselines[0]), *compare(run, baselines[1]).slices]

    assert len(differences) == 3
    assert max(abs(item.difference) for item in differences) > 0.5
    for item in differences:
        assert item.interval.lower < 0 < item.interval.upper


def test_corrections_of_a_large_run_give_nearly_the_exact_slices(monkeypatch):
    """All workers share 20 tests. Each pair has one more test, which is null in its second."""
    rng, runs = np.random.default_rng(0), [[], []]
    difficulties = rng.normal(0, 3, 500)
    for run, worker in itertools.product(runs, range(400)):
        scores = {f"t{n}": rng.normal(difficulties[n]) for n in (*range(20), 20 + worker // 2)}
        scores |= {f"t{20 + worker // 2}": None} if worker % 2 else {}
        tags = {test: {"domain": str(int(test[1:]) % 10)} for test in scores}
        lineage = "s", str(worker // 50), str(worker * worker // 900)
        run.append(build_record(worker, scores, *lineage, tags=tags))
    expected = compare(*runs).slices

    monkeypatch.setattr(run_summary, "MAX_UNMERGED_SCORE_COUNT", 0)
    actual = compare(*runs).slices

    widths = [[get_width(item.interval) for item in slices] for slices in (actual, expected)]
    assert widths[0] == pytest.approx(widths[1], rel=0.02)
    assert len(actual) == 10


def test_summary_of_private_tests_suffices_for_a_baseline_that_lacks_some(monkeypatch):
    rng, runs = np.random.default_rng(0), [[], []]
    for (side, run), worker in itertools.product(enumerate(runs), range(200)):
        scores = name_scores(rng.normal(size=10 - side).tolist(), 10 * worker)
        run.append(build_record(worker, scores, "s", str(worker // 20), str(worker**2 // 900)))
    expected, options, summaries, matrices = compare(*runs), PoolingOptions(), [], []

    monkeypatch.setattr(run_summary, "MAX_UNMERGED_SCORE_COUNT", 0)
    for reduction in (LocalReduction(encode_records(run)) for run in runs):
        summary = reduction.run_rounds(compute_summary(reduction.columns, options))
        query = MatricesQuery(summary.list_matrices(), max_bytes=2**30)
        matrices.append(reduction.snapshots[0].answer_query(query))
        summaries.append(summary.omit_sources())
    actual = run_rounds(compare_summaries(*summaries, options), [MatrixPair(matrices)])

    assert actual.interval == expected.interval
