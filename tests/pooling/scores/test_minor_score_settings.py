"""A prompt counts even if only one worker, one fork or one shard has it."""

import numpy as np
import pytest

from forkline import pool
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
