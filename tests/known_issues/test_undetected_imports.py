"""Inputs whose meaning the importers and gates cannot tell."""

import contextlib

import pandas as pd

from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

TEST_IDS = [f"{index}-case" for index in range(20)]


def write_table(path, scores, test_ids=TEST_IDS, **columns):
    pd.DataFrame({"test_id": test_ids, "score": scores, **columns}).to_csv(path, index=False)
    return path


def is_refused(*paths):
    with contextlib.suppress(ConflictError, InvalidRecordError), FileSet(paths):
        return False
    return True


@xfail_with_trigger("tables without a model column look like the reports of two sandboxes")
def test_tables_of_two_models_are_refused(tmp_path, has_trigger):
    for score, model in enumerate("ab"):
        write_table(tmp_path / f"{model}.csv", score, **{} if has_trigger else {"model": model})
    assert_correct(is_refused(tmp_path), "the tables are pooled as replicates")


@xfail_with_trigger("among graded scores, only the rows at an edge are compared with the others")
def test_total_with_an_unknown_label_is_refused(tmp_path, has_trigger):
    test_ids, scores, index = list(TEST_IDS), [0.25, 0.75] * 10, 10 if has_trigger else 20
    test_ids.insert(index, "Teilsumme")
    scores.insert(index, sum(scores[:index]))
    assert_correct(is_refused(write_table(tmp_path / "a.csv", scores, test_ids)), "it is a test")


@xfail_with_trigger("a last row with an unusual ID and the others' mean looks like a summary")
def test_last_row_with_the_mean_score_is_a_test(tmp_path, has_trigger):
    scores = [0.25, 0.75] * 10 + [0.5 if has_trigger else 0.9]
    path = write_table(tmp_path / "a.csv", scores, [*TEST_IDS, "quicksort"])
    assert_correct(not is_refused(path), "it is refused as a summary")
