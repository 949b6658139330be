"""Every fork and shared ID that the records declare counts, whatever the workers are named."""

import random

import msgspec
import numpy as np
import pytest

from forkline import compare, explain, pool
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import (
    build_record,
    draw_run,
    get_bounds,
    get_width,
    name_scores,
)


def build_workers(effects, lineages, shared_count=0):
    """Return a worker with 20 private tests for each effect."""
    rng = np.random.default_rng(0)
    shared = rng.normal(size=shared_count)
    return [
        build_record(
            index,
            name_scores((shared + rng.normal(effect, 0.3, shared_count)).tolist())
            | name_scores(rng.normal(effect, 1, 20).tolist(), shared_count + 20 * index),
            *lineage,
        )
        for index, (effect, lineage) in enumerate(zip(effects, lineages, strict=True))
    ]


@pytest.mark.parametrize("small_lineage", [["s", "small"], ["s"], ["other"]])
@pytest.mark.parametrize("subfork_count", [1, 10])
def test_fork_of_one_worker_counts(small_lineage, subfork_count):
    lineages = [["s", "large", f"f{index % subfork_count}"] for index in range(60)]
    interval = pool(build_workers([0.5] * 60 + [-0.5], [*lineages, small_lineage])).interval
    assert interval.lower < 0


def test_workers_without_a_lineage_have_the_interval_of_a_flat_lineage():
    without, flat = (pool(build_workers([0.4, -0.4, 0], [path] * 3)) for path in ([], ["s"]))
    assert get_bounds(without.interval) == pytest.approx(get_bounds(flat.interval))


@pytest.mark.parametrize("shared_count", [0, 100])
@pytest.mark.parametrize("padding", [[], ["a", "b"]])
def test_interval_covers_equal_weights_if_good_subforks_are_larger(shared_count, padding):
    forks = [(branch, fork) for branch in range(10) for fork in [0] * 6 + [1, 2, 3, 4, 5]]
    effects = [-0.2 if fork else 1.0 for _, fork in forks]
    lineages = [["s", f"b{branch}", *padding, f"c{fork}"] for branch, fork in forks]
    records = build_workers(effects, lineages, shared_count)
    baseline = build_workers([0] * len(forks), lineages, shared_count)

    result = pool(records)

    assert result.interval.lower < pool(baseline).estimate
    assert "informative_branch_size" in result.warnings
    assert (
        compare(records, baseline).verdict == compare(baseline, records).verdict == "inconclusive"
    )


def build_prompted_workers(list_other_ids, shared_count=60):
    effects = np.resize([-0.6, -0.3, 0, 0.3, 0.6], 80)
    records = build_workers(effects, [["s", f"f{index % 8}"] for index in range(80)], shared_count)
    for index, item in enumerate(records):
        evidence = list_other_ids(index, item["scores"])
        item["evidence"] = evidence | {"prompt": [f"p{index % 5}", *evidence.get("prompt", [])]}
    return records


OTHER_IDS = {
    "prompt_of_each_test": lambda _, tests: {"prompt": [f"prompt of {test}" for test in tests]},
    "two_prompts_of_each_test": lambda _, tests: {"prompt": [p + t for p in "ab" for t in tests]},
    "nearly_universal": lambda index, _: {"prompt": [f"o{n}" for n in range(20) if n != index]},
    "halves": lambda index, _: {"observation": [f"{n}/{index // 5 >> n & 1}" for n in range(4)]},
}


@pytest.mark.parametrize("name", OTHER_IDS)
def test_other_ids_do_not_remove_the_effect_of_a_prompt(name):
    expected = pool(build_prompted_workers(lambda *_: {}))
    result = pool(build_prompted_workers(OTHER_IDS[name]))
    assert get_width(result.interval) >= 0.99 * get_width(expected.interval)


