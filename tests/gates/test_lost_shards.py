"""Further epochs hide no lost shards, and samples lack only the attempts that they have lost."""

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


def draw_samples(rng, max_loss=0):
    sizes = [50 - index % (1 + max_loss) for index in range(24)]
    return [build_record(n, rng.sample(range(TEST_COUNT), x)) for n, x in enumerate(sizes)]


def measure_missing_share(*runs, **options):
    report = forkline.evaluate_gate(*runs, at_least=0, expected_tests=TEST_COUNT, **options)
    return sum(x.share for x in report.missing.parts if x.description.startswith("A lacks"))


@pytest.mark.parametrize("kind", ["complete", "common tests", "absent attempt", "samples"])
def test_further_epochs_hide_no_lost_shards(kind):
    rng, common_count = random.Random(0), 20 * (kind == "common tests")
    candidate = rng.sample(draw_shuffled_shards(rng, 6, common_count), 72)
    baseline = draw_shuffled_shards(rng, 2, common_count)
    if kind == "absent attempt":
        baseline[0]["scores"].popitem()
    if kind == "samples":
        baseline = [build_record(n, rng.sample(range(TEST_COUNT), 10)) for n in range(40)]
    assert measure_missing_share(candidate, baseline) > 0.3  # of the 0.4 that are lost


@pytest.mark.parametrize("max_loss", [0, 2])
def test_samples_with_small_losses_lack_only_those(max_loss):
    rng = random.Random(0)
    assert measure_missing_share(draw_samples(rng, max_loss), draw_samples(rng)) < 0.05


def test_further_epochs_hide_no_lost_shards_with_unnumbered_trials():
    rng = random.Random(0)
    runs = rng.sample(draw_shuffled_shards(rng, 4), 56), draw_shuffled_shards(rng, 2)
    runs[1][0]["scores"].popitem()
    for record in (*runs[0], *runs[1]):
        record["trial"] = f"job-{rng.getrandbits(32):x}"
    assert measure_missing_share(*runs) > 0.25  # of the 0.3 that are lost


def test_numbers_that_both_sides_skip_are_no_lost_trials():
    rng = random.Random(0)
    runs = draw_samples(rng), draw_samples(rng)
    for records in runs:
        records[-1]["trial"] = "seed-42"
    assert not measure_missing_share(*runs)


def test_last_numbers_may_be_lost_unless_the_sides_differ_by_design():
    rng = random.Random(0)
    runs = draw_samples(rng)[:18], draw_samples(rng)
    assert measure_missing_share(*runs) > 0.2  # of the 0.25 that are lost
    assert not measure_missing_share(*runs, allow_different_tests=True)


@pytest.mark.parametrize("worker_count", [32, 40])
def test_skipped_numbers_of_workers_with_shared_and_private_tests_are_no_lost_trials(worker_count):
    def build_run(numbers):
        return [
            build_record(number, [*range(90), *range(100 + 10 * index, 110 + 10 * index)])
            for index, number in enumerate(numbers)
        ]

    runs = build_run([*range(worker_count - 1), 99]), build_run(range(32))
    report = forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True)
    assert not (report.missing and report.missing.parts)


def test_gaps_of_equally_many_trials_are_losses_only_beside_consecutive_numbers():
    rng = random.Random(0)
    runs = draw_samples(rng), draw_samples(rng)
    runs[0][-1]["trial"] = "seed-42"
    assert measure_missing_share(*runs) > 0.3  # 19 of 43 numbers
    runs[1][-1]["trial"] = "seed-30"
    assert not measure_missing_share(*runs)


def test_one_omitted_shared_test_makes_no_skipped_number_a_lost_trial():
    runs = [
        [
            build_record(number, [*range(90), *range(100 + 10 * index, 110 + 10 * index)])
            for index, number in enumerate(numbers)
        ]
        for numbers in ([*range(31), 99], range(32))
    ]
    del runs[0][0]["scores"]["t0"]
    report = forkline.evaluate_gate(*runs, at_least=0)
    assert sum(part.share for part in report.missing.parts) < 0.01
