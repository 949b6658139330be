"""With `expected_tests`, further trials offset no lost shard, and samples lack only losses."""

import random

import pytest

import forkline

TEST_COUNT = 200


def build_record(index, tests):
    scores = {f"t{test}": test % 2 for test in tests}
    return {"worker_id": f"w{index}", "trial": f"seed-{index}", "scores": scores}


def draw_shuffled_shards(rng, epoch_count, common_count=0):
    """Return 20 shards for each epoch. Each also has the first `common_count` tests."""
    tests, records = range(common_count, TEST_COUNT), []
    for _ in range(epoch_count):
        order = rng.sample(tests, len(tests))
        for shard in range(20):
            records.append(build_record(len(records), [*range(common_count), *order[shard::20]]))
    return records


def measure_missing_share(candidate, baseline):
    report = forkline.evaluate_gate(candidate, baseline, at_least=0, expected_tests=TEST_COUNT)
    return sum(x.share for x in report.missing.parts if x.description.startswith("A lacks"))


@pytest.mark.parametrize("seed", range(3))
def test_further_epochs_hide_no_lost_shards_beside_an_absent_attempt(seed):
    rng = random.Random(seed)
    candidate, baseline = rng.sample(draw_shuffled_shards(rng, 6), 72), draw_shuffled_shards(rng, 2)
    baseline[0]["scores"].popitem()
    assert measure_missing_share(candidate, baseline) > 0.3  # of the 0.4 that are lost


@pytest.mark.parametrize("seed", range(3))
def test_samples_with_small_losses_lack_only_those(seed):
    rng = random.Random(seed)
    candidate, baseline = (
        [
            build_record(index, rng.sample(range(TEST_COUNT), 50 - index % (1 + max_loss)))
            for index in range(24)
        ]
        for max_loss in (2, 0)
    )
    assert measure_missing_share(candidate, baseline) < 0.05  # 0.02 are lost
