"""A rerun of failures that also adds tests is told apart from an overlapping shard."""

import random

import pytest

from forkline.importers.trial_counts import TrialCounter


def has_repeated_failures(epochs, repeated_ids):
    counter = TrialCounter()
    counter.add_trial("later", "later/epoch=0", 2000, dict.fromkeys([*repeated_ids, "new"], 1))
    for index, scores in enumerate(epochs):
        counter.add_trial("first", f"first/epoch={index}", 1000, scores)
    return counter.has_repeated_failures()


@pytest.mark.parametrize("pass_rate", [0.4, 0.9])
@pytest.mark.parametrize("epoch_count", [1, 2])
def test_only_an_overlap_of_failures_is_a_rerun(pass_rate, epoch_count):
    rng, test_ids = random.Random(0), list(map(str, range(200)))
    epochs = [
        {key: {"passed": int(rng.random() < pass_rate), "cost": None} for key in test_ids}
        for _ in range(epoch_count)
    ]
    failed_ids = [key for key in test_ids if not all(item[key]["passed"] for item in epochs)]
    assert has_repeated_failures(epochs, failed_ids)
    assert not has_repeated_failures(epochs, failed_ids[:2])
    for count in range(20, 201, 20):
        assert not has_repeated_failures(epochs, rng.sample(test_ids, count))
