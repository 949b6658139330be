"""The description in an imported record lacks what a later check would need."""

from pathlib import Path

from inspect_ai.scorer import Score, accuracy, includes, match, scorer

import forkline
from forkline.errors import ConflictError, RunIncompleteError
from tests.importers.inspect_logs import make_samples, write_eval_set
from tests.importers.table_files import change_directory, list_records
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger

__all__ = ["change_directory"]


@xfail_with_trigger("release 0.5.0 did not store which scorer --metric score had selected")
def test_earlier_import_with_metric_score_is_checked_for_its_scorer(write_log, has_trigger):
    sides = []
    for location in "any", "end":
        scorers = [match(location=location), includes()]
        log = write_log(make_samples([0], [1]), scorer=scorers, headline_metric="match")
        sides.append([record.to_dict() for record in list_records(log.location, metric="score")])
    for record in sides[1] if has_trigger else ():
        definition = record["metadata"]["imported_from"]["definition"]
        definition["settings_version"] = 2
        del definition["waived_metric"]
    try:
        outcome = forkline.evaluate_gate(*sides, at_least=0, metric="score").decision
    except ConflictError as error:
        outcome = str(error)
    assert_correct("scorer's options" in outcome, outcome)


@xfail_with_trigger("a task that has not started is identified by its index in the eval set")
def test_eval_set_that_resumes_in_another_order_is_complete(write_log, has_trigger):
    names = ["easy", "medium", "hard"]
    for path in write_eval_set("logs", names)[2], Path("logs/logs.json"):
        path.unlink()
    records = list_records("logs", expects_later_logs=True)
    write_eval_set("logs", names[::-1] if has_trigger else names)
    records += list_records("logs")
    with expect_no_error(RunIncompleteError):
        forkline.evaluate_gate(records, at_least=0.5)


@scorer(metrics={"a": [accuracy()], "b": [accuracy()]})
def keyed(is_lenient):
    async def score(state, target):
        return Score(value={"a": int(is_lenient), "b": 0})

    return score


@xfail_with_trigger("release 0.5.0 did not store which key --metric score had selected")
def test_earlier_import_of_a_keyed_scorer_is_checked_for_its_options(write_log, has_trigger):
    sides = []
    for is_lenient in True, False:
        log = write_log(make_samples([0], [1]), scorer=keyed(is_lenient))
        records = list_records(log.location, metric="score", score_key="a")
        sides.append([record.to_dict() for record in records])
    for record in sides[1] if has_trigger else ():
        definition = record["metadata"]["imported_from"]["definition"]
        definition["settings_version"] = 2
        del definition["waived_metric"]
    try:
        outcome = forkline.evaluate_gate(*sides, at_least=0, metric="score").decision
    except ConflictError as error:
        outcome = str(error)
    assert_correct("scorer's options" in outcome, outcome)
