"""The effects of prompts that both runs of a comparison have cancel."""

import random

import numpy as np
import pytest
from scipy.special import ndtr

from forkline import compare
from tests.pooling.scores.score_builders import build_record, get_width, name_scores

PROMPT_COUNT, TEST_COUNT = 6, 120


def draw_run(rng, probits, model, shard_count=1, prompt_name="p"):
    """Return a trial for each row of `probits`, whose workers and prompts sort differently."""
    passes, size = (rng.random(probits.shape) < ndtr(probits)).tolist(), TEST_COUNT // shard_count
    return [
        build_record(
            name := f"{rng.integers(10**9)}",
            name_scores(row[start : start + size], start),
            "s",
            name,
            evidence={"prompt": [f"{prompt_name}{prompt}"], "base_model": [model]},
        )
        | {"trial": str(prompt)}
        for prompt, row in enumerate(passes)
        for start in range(0, TEST_COUNT, size)
    ]


def draw_probits(rng):
    return rng.normal(0, 1, TEST_COUNT) + np.linspace(-0.8, 0.8, PROMPT_COUNT)[:, None]


@pytest.mark.parametrize("shard_count", [1, 4])
def test_effects_cancel_only_if_the_prompts_are_equal(shard_count):
    rng = np.random.default_rng(0)
    probits = draw_probits(rng)
    a, b = (draw_run(rng, probits, model, shard_count) for model in "ab")
    other = draw_run(rng, probits, "b", shard_count, prompt_name="q")

    paired = compare(a, b)

    assert get_width(paired.interval) < 0.5 * get_width(compare(a, other).interval)
    assert compare(b, a).interval.lower == pytest.approx(-paired.interval.upper, rel=1e-3)
    assert compare(random.Random(0).sample(a, len(a)), b).interval == paired.interval


def test_opposite_effects_of_equal_prompts_widen_the_interval():
    rng = np.random.default_rng(0)
    probits = draw_probits(rng)
    a, b = draw_run(rng, probits, "a"), draw_run(rng, probits[::-1], "b")
    other = draw_run(rng, probits[::-1], "b", prompt_name="q")

    assert get_width(compare(a, b).interval) > 1.2 * get_width(compare(a, other).interval)


def test_prompts_with_different_tests_in_each_run_keep_their_own_terms():
    rng = np.random.default_rng(0)
    probits = draw_probits(rng)
    a, b = (draw_run(rng, probits, model, PROMPT_COUNT) for model in "ab")
    a, b = a[:: PROMPT_COUNT + 1], b[PROMPT_COUNT - 1 : -1 : PROMPT_COUNT - 1]
    renamed = [item | {"evidence": {"prompt": [item["worker_id"]]}} for item in b]

    assert get_width(compare(a, b).interval) == pytest.approx(
        get_width(compare(a, renamed).interval)
    )
