"""Scores whose metric or tests have no name."""

import pandas as pd
import pytest

from forkline.errors import InvalidRecordError
from forkline.records import Record


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error names no remedy")
def test_error_for_a_series_with_row_numbers_names_its_index():
    with pytest.raises(InvalidRecordError) as raised:
        Record.from_scores(pd.Series([1, 0]), worker_id="w", evidence={"prompt": ["p"]})
    assert "index" in str(raised.value)
