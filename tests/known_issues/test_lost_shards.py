"""With `expected_tests`, further epochs hide lost shards, and samples lack too many attempts."""

import random

import pytest

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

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


def draw_samples(rng, max_loss=0):
    sizes = [50 - index % (1 + max_loss) for index in range(24)]
    return [build_record(n, rng.sample(range(TEST_COUNT), x)) for n, x in enumerate(sizes)]


def measure_missing_share(candidate, baseline):
    report = forkline.evaluate_gate(candidate, baseline, at_least=0, expected_tests=TEST_COUNT)
    return sum(x.share for x in report.missing.parts if x.description.startswith("A lacks"))


@pytest.mark.parametrize("kind", ["common tests", "absent attempt", "samples"])
@xfail_with_trigger("beside an unbalanced baseline, whole workers count as having drawn tests")
def test_further_epochs_hide_no_lost_shards(kind, has_trigger):
    rng, common_count = random.Random(0), 20 * (has_trigger and kind == "common tests")
    candidate = rng.sample(draw_shuffled_shards(rng, 6, common_count), 72)
    baseline = draw_shuffled_shards(rng, 2, common_count)
    if has_trigger and kind == "absent attempt":
        baseline[0]["scores"].popitem()
    if has_trigger and kind == "samples":
        baseline = [build_record(n, rng.sample(range(TEST_COUNT), 10)) for n in range(40)]
    share = measure_missing_share(candidate, baseline)
    assert_correct(share > 0.3, share)  # of the 0.4 that are lost


@xfail_with_trigger("workers of unequal sizes count as shards of the known suite")
def test_samples_with_small_losses_lack_only_those(has_trigger):
    rng = random.Random(0)
    share = measure_missing_share(draw_samples(rng, 2 * has_trigger), draw_samples(rng))
    assert_correct(share < 0.05, share)  # 0.02 are lost
