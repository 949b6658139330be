"""`forkline tests` looks at another metric, or at tests outside its slice."""

from tests.importers.table_files import write_table
from tests.known_issues.commands import PASSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores


@xfail_with_trigger("the nulls of a metric named `score` are taken for bare nulls")
def test_nulls_of_another_metric_are_no_errors(try_command, write_records, has_trigger):
    name = "score" if has_trigger else "judge"
    scores = [{"resolved": 1, name: [0.5, 0.7] if index else [None, None]} for index in range(10)]
    path = write_records([build_record(0, name_scores(scores))])
    tests = try_command("tests", path, "--metric=resolved", "--json").parse_json()["tests"]
    assert_correct(not tests, tests)


@xfail_with_trigger("scores are validated before `where` applies")
def test_graded_score_outside_the_slice_is_ignored(try_command, has_trigger):
    rows = [("a", "quiz", 0), ("b", "quiz", 1), ("c", "essay", 0.5 if has_trigger else 1)]
    path = write_table("suite.csv", "task_id task score", rows)
    outcome = try_command("tests", path, "--where=task=quiz")
    assert_correct(outcome.exit_code == PASSED, outcome.stderr)
