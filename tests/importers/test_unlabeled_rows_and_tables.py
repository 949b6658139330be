"""Totals that no label names are found by their scores, and ordinary tables are read."""

import pandas as pd
import pytest

from forkline.errors import InvalidRecordError
from forkline.importers import FileSet, ImportOptions
from forkline.records import Record

TEST_IDS = [f"{index}-case" for index in range(40)]
GRADED_SCORES = [index * 37 % 101 / 101 for index in range(40)]


def write_table(path, scores, test_ids=TEST_IDS):
    pd.DataFrame({"test_id": test_ids, "score": scores}).to_csv(path, index=False)
    return path


def count_scores(path, **options):
    with FileSet([path], ImportOptions(**options)) as files:
        return sum(len(log.selected_scores) for log in files.logs)


@pytest.mark.parametrize(
    ("label", "score"),
    [
        ("Yhteensä", round(sum(GRADED_SCORES[:20]), 2)),
        ("Yhteensä", sum(GRADED_SCORES)),
        ("Osa 1", sum(GRADED_SCORES[:20])),
        ("Keskiarvo", round(sum(GRADED_SCORES[:20]) / 20, 4)),
    ],
)
def test_summary_amid_graded_scores_is_refused(tmp_path, label, score):
    scores, test_ids = list(GRADED_SCORES), list(TEST_IDS)
    scores.insert(20, score)
    test_ids.insert(20, label)
    with pytest.raises(InvalidRecordError, match=r"line 22: .* looks like a summary"):
        count_scores(write_table(tmp_path / "a.csv", scores, test_ids))


def test_last_row_with_a_common_score_that_is_the_mean_is_a_test(tmp_path):
    path = write_table(tmp_path / "a.csv", [0.25, 0.75] * 20 + [0.5], [*TEST_IDS, "quicksort"])
    assert count_scores(path) == 41


@pytest.mark.parametrize("scores", [pd.Series([1, 0]), pd.DataFrame({"score": [1, 0]})])
def test_error_for_row_numbers_names_a_remedy_that_works(scores):
    with pytest.raises(InvalidRecordError, match=r"rename\(index=str\)"):
        Record.from_scores(scores, worker_id="w", evidence={"prompt": ["p"]})
    assert Record.from_scores(scores.rename(index=str), worker_id="w").scores == {"0": 1, "1": 0}
