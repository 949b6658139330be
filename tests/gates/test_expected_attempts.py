"""Property: a gate expects the same attempts, whatever the records, the method and the options."""

import csv
import random

import pytest

import forkline
from tests.gates.attempt_layouts import (
    LAYOUTS,
    SEEDS,
    SHARD_COUNT,
    build_layout,
    draw_attempts,
    drop_attempts,
)

TEST_COUNT = 120
FEW_SEEDS = SEEDS[: len(SEEDS) // 4]


def compute_mean(attempts, trial_count, absent_score):
    total = sum(
        sum(trials.values()) + absent_score * (trial_count - len(trials))
        for trials in attempts.values()
    )
    return total / (trial_count * len(attempts))


def evaluate_gate(*runs, **options):
    return forkline.evaluate_gate(*runs, at_least=0.5, score_range=(0, 1), **options)


def draw_true_options(rng, layout, complete_records, is_compared):
    """Return a random subset of the options that are true of the complete run."""
    tests_by_worker = {}
    for record in complete_records:
        tests = record.get("scores") or record["evidence"]["test_case"]
        tests_by_worker.setdefault(record["worker_id"], set()).update(tests)
    entries = [{"worker_id": name, "tests": sorted(x)} for name, x in tests_by_worker.items()]
    options = {
        "expected_worker_tests": len(entries[0]["tests"]),
        "roster": rng.choice([list(tests_by_worker), entries]),
        "assume_same_overlap": True,
    }
    if not (is_compared or layout.startswith("means")):
        options["expected_tests"] = TEST_COUNT
    if is_compared:
        options["allow_different_tests"] = True
    return {name: value for name, value in options.items() if rng.random() < 0.4}


@pytest.mark.parametrize("seed", FEW_SEEDS)
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_compared", [False, True])
def test_gate_covers_the_mean_with_all_attempts(seed, layout, is_compared):
    rng = random.Random(f"{seed}-{layout}-{is_compared}")
    # With 16 trials, no test may have all, and only the baseline then shows their number.
    trial_count = rng.choice([2, 4, 16] if is_compared else [2, 4])
    complete, other = (draw_attempts(rng, TEST_COUNT, trial_count, 0.5) for _ in range(2))
    reported = drop_attempts(rng, complete, rng.choice([0, 1]), rng.choice([0.3, 0.6]))
    options = draw_true_options(rng, layout, build_layout(complete, layout), is_compared)
    runs, offset = [build_layout(reported, layout)], 0.0
    if is_compared:
        runs.append(build_layout(other, layout if "roster" in options else rng.choice(LAYOUTS)))
        offset = compute_mean(other, trial_count, 0)
    elif layout == "means of lists in one record":
        return  # One sample count shows no shortfall.

    try:
        interval = evaluate_gate(*runs, **options).gate_interval
    except forkline.RunIncompleteError:
        assert any("estimate" in run[0] for run in runs)  # Means may lack scores of unknown weight.
        return
    assert interval.lower <= compute_mean(reported, trial_count, 0) - offset
    assert interval.upper >= compute_mean(reported, trial_count, 1) - offset


@pytest.mark.parametrize("seed", FEW_SEEDS)
@pytest.mark.parametrize("layout", LAYOUTS)
def test_complete_runs_lack_no_attempt(seed, layout):
    rng = random.Random(f"{seed}-{layout}")
    a, b = (draw_attempts(rng, TEST_COUNT, rng.choice([1, 2, 5]), 0.5) for _ in range(2))
    a, b = build_layout(a, layout), build_layout(b, rng.choice(LAYOUTS))
    options = draw_true_options(rng, layout, a, False)
    assert not evaluate_gate(a, **options).missing.parts
    assert not evaluate_gate(a, b).missing.parts


@pytest.mark.parametrize("layout", LAYOUTS)
def test_only_planned_repeats_and_a_common_lack_waive_attempts(layout):
    a, b = (draw_attempts(random.Random(seed), TEST_COUNT, 4, 0.5) for seed in range(2))
    for attempts in a, b:
        for index in range(0, TEST_COUNT, SHARD_COUNT):
            del attempts[f"t{index}"][3]
    a, b = build_layout(a, layout), build_layout(b, layout)
    assert not evaluate_gate(a, repeats="planned").missing.parts
    assert not evaluate_gate(a, b).missing.parts


@pytest.mark.parametrize("layout", [name for name in LAYOUTS if "means of lists" not in name])
def test_attempts_that_the_baseline_lacks_on_other_tests_excuse_nothing(layout):
    a, b = (draw_attempts(random.Random(seed), TEST_COUNT, 4, 0.5) for seed in range(2))
    for offset, attempts in enumerate((a, b)):
        for index in range(offset, TEST_COUNT, SHARD_COUNT):
            del attempts[f"t{index}"][3]
    parts = evaluate_gate(build_layout(a, layout), build_layout(b, layout)).missing.parts
    assert [part.share for part in parts] == [pytest.approx(1 / 48)] * 2


@pytest.mark.parametrize("is_mean", [False, True])
@pytest.mark.parametrize("trial", ["seed", "{}", "{}/{}"])
@pytest.mark.parametrize("worker_count", [4, 40])
def test_shared_and_private_tests_lack_no_trials(is_mean, trial, worker_count):
    def build_run(count):
        records = []
        for worker in range(count):
            tests = [*(f"shared-{n}" for n in range(45)), *(f"{worker}-{n}" for n in range(5))]
            for seed in range(trial.count("/") + 1):
                fields = {"worker_id": f"w{worker}", "trial": trial.format(worker, seed)}
                mean = {"estimate": 0.5, "precision": 200, "sample_count": 50}
                mean["evidence"] = {"test_case": tests}
                scores = {"scores": {test: n % 2 for n, test in enumerate(tests)}}
                records.append(fields | (mean if is_mean else scores))
        return records

    records = build_run(worker_count)
    options = {"expected_worker_tests": 50}
    options |= {} if is_mean else {"expected_tests": 45 + 5 * worker_count}
    for report in (
        evaluate_gate(records),
        evaluate_gate(records, **options),
        evaluate_gate(records, build_run(3 * worker_count), allow_different_tests=True),
    ):
        assert not report.missing.parts


@pytest.mark.parametrize("seed", FEW_SEEDS)
def test_numbers_of_a_trial_column_show_every_absent_row(tmp_path, seed):
    rng = random.Random(seed)
    reported = drop_attempts(rng, draw_attempts(rng, TEST_COUNT, 32, 0.5), 0, 0.6)
    first_number, has_workers = rng.choice([0, 1]), rng.random() < 0.5
    rows = [
        (test, first_number + trial, score, *[f"w{index % SHARD_COUNT}"] * has_workers)
        for index, (test, trials) in enumerate(reported.items())
        for trial, score in trials.items()
    ]
    rng.shuffle(rows)
    with open(path := tmp_path / "a.csv", "w", newline="") as file:
        csv.writer(file).writerows(
            [("test_id", "trial", "score", *["worker"] * has_workers), *rows]
        )
    missing = forkline.pool(forkline.read_records(path)).missing_scores
    assert missing.count == 32 * TEST_COUNT - len(rows)
