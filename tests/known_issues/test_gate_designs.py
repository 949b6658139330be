"""Gates and analyses that miscount the attempts of a design, or decide before a run is known."""

import random

import forkline
from forkline.analysis.gate_queries import AnalyzedRun
from forkline.analysis.step_order import sort_by_step
from tests.gates.attempt_layouts import convert_to_mean
from tests.gates.test_open_runs import gate_open_run
from tests.gates.worker_designs import (
    build_flat_means,
    draw_replicated_shards,
    draw_scores,
    draw_tiered_run,
    omit_failures,
)
from tests.known_issues.expected_failures import (
    assert_correct,
    expect_no_error,
    xfail_with_trigger,
)


def decide_early(records, **options):
    try:
        return gate_open_run(records, branch_depth=0, **options).decision
    except forkline.ConflictError:
        return None


@xfail_with_trigger("a private test is expected in every trial that workers share")
def test_private_tests_lack_no_shared_seed(has_trigger):
    records = draw_tiered_run(0.75, seed_count=4 * has_trigger)
    parts = forkline.evaluate_gate(records, at_least=0.5).missing.parts
    assert_correct(not parts, parts)


@xfail_with_trigger("with a known suite, a private test is expected from every worker")
def test_ranking_of_shared_and_private_tests_decides(has_trigger):
    runs = {f"r{n}": draw_tiered_run(rate) for n, rate in enumerate((0.9, 0.5, 0.1))}
    for index, records in enumerate(runs.values() if has_trigger else ()):
        del records[index]["scores"][f"private-{index}-0"]
    tied = forkline.rank_runs(runs).tied_for_best
    assert_correct(len(tied) == 1, tied)


@xfail_with_trigger("every test is expected from as many workers as any test has")
def test_speculative_copy_adds_no_expected_attempts(has_trigger):
    records = draw_replicated_shards(0.7)
    roster = [record["worker_id"] for record in records]
    records += [records[0] | {"worker_id": "copy"}] * has_trigger
    report = forkline.evaluate_gate(records, at_least=0.5, roster=roster, expected_tests=320)
    assert_correct(not report.missing.parts, report.missing.parts)


@xfail_with_trigger("a re-execution with new observation IDs counts as a further trial")
def test_observations_of_flat_lists_are_no_attempts(has_trigger):
    for repeat_count, has_trials in (1, True), (3, False):
        runs = [build_flat_means(n, n * has_trigger, repeat_count, has_trials) for n in (1, 3)]
        with expect_no_error():
            forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True)


@xfail_with_trigger("a placeholder lacks the IDs that all records have")
def test_lost_worker_of_means_has_only_its_weight(has_trigger):
    scored = [x | {"trial": x["worker_id"][-1]} for x in draw_replicated_shards(0.75)]
    roster = [
        {"worker_id": x["worker_id"], "trial": x["trial"], "tests": list(x["scores"])}
        for x in scored
    ]
    records = list(map(convert_to_mean, scored[1:]))
    for record in records if has_trigger else ():
        record["evidence"]["base_model"] = ["model"]
    report = forkline.evaluate_gate(records, at_least=0.6, roster=roster, score_range=(0, 1))
    assert_correct(report.decision == "pass", report.gate_interval)


@xfail_with_trigger("the e of an epoch is read as an exponent")
def test_epoch_letter_is_no_exponent(has_trigger):
    steps = [x.format("e" if has_trigger else "_ep") for x in ("s1{}9", "s1{}10", "s2{}1")]
    try:
        ordered = [run.step for run in sort_by_step([AnalyzedRun(x, x) for x in steps], "step")]
    except forkline.InvalidRequestError:
        return
    assert_correct(ordered == steps, ordered)


@xfail_with_trigger("only a baseline whose tests have equally many workers shows the suite")
def test_uneven_baseline_shows_omitted_failures(has_trigger):
    candidate, baseline = (draw_tiered_run(x, 8, 300, 0) for x in (0.45, 0.5))
    if has_trigger:
        del baseline[0]["scores"]["shared-0"]
    report = forkline.evaluate_gate(omit_failures(candidate), baseline, at_least=0)
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("only a baseline whose tests have equally many workers shows the suite")
def test_baseline_with_private_tests_shows_omitted_failures(has_trigger):
    candidate, baseline = (draw_tiered_run(x, 20, 300, 1 * has_trigger) for x in (0.45, 0.5))
    report = forkline.evaluate_gate(omit_failures(candidate), baseline, at_least=0)
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("the default metric of an open run is the only one that has arrived")
def test_early_decision_awaits_the_default_metric(has_trigger):
    scores = {f"t{n}": {"compiled" if has_trigger else "score": 1} for n in range(200)}
    records = [{"worker_id": "w", "scores": scores}]
    decision = decide_early(records, worker_count=1, expected_tests=200, at_least=0.7)
    assert_correct(decision == (None if has_trigger else "pass"), decision)


@xfail_with_trigger("a later record with only a mean changes the weights of all tests")
def test_early_decision_holds_after_a_record_of_means(has_trigger):
    rng = random.Random(0)
    records = [
        {
            "worker_id": f"w{worker}",
            "scores": draw_scores(rng, "shared", 180, 0.3) | draw_scores(rng, worker, 20, 0.9),
        }
        for worker in range(100)
    ]
    records[-has_trigger] = convert_to_mean(records[-has_trigger])
    options = {"at_least": 0.7, "expected_worker_tests": 200, "score_range": (0, 1)}
    assert forkline.evaluate_gate(records, branch_depth=0, **options).decision == "fail"
    decision = decide_early(records[:-1], worker_count=100, **options)
    assert_correct(decision != "pass", decision)


@xfail_with_trigger("without a roster, no option bounds the number of trials")
def test_early_decision_awaits_a_trial_that_no_record_names(has_trigger):
    tests = [f"t{n}" for n in range(200)]
    records = [{"worker_id": "w", "trial": "0", "scores": dict.fromkeys(tests, 1)}]
    roster = [{"worker_id": "w", "trial": trial, "tests": tests} for trial in "01"]
    options = {"expected_worker_tests": 200} if has_trigger else {"roster": roster}
    decision = decide_early(records, worker_count=1, at_least=0.7, **options)
    assert_correct(decision != "pass", decision)
