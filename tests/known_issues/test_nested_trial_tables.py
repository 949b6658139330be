"""Tables of distinct trials or forks that a gate reads as reruns of one job."""

import pandas as pd
import pytest

from forkline.cli import main
from tests.cli.conftest import run_command, run_on_cluster
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

__all__ = ["run_command", "run_on_cluster"]


@xfail_with_trigger("the search for subsets of tests ignores trials and lineages")
@pytest.mark.parametrize("column", ["trial", "lineage"])
def test_job_with_fewer_tests_is_an_expected_worker(run_on_cluster, run_id, has_trigger, column):
    run_on_cluster("runs", "create", run_id, "--expected-workers=2")
    for job, row_count in enumerate((20, 19 if has_trigger else 20)):
        test_ids = [f"{index}-case" for index in range(row_count)]
        value = job if column == "trial" else f"snapshot/fork-{job}"
        pd.DataFrame({"test_id": test_ids, "score": 1, column: value}).to_csv("a.csv", index=False)
        run_on_cluster("runs", "submit", run_id, "a.csv")
    run_on_cluster("runs", "seal", run_id)
    with pytest.raises(SystemExit) as raised:
        main(["check", run_id, "--at-least=0"])
    assert_correct(not raised.value.code, raised.value.code)
