"""Gates pass where what is missing, or a false declaration, leaves no trace in the records."""

import random

import pytest

import forkline
from forkline.errors import ConflictError
from tests.cli.gate_inputs import BASELINE, BETTER, WORSE, build_records
from tests.gates.builders import gate_difference, gate_records
from tests.gates.random_designs import ComparedDesign
from tests.gates.test_worker_designs import draw_epochs
from tests.gates.worker_designs import draw_sampled_run, omit_failures
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("an unreported fork is taken to be at least half as large as a reported one")
@pytest.mark.parametrize("depth", [0, 1], ids=["snapshot", "fork"])
def test_gate_covers_a_missing_worker_in_a_fork_of_its_own(has_trigger, depth):
    *records, last = (
        item | {"lineage": ["snapshot", f"fork-{index % 10}"]}
        for index, item in enumerate(build_records(BETTER, 100))
    )
    last["scores"] = dict.fromkeys(last["scores"], 0)
    last["lineage"][depth] += "-other" * has_trigger
    gated, filled = gate_records(records, 1), forkline.pool([*records, last])
    assert_correct(gated.interval.lower <= filled.interval.lower, (gated, filled.interval))


@xfail_with_trigger("first workers that all pass look like those of a better model")
def test_false_declaration_of_random_order_passes_no_worse_model(has_trigger):
    records = build_records(WORSE, 1000)
    if has_trigger:
        records.sort(key=lambda item: -sum(item["scores"].values()))
    interval = gate_records(
        records[:100], 900, state="provisional", assume_random_order=True
    ).interval
    assert_correct(interval.lower < 0.6, interval)


@xfail_with_trigger("a gate ignores the warning informative_branch_size of a filled run")
def test_gate_refuses_a_run_whose_missing_workers_make_branch_sizes_informative(has_trigger):
    records = build_records(BETTER, 108)
    for index, record in enumerate(records):
        record["lineage"] = ["snapshot", f"fork-{index % 10 if index < 100 else 0}"]
        if index >= 100:
            record["scores"] = dict.fromkeys(record["scores"], 0)
    reported = records[:100] if has_trigger else records
    try:
        gated = gate_records(
            reported, len(records) - len(reported), allow_informative_branch_size=False
        )
    except ConflictError as error:
        gated = error
    else:
        assert 0.4 < gated.interval.lower <= forkline.pool(records).interval.lower
    assert_correct("a branch's size predicts its score" in str(gated), gated)


@xfail_with_trigger("the allowance for skewed effects grows if one worker has all three failures")
def test_gate_covers_three_omitted_tests_of_any_one_worker(has_trigger):
    omitted_tests = [test for test, score in WORSE.items() if score][:3]
    records = build_records({test: BETTER[test] for test in BETTER if test not in omitted_tests})
    baseline, options = build_records(BASELINE), {} if has_trigger else {"branch_depth": 0}
    lower = gate_difference(records, baseline, **options).interval.lower
    for index, record in enumerate(records):
        failed = record | {"scores": record["scores"] | dict.fromkeys(omitted_tests, 0)}
        filled = [*records[:index], failed, *records[index + 1 :]]
        filled_lower = forkline.compare(filled, baseline, **options).interval.lower
        assert_correct(lower < filled_lower + 1e-9, (lower, filled_lower))


@xfail_with_trigger("chance explains a large difference in the mean size of very uneven workers")
def test_very_uneven_samples_hide_no_omitted_failures(has_trigger):
    def draw_run(seed, pass_rate, sizes):
        rng = random.Random(seed)
        return [
            {
                "worker_id": f"w{worker}",
                "scores": {
                    f"t{n}": int(rng.random() < pass_rate) for n in rng.sample(range(400), x)
                },
            }
            for worker, x in enumerate(sizes)
        ]

    sizes = [20, 380] * 6 if has_trigger else [200] * 12
    runs = omit_failures(draw_run(0, 0.45, sizes)), draw_run(1, 0.5, sizes)
    report = forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True)
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("a test of a trial counts once, so it shows only what all its workers omit")
def test_more_shards_with_replicas_in_one_trial_hide_no_omitted_failures(has_trigger):
    counts = (150, 100) if has_trigger else (100, 100)
    design = ComparedDesign(0, counts, 5, "divided", 40, 1, 8, True, "shared", "scores", False)
    report = design.evaluate_gate(omit_failures(design.draw_run(0, 0.48)), design.draw_run(1, 0.5))
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("without a known suite, attempts that both sides lack count as unplanned")
def test_equal_losses_of_the_baseline_hide_no_omitted_failures(has_trigger):
    runs = draw_epochs(4, 10, 0.5, 0), draw_epochs(4, 10, 0, 0.2)
    options = {} if has_trigger else {"expected_tests": 200}
    report = forkline.evaluate_gate(*runs, at_least=0, score_range=(0, 1), **options)
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("with allow_different_tests, lost last trials look like a smaller plan")
def test_lost_last_trials_pass_no_worse_model(has_trigger):
    runs = draw_sampled_run(0, 0.6, 64, 64)[:48], draw_sampled_run(1, 0.5, 64, 64)
    report = forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=has_trigger)
    assert_correct(report.decision != "pass", report.gate_interval)  # 0.45 if the lost ones fail
