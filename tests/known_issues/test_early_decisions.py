"""A gate on an open run passes, and a later trial makes the sealed run fail."""

import forkline
from tests.gates.test_open_runs import gate_open_run
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


def decide_early(records, **options):
    try:
        return gate_open_run(records, branch_depth=0, **options).decision
    except forkline.ConflictError:
        return None


@xfail_with_trigger("without a roster, no option bounds the number of trials")
def test_early_decision_awaits_a_trial_that_no_record_names(has_trigger):
    tests = [f"t{n}" for n in range(200)]
    records = [{"worker_id": "w", "trial": "0", "scores": dict.fromkeys(tests, 1)}]
    roster = [{"worker_id": "w", "trial": trial, "tests": tests} for trial in "01"]
    options = {"expected_worker_tests": 200} if has_trigger else {"roster": roster}
    decision = decide_early(records, worker_count=1, at_least=0.7, **options)
    assert_correct(decision != "pass", decision)
