"""Coverage where records leave their dependence open, and the width of similar sound runs."""

import numpy as np
import pytest

from forkline import Record, explain, pool
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import get_width, name_scores


def build_shard(worker, first_test, scores, is_mean=False, **fields):
    named = name_scores(np.asarray(scores, float).tolist(), first_test)
    arguments = ([*named.values()], {"test_case": [*named]}) if is_mean else (named,)
    return Record.from_scores(*arguments, worker_id=str(worker), **fields)


def measure_median_width(draw_records, **options):
    rng = np.random.default_rng(0)
    return np.median([get_width(pool(draw_records(rng), **options).interval) for _ in range(100)])


def test_fork_effects_are_not_taken_for_carried_scores():
    rng, warning_count = np.random.default_rng(0), 0
    for _ in range(40):
        latent = rng.normal(rng.normal(size=(10, 100)) + rng.normal(0, 0.3, (6, 1, 1)), 0.3)
        records = [
            build_shard(shard, 100 * shard, latent[fork, shard] < 0.57, lineage=["s", f"f{fork}"])
            for fork, shard in np.ndindex(6, 10)
        ]
        warning_count += "unequal_repeats" in pool(records).warnings
    assert warning_count <= 3


def test_shard_of_one_test_adds_little_width():
    def measure_width(sizes):
        return measure_median_width(
            lambda rng: [build_shard(n, 100 * n, rng.random(x) < 0.7) for n, x in enumerate(sizes)]
        )

    assert measure_width([100] * 10 + [1]) < 1.25 * measure_width([100] * 10)


def test_tags_without_an_effect_add_little_width():
    def draw_records(rng):
        rows = rng.integers(9, size=(500, 4)).astype(str).tolist()
        tags = name_scores([dict(zip("abcd", row, strict=True)) for row in rows])
        return [build_shard(0, 0, rng.random(500) < 0.7, tags=tags)]

    plain_width = measure_median_width(draw_records, cluster_by="none")
    assert measure_median_width(draw_records) < 1.25 * plain_width


@pytest.mark.parametrize("sizes", [[5] * 1100, [230, 75, 45, 35, 30, 20, 20, 20, 10, 8, 2, 1]])
def test_tag_with_very_many_or_uneven_values_gives_the_interval_of_clusters(sizes):
    rng, clusters = np.random.default_rng(0), np.repeat(range(len(sizes)), sizes)
    tags = name_scores([{"repo": str(value)} for value in clusters])
    records = [build_shard(0, 0, rng.normal(rng.normal(size=len(sizes))[clusters]), tags=tags)]

    expected = get_width(pool(records, cluster_by="repo").interval)

    result = pool(records)
    interval = result.interval if len(sizes) > 20 else result.new_values_interval
    assert get_width(interval) == pytest.approx(expected)


@pytest.mark.parametrize("retrying_count", [5, 10])
def test_means_that_carry_passes_over_are_covered(retrying_count):
    def draw_records(rng):
        passes = np.logical_or.accumulate(rng.random((2, 10, 100)) < rng.random((10, 100)))
        rows = [*enumerate(passes[0]), *enumerate(passes[1, :retrying_count])]
        return [build_shard(n, 100 * n, row, is_mean=True) for n, row in rows]

    assert_coverage(draw_records, 0.5)


@pytest.mark.parametrize("repeating_count", [1, 20])
def test_means_of_epochs_name_trials_if_those_would_narrow_them(repeating_count):
    passes = np.random.default_rng(0).random((20, 5, 50)) < 0.7
    records = [
        build_shard(n, 50 * n, row, is_mean=True)
        for n in range(20)
        for row in passes[n, : 5 if n < repeating_count else 1]
    ]

    explanation = explain(records)

    assert ("undeclared_trials" in explanation.result.warnings) == (repeating_count > 1)
    assert ("trial and retry" in explanation.recommendations[0].message) == (repeating_count > 1)


def test_lone_prompt_among_unequal_inputs_in_flat_lists_is_covered():
    def draw_records(rng):
        effects, records = rng.normal(0, 0.5, 2), []
        for index in range(40):
            prompt, id_count = int(index == 0), rng.integers(50, 70)
            ids = [f"{index}-{n}" for n in range(id_count)] + [f"system{prompt}"]
            scores = rng.normal(effects[prompt], 1, 20).tolist()
            records.append(Record.from_scores(scores, ids, worker_id=str(index)))
        return records

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize(("is_mean", "clone_share"), [(True, 1), (True, 0.9), (False, 0.9)])
def test_forks_with_clones_of_most_records_are_covered(is_mean, clone_share):
    def draw_records(rng):
        origins = np.repeat(range(3), [12, 3, 1])
        scores = rng.normal(rng.normal(0, 0.5, (3, 1))[origins], 1, (16, 20))
        return [
            build_shard((n, fork), 20 * n, scores[n], is_mean, lineage=["s", f"f{fork}"])
            for n, fork in np.ndindex(16, 3)
            if fork == origins[n] or rng.random() < clone_share
        ]

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("is_mean", [False, True])
def test_work_queue_with_effects_below_the_noise_is_covered(is_mean):
    def draw_records(rng):
        effects = rng.normal(size=200)
        sizes = np.clip(rng.poisson(20 * np.exp(effects)), 1, 2000)
        return [
            build_shard(n, 2000 * n, rng.normal(0.03 * effects[n], 1, size), is_mean)
            for n, size in enumerate(sizes)
        ]

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("lacking_count", [0, 15])
def test_environments_of_most_workers_among_tool_outputs_are_covered(lacking_count):
    def draw_record(rng, index, effect):
        ids = sorted({f"output-{value}" for value in rng.integers(100, size=15)})
        has_environment = index >= lacking_count
        scores = rng.normal(effect * has_environment, 1, 20)
        evidence = {"observation": ids + [f"environment-{index % 5}"] * has_environment}
        return build_shard(
            index, 20 * index, scores, lineage=["s", f"f{index // 5}"], evidence=evidence
        )

    def draw_records(rng):
        effects = rng.normal(0, 0.4, 5)
        return [draw_record(rng, index, effects[index % 5]) for index in range(60)]

    assert_coverage(draw_records, 0)


def test_names_do_not_decide_the_correlation_of_siblings_with_equal_means():
    pass_counts = [13, 16, 17, 15, 18, 16, 16, 14, 17, 17, 12, 15, 15, 17, 15, 10, 14, 14]
    pass_counts += [13, 14, 15, 11, 15, 15, 13, 12, 13, 16, 15, 14, 13, 11, 15, 15, 16, 12]
    widths = []
    for seed in range(30):
        names, records = np.random.default_rng(seed).permutation(100).astype(str).tolist(), []
        for n, count in enumerate(pass_counts):
            lineage = [names[40], names[41], names[50 + n % 8]][: 1 + n // 2]
            records.append(build_shard(names[n], 20 * n, np.arange(20) < count, lineage=lineage))
        widths.append(get_width(pool(records).interval))
    assert max(widths) == pytest.approx(min(widths))