@pytest.mark.parametrize("name", OTHER_IDS)
def test_no_bit_of_a_run_with_shared_ids_depends_on_the_partitions(name):
    stored, documents = list(encode_records(build_prompted_workers(OTHER_IDS[name]))), set()
    for partition_count in (1, 7):
        reduction = LocalReduction(stored := stored[::-1], PoolingOptions(), partition_count)
        rounds = compute_explanation(reduction.columns, PoolingOptions())
        documents.add(msgspec.json.encode(reduction.run_rounds(rounds)))
    assert len(documents) == 1


def test_observations_of_each_test_do_not_remove_the_effect_of_a_shared_one():
    records = build_prompted_workers(lambda n, tests: {"observation": [f"{n}{t}" for t in tests]})
    as_observations = [
        item | {"evidence": {"observation": [*ids["prompt"], *ids["observation"]]}}
        for item in records
        for ids in [item["evidence"]]
    ]
    expected = get_bounds(pool(records).interval)
    assert get_bounds(pool(as_observations).interval) == pytest.approx(expected)


@pytest.mark.parametrize("worker_count", [5, 80])
def test_prompts_count_among_shards_unless_they_are_fixed(worker_count):
    records = build_prompted_workers(lambda *_: {}, shared_count=0)[:worker_count]
    result, fixed = (pool(records, branch_depth=0, fixed_kinds=kinds) for kinds in ([], ["prompt"]))
    assert get_width(result.interval) > 0.8
    assert fixed.interval == fixed.floor_interval


def test_workers_with_records_under_two_prompts_have_an_explanation():
    records = build_workers([0] * 12, [["s", f"f{index}"] for index in range(12)])
    records = [
        item | {"evidence": {"prompt": [f"p{(index + attempt) % 4}"]}}
        for index, item in enumerate(records)
        for attempt in range(2)
    ]
    assert explain(records).private_tests.test_count == 240


def test_copies_with_an_observation_of_their_own_do_not_narrow_the_interval():
    lineages = [["s", f"f{index % 2}"] for index in range(64)]
    records = build_workers(np.resize([-0.3, 0.3], 64), lineages, shared_count=45)
    copies = [
        item
        | {"worker_id": f"c{n}", "lineage": ["s", "copies"], "evidence": {"observation": [f"o{n}"]}}
        for n, item in enumerate(records[:16])
    ]
    assert get_width(pool(records + copies).interval) >= 0.999 * get_width(pool(records).interval)


@pytest.mark.parametrize("shared_count", [0, 45])
def test_worker_ids_that_are_unique_only_within_a_fork_keep_the_forks(shared_count):
    lineages = [["s", f"f{index % 4}"] for index in range(64)]
    records = build_workers(np.resize([-0.6, -0.2, 0.2, 0.6], 64), lineages, shared_count)
    renamed = [item | {"worker_id": f"w{index // 4}"} for index, item in enumerate(records)]
    assert get_bounds(pool(renamed).interval) == pytest.approx(get_bounds(pool(records).interval))


def test_reexecutions_from_the_snapshot_do_not_dilute_the_forks():
    records = build_workers(np.resize([-0.3, 0.3], 200), [["s", f"f{n % 2}"] for n in range(200)])
    reexecutions = build_workers([0] * 10, [["s"]] * 10)
    assert get_width(pool(records + reexecutions).interval) > 0.9 * get_width(
        pool(records).interval
    )


@pytest.mark.parametrize("seed", range(40))
def test_renaming_workers_and_forks_changes_no_figure(seed):
    def list_figures(prefix):
        result = pool(
            item
            | {
                "worker_id": prefix + item["worker_id"],
                "lineage": [prefix + name for name in item["lineage"]],
            }
            for item in draw_run(random.Random(seed))
        )
        summaries = [*result.metrics.values(), *(r.pass_at_k for r in result.repeated_pass_rates)]
        return [
            figure for item in summaries for figure in (item.estimate, *get_bounds(item.interval))
        ]

    assert list_figures("a") == pytest.approx(list_figures("b"))
