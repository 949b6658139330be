"""A rerun of failures that also adds tests is told apart from an overlapping shard."""

import random

import pytest

from forkline.importers.checks.trial_counts import TrialCounter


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


def is_rerun_refused(first_scores, repeated_scores):
    counter = TrialCounter()
    counter.add_trial("first", "first", 1, first_scores)
    counter.add_trial("second", "second", 2, repeated_scores | {"new-0": 1, "new-1": 1})
    return counter.has_repeated_failures()


@pytest.mark.parametrize(("failure_count", "pass_count"), [(5, 0), (40, 1), (40, 15)])
def test_rerun_is_found_with_few_failures_or_with_passes(failure_count, pass_count):
    scores = {f"test-{n}": int(n >= failure_count) for n in range(100)}
    repeated = dict.fromkeys(list(scores)[: failure_count + pass_count], 1)
    assert is_rerun_refused(scores, repeated)


@pytest.mark.parametrize(("shared_rate", "max_refusal_count"), [(0.7, 2), (0.3, 20)])
def test_overlapping_shards_are_rarely_refused(shared_rate, max_refusal_count):
    rng, refusal_count = random.Random(1), 0

    def draw_scores(prefix, rate):
        return {f"{prefix}-{n}": int(rng.random() < rate) for n in range(50)}

    for _ in range(500):
        first = draw_scores("shared", shared_rate) | draw_scores("own", 0.7)
        refusal_count += is_rerun_refused(first, draw_scores("shared", shared_rate))
    assert refusal_count <= max_refusal_count
