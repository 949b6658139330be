"""Which shared prompts and observations become factors of the interval."""

import numpy as np
import pytest

from forkline import Record, compare, explain, pool
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.scores.score_builders import build_record, get_width, name_scores


def draw_prompted_workers(rng, system_prompts, count_inputs):
    """Return a worker with 20 private tests for each list of `system_prompts`."""
    effects = dict(zip("ab", rng.normal(0, 0.4, 2), strict=True))
    return [
        build_record(
            n,
            name_scores(rng.normal(effects[(names or "a")[0]], 1, 20).tolist(), 20 * n),
            "s",
            f"f{n // 6}",
            evidence={"prompt": [*names, *(f"{n}-{i}" for i in range(count_inputs(n)))]},
        )
        for n, names in enumerate(system_prompts)
    ]


@pytest.mark.parametrize("branch_depth", [None, 0])
@pytest.mark.parametrize("count_inputs", [lambda _: 0, lambda _: 20, lambda n: 39 - n % 20])
@pytest.mark.parametrize("holder_count", [1, 2])
def test_second_prompt_within_one_fork_is_covered(holder_count, count_inputs, branch_depth):
    prompts = [["b"]] * holder_count + [["a"]] * (60 - holder_count)

    assert_coverage(
        lambda rng: draw_prompted_workers(rng, prompts, count_inputs), 0, branch_depth=branch_depth
    )


@pytest.mark.parametrize("input_count", [0, 20])
def test_worker_that_only_omits_the_common_prompt_adds_no_width(input_count):
    widths = [
        get_width(pool(draw_prompted_workers(rng, prompts, lambda _: input_count)).interval)
        for prompts in ([["a"]] * 60, [[]] + [["a"]] * 59)
        for rng in [np.random.default_rng(0)]
    ]

    assert widths[1] == pytest.approx(widths[0])


def draw_prompted_shards(rng, worker_count, prompt_count, null_count=0):
    return [
        build_record(
            f"{shard}-{worker}",
            name_scores([*rng.normal(means, 0.3).tolist(), *[None] * null_count], 200 * shard),
            evidence={"prompt": [f"{shard}-{index}" for index in range(prompt_count)]},
        )
        for shard, means in enumerate(rng.normal(rng.normal(0, 0.2, (2, 1)), 1, (2, 100)))
        for worker in range(worker_count)
    ]


@pytest.mark.parametrize("prompt_count", [101, 105, 151])
@pytest.mark.parametrize("worker_count", [1, 3])
def test_weak_prompt_effect_of_each_shard_is_covered(worker_count, prompt_count):
    assert_coverage(
        lambda rng: draw_prompted_shards(rng, worker_count, prompt_count), 0, branch_depth=0
    )


def test_prompts_of_null_tests_are_no_settings():
    records = draw_prompted_shards(np.random.default_rng(0), 3, prompt_count=102, null_count=2)

    result = pool(records, branch_depth=0)

    assert result.interval == result.floor_interval


def measure_width(draw_outputs, effect_step, omitted_count=0):
    rng, records = np.random.default_rng(0), []
    for index, noise in enumerate(rng.normal(size=(60, 20))):
        outputs = sorted({f"output-{value}" for value in draw_outputs(rng)})
        evidence = {"observation": [f"environment-{index % 5}", *outputs][index < omitted_count :]}
        scores = name_scores((noise + index % 5 * effect_step).tolist(), 20 * index)
        records.append(build_record(index, scores, "s", f"f{index // 5}", evidence=evidence))
    interval = pool(records).interval
    return interval.upper - interval.lower


@pytest.mark.parametrize("effect_step", [0, 0.25])
@pytest.mark.parametrize(
    "draw_outputs", [lambda rng: rng.zipf(1.3, 40), lambda rng: rng.integers(100, size=15)]
)
def test_tool_outputs_keep_the_factor_of_environments(draw_outputs, effect_step):
    expected = measure_width(lambda _: [], effect_step)

    assert measure_width(draw_outputs, effect_step) == pytest.approx(expected, rel=0.05)


@pytest.mark.parametrize("omitted_count", [0, 3])
def test_environments_are_found_behind_more_than_32_outputs(omitted_count):
    width = measure_width(lambda rng: rng.integers(200, size=80), 0.25, omitted_count)

    assert width > 0.8 * measure_width(lambda _: [], 0.25)


WHERE = {"benchmark": "0"}


def draw_benchmarks(seed, is_nested):
    """Return 40 records for each of six benchmarks, whose five prompts or subforks have effects."""
    rng, records = np.random.default_rng(seed), []
    effects = rng.normal(0, 0.5, (6, 5))
    for n, (benchmark, group, fork) in enumerate(np.ndindex(6, 5, 8)):
        scores = name_scores(rng.normal(effects[benchmark, group], 1, 10).tolist(), 10 * n)
        fields = {"tags": {test: {"benchmark": str(benchmark)} for test in scores}}
        fields |= {} if is_nested else {"evidence": {"prompt": [f"{benchmark}-{group}"]}}
        lineage = [f"b{benchmark}", f"f{group}"] if is_nested else [f"f{fork}"]
        records.append(build_record(n, scores, "s", *lineage, **fields))
    return records


@pytest.mark.parametrize("is_nested", [False, True], ids=["prompts", "subforks"])
def test_slice_is_as_wide_as_its_records_alone(is_nested):
    a, b = (draw_benchmarks(seed, is_nested) for seed in range(2))

    expected = get_width(pool(a[:40]).interval)

    assert get_width(pool(a, where=WHERE).interval) == pytest.approx(expected)
    assert get_width(explain(a).slices[0].interval) == pytest.approx(expected)
    assert get_width(compare(a, b, where=WHERE).interval) == pytest.approx(
        get_width(compare(a[:40], b[:40]).interval)
    )


def test_null_records_without_a_lineage_keep_the_forks():
    records = draw_benchmarks(0, is_nested=True)[:40]
    null_records = [build_record(n, name_scores([None] * 10, 10 * n)) for n in range(40, 46)]

    width = get_width(pool(records + null_records).interval)

    assert width == pytest.approx(get_width(pool(records).interval))


TEST_COUNT = 60


def draw_shard(rng, shard, worker_count, setting_count, is_mean):
    """Return the records of a shard, which has an effect if it has prompts of its own."""
    test_ids = [f"test-{shard}-{index}" for index in range(TEST_COUNT)]
    prompts = [f"input-{test_id}" for test_id in test_ids]
    prompts += [f"example-{shard}-{index}" for index in range(setting_count)]
    test_means = rng.normal(rng.normal() if setting_count else 0, 1, TEST_COUNT)
    records = []
    for worker in range(worker_count):
        scores, worker_id = rng.normal(test_means, 0.3).tolist(), f"worker-{shard}-{worker}"
        evidence = {"prompt": prompts} | ({"test_case": test_ids} if is_mean else {})
        values = scores if is_mean else dict(zip(test_ids, scores, strict=True))
        records.append(Record.from_scores(values, evidence, worker_id=worker_id))
    return records


@pytest.mark.parametrize("example_count", [1, 5])
@pytest.mark.parametrize("is_mean", [False, True], ids=["scores", "means"])
def test_few_shot_effects_beside_zero_shot_shards_are_covered(example_count, is_mean):
    def draw_records(rng):
        return [
            record
            for shard, setting_count in enumerate([example_count] * 4 + [0] * 2)
            for record in draw_shard(rng, shard, 3, setting_count, is_mean)
        ]

    assert_coverage(draw_records, 0, branch_depth=0)
