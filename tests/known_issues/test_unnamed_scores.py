"""Scores whose metric or tests have no name."""

import pandas as pd
import pytest

from forkline.errors import InvalidRecordError
from forkline.importers.score_definition import ImportedRecords
from forkline.records import Record
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("release 0.3.0 did not record the selected key of a scorer's objects")
def test_old_import_names_the_metric_that_it_stored_as_score(has_trigger):
    imports, scorer = ImportedRecords("run"), "grade" if has_trigger else "solved"
    metadata = {"scorer": scorer, "reducer": "mean", "left_out_count": 0}
    imports.add_record("w", {"t": {"solved": 1, "safety": 0, "score": 1}}, metadata)
    (part,) = imports.list_scores("score")
    assert_correct(part.source_metric == "solved", part.source_metric)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error names no remedy")
def test_error_for_a_series_with_row_numbers_names_its_index():
    with pytest.raises(InvalidRecordError) as raised:
        Record.from_scores(pd.Series([1, 0]), worker_id="w", evidence={"prompt": ["p"]})
    assert "index" in str(raised.value)
