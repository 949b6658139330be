"""Ties between workers with equal scores are broken by their names."""

from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

# The environment and the test indexes of each worker.
WORKERS = [(2, [1, 2, 4]), (1, [3, 5]), (2, [3, 5]), (0, [0, 1, 5]), (2, [0, 4, 5])]


@xfail_with_trigger("all-fail workers that share observations are ordered by their names")
def test_renaming_all_fail_workers_changes_no_bound(has_trigger):
    upper_bounds = set()
    for prefix in range(20):
        records = [
            {
                "worker_id": f"{prefix}-{worker}",
                "scores": {f"t{index}": 0 for index in test_indexes},
                "evidence": {"observation": [f"e{environment if has_trigger else worker}"]},
            }
            for worker, (environment, test_indexes) in enumerate(WORKERS)
        ]
        upper_bounds.add(round(pool(records).interval.upper, 6))
    assert_correct(len(upper_bounds) == 1, upper_bounds)
