"""A gate on an open run passes, and a later record of a new form makes the sealed run fail."""

import random

import forkline
from tests.gates.attempt_layouts import convert_to_mean
from tests.gates.test_open_runs import gate_open_run
from tests.gates.worker_designs import draw_scores
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


def decide_early(records, **options):
    try:
        return gate_open_run(records, branch_depth=0, **options).decision
    except forkline.ConflictError:
        return None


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
