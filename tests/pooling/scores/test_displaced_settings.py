"""Shared tool outputs do not displace an observation that divides all records."""

import numpy as np
import pytest

from forkline import pool
from tests.pooling.scores.score_builders import build_record, name_scores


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
