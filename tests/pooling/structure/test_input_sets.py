"""Tests with unequal numbers of their own prompts or observations form no factor."""

import numpy as np
import pytest

import forkline

INPUT_COUNTS = {
    "one_to_three": lambda test: 1 + test % 7 % 3,
    "every_seventh": lambda test: 1 + (test % 7 == 0),
}
pytestmark = [
    pytest.mark.parametrize("has_scores", [True, False]),
    pytest.mark.parametrize("kind", ["prompt", "observation"]),
    pytest.mark.parametrize("count_inputs", INPUT_COUNTS.values(), ids=list(INPUT_COUNTS)),
]


def measure_width(has_scores, kind, count_inputs, shard_count, setting_step=0.0, **options):
    """A single shard's workers each skip a tenth of the tests."""
    rng, records = np.random.default_rng(0), []
    test_effects = rng.normal(size=200)
    for index in range(32):
        shard = index % shard_count
        tests = np.arange(shard, 200, shard_count)
        if shard_count == 1:
            tests = tests[rng.random(200) > 0.1]
        scores = rng.normal(test_effects[tests] - shard * setting_step, 0.5).tolist()
        ids = [f"input-{test}-{turn}" for test in tests for turn in range(count_inputs(test))]
        evidence = {kind: [*ids, f"setting-{shard * setting_step}"]}
        fields = {"worker_id": f"w{index}", "lineage": ["s", f"f{index // shard_count % 8}"]}
        names = [f"t{test}" for test in tests]
        if has_scores:
            scores_by_test = dict(zip(names, scores, strict=True))
            records.append(fields | {"scores": scores_by_test, "evidence": evidence})
        else:
            evidence["test_case"] = names
            records.append(forkline.Record.from_scores(scores, evidence, **fields))
    interval = forkline.pool(records, **options).interval
    return interval.upper - interval.lower


@pytest.mark.parametrize("shard_count", [1, 2])
def test_unequal_input_counts_add_no_width(has_scores, kind, count_inputs, shard_count):
    expected = measure_width(has_scores, kind, lambda _: 2, shard_count)

    # A shard's further prompts may be its settings, so they count unless they are fixed.
    fixed_kinds = [kind] if kind == "prompt" and shard_count > 1 else []

    width = measure_width(has_scores, kind, count_inputs, shard_count, fixed_kinds=fixed_kinds)

    assert width < 1.1 * expected


def test_unequal_input_counts_do_not_hide_a_setting_of_each_shard(has_scores, kind, count_inputs):
    expected = measure_width(has_scores, kind, lambda _: 0, 4, setting_step=0.5)

    assert measure_width(has_scores, kind, count_inputs, 4, setting_step=0.5) > 0.95 * expected
