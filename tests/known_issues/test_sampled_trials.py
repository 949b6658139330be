"""Without a roster, a gate misjudges what trials that draw their tests lack."""

import random

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

TEST_COUNT = 200


def draw_trials(seed, pass_rate, trial_count, sample_size):
    rng = random.Random(seed)
    return [
        {
            "worker_id": f"w{index}",
            "trial": f"seed-{index}",
            "scores": {
                f"t{test}": int(rng.random() < pass_rate)
                for test in rng.sample(range(TEST_COUNT), sample_size)
            },
        }
        for index in range(trial_count)
    ]


@xfail_with_trigger("survivors with the first numbers have the records of a smaller, whole run")
def test_lost_trials_with_the_last_numbers_pass_no_worse_model(has_trigger):
    """The worse half of the trials is lost. In the control, that leaves gaps in the numbers."""
    records = draw_trials(0, 0.48, 128, 10)
    survivors = sorted(records, key=lambda record: -sum(record["scores"].values()))[:64]
    if has_trigger:
        survivors = [record | {"trial": f"seed-{n}"} for n, record in enumerate(survivors)]
    baseline = draw_trials(1, 0.5, 128, 10)
    report = forkline.evaluate_gate(
        survivors, baseline, at_least=0, allow_different_tests=True, score_range=(0, 1)
    )
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("a trial with over half of the suite counts as one that omits the rest")
def test_whole_samples_of_over_half_of_the_suite_lack_nothing(has_trigger):
    records = draw_trials(0, 0.7, 24, 120 if has_trigger else 80)
    report = forkline.evaluate_gate(records, at_least=0.6, expected_tests=TEST_COUNT)
    assert_correct(report.decision == "pass", report.missing.parts)


@xfail_with_trigger("without a baseline, trials of unequal sizes count as shards of the suite")
def test_samples_with_small_losses_pass_a_check(has_trigger):
    records = draw_trials(0, 0.7, 24, 50)
    for record in records[::2] if has_trigger else ():  # 3% of all attempts
        record["scores"] = dict(list(record["scores"].items())[3:])
    report = forkline.evaluate_gate(records, at_least=0.6, expected_tests=TEST_COUNT)
    assert_correct(report.decision == "pass", report.missing.parts)
