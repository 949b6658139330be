"""The number of missing scores of a worker whose executions have lists of different lengths."""

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a slot that one execution lacks and the other has as null counts 1.5 times")
def test_slot_counts_as_missing_once(has_trigger):
    executions = [1 if has_trigger else [1, None], [0, None]]
    records = [
        {"worker_id": "w", "scores": {f"t{index}": value for index in range(60)}}
        for value in executions
    ]
    records += [{"worker_id": name, "scores": {"t60": [1, 1]}} for name in "abc"]  # more slots
    count = forkline.pool(records).missing_scores.count
    assert_correct(count == 60, count)
