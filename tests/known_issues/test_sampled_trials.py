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


def check_better_model_passes(candidate, baseline):
    report = forkline.evaluate_gate(candidate, baseline, at_least=0)
    assert_correct(report.decision == "pass", report.gate_interval)


def seal_jobs(client, run_id, records, has_expected_workers=True):
    """Seal a run of `records` whose trials are job IDs, and return `run_id`."""
    rng = random.Random(len(records))
    client.create_run(run_id, expected_workers=len(records) if has_expected_workers else None)
    client.submit_many(run_id, [x | {"trial": f"job-{rng.getrandbits(64):x}"} for x in records])
    client.seal(run_id)
    return run_id


@xfail_with_trigger("trials with most of the suite count as replicas that omit the rest")
def test_fewer_expected_workers_that_draw_most_of_the_suite_pass(client, run_id, has_trigger):
    size = 180 if has_trigger else 50
    seal_jobs(client, run_id, draw_trials(0, 0.65, 40, size))
    baseline_id = seal_jobs(client, f"{run_id}-baseline", draw_trials(1, 0.5, 60, size))
    report = client.evaluate_gate(run_id, baseline_id, at_least=0)
    assert_correct(report.decision == "pass", report.gate_interval)


@xfail_with_trigger("the further workers of the other side could hide its own losses")
def test_expected_workers_of_the_smaller_side_suffice(client, run_id, has_trigger):
    seal_jobs(client, run_id, draw_trials(0, 0.7, 40, 50))
    baseline = draw_trials(1, 0.5, 60, 50)
    baseline_id = seal_jobs(client, f"{run_id}-baseline", baseline, not has_trigger)
    report = client.evaluate_gate(run_id, baseline_id, at_least=0)
    assert_correct(report.decision == "pass", report.gate_interval)


@xfail_with_trigger("an arbitrary number leaves the gap that lost trials would")
def test_samples_with_one_distant_seed_pass(has_trigger):
    candidate = draw_trials(0, 0.7, 32, 50)
    if has_trigger:
        candidate[-1]["trial"] = "seed-99"
    check_better_model_passes(candidate, draw_trials(1, 0.5, 32, 50))


@xfail_with_trigger("workers that keep each test once in one trial have the records of shards")
def test_first_passes_of_replicas_in_one_trial_pass_no_worse_model(has_trigger):
    """Each test is reported by its first worker that passes it, or else by the last."""
    candidate, baseline = draw_trials(0, 0.45, 3, TEST_COUNT), draw_trials(1, 0.5, 3, TEST_COUNT)
    for test_id in list(candidate[0]["scores"]):
        kept = next((x for x in candidate if x["scores"][test_id]), candidate[-1])
        for record in candidate:
            if record is not kept:
                del record["scores"][test_id]
    if has_trigger:
        candidate = [record | {"trial": "seed-0"} for record in candidate]
    report = forkline.evaluate_gate(candidate, baseline, at_least=0)
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("uneven shards with their own trials have the records of the best attempts")
def test_uneven_shards_with_their_own_trials_pass(has_trigger):
    scores = list(draw_trials(0, 0.9, 1, TEST_COUNT)[0]["scores"].items())
    shards = scores[:100], scores[100:170], scores[170:]
    candidate = [
        {"worker_id": f"w{n}", "trial": f"seed-{n * has_trigger}", "scores": dict(shard)}
        for n, shard in enumerate(shards)
    ]
    check_better_model_passes(candidate, draw_trials(1, 0.5, 3, TEST_COUNT))


@xfail_with_trigger("uneven draws in one trial have the records of replicas that omit failures")
def test_uneven_draws_that_share_a_trial_pass_beside_replicas(has_trigger):
    candidate, baseline = draw_trials(0, 0.7, 8, 160), draw_trials(1, 0.5, 8, TEST_COUNT)
    for index, record in enumerate(candidate if has_trigger else ()):
        record["scores"] = dict(list(record["scores"].items())[index:])
    check_better_model_passes(*([x | {"trial": "a"} for x in run] for run in (candidate, baseline)))
