"""A shard's prompts count although they could be its tests' own inputs."""

import pytest

from forkline import Record
from tests.known_issues.interval_coverage import assert_coverage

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
