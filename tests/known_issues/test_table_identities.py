"""Score tables whose tests are mistaken for others, and tables that cannot be read."""

from tests.importers.table_files import write_table
from tests.known_issues.commands import PASSED, REFUSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("the times of retries are ranked within one command")
def test_retries_that_are_ordered_by_time_keep_their_order_across_submissions(
    try_on_cluster, client, run_id, has_trigger
):
    paths = [
        write_table(
            f"{hour}.csv",
            "test_id started score",
            [(f"t{n}", f"2026-01-01T{hour}:00:00", score) for n in range(20)],
        )
        for hour, score in [(10, 0), (11, 1)]
    ]
    submission = ["runs", "submit", run_id, "--create", "--retry-column=started"]
    for group in [paths[:1], paths[1:]] if has_trigger else [paths]:
        exit_code = try_on_cluster(*submission, *group).exit_code
        assert exit_code == PASSED or (has_trigger and exit_code == REFUSED)
    estimate = client.seal(run_id).estimate
    assert_correct(estimate == 0, estimate)
