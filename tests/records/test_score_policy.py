"""`score_range` and `require_scores` at submission."""

import pytest

from forkline.errors import InvalidRecordError
from forkline.records.encoding import encode_record
from forkline.records.score_policy import ScorePolicy
from tests.records.factories import make_fields

UNSCORED = encode_record(make_fields(estimate=0.71))
PLAIN = encode_record({"worker_id": "p", "scores": {"a": 1, "b": [1, 0]}})
METRICS = encode_record(
    {"worker_id": "m", "scores": {"a": {"cost": [0.5, 7], "ok": 1}, "b": {"ok": 1}}}
)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"score_range": (0, 7)},
        {"score_range": {"cost": (0.5, 7), "ok": (1, 2), "costs": (8, 9), "cos": (8, 9)}},
    ],
)
def test_records_within_the_policy_are_accepted(options):
    assert ScorePolicy(**options).check_records([UNSCORED, PLAIN + METRICS]) is None


@pytest.mark.parametrize(
    ("options", "index", "field", "value"),
    [
        ({"require_scores": True}, 2, "scores", "require_scores"),
        ({"score_range": (0, 1)}, 1, "scores['a'].cost", "got 7.0"),
        ({"score_range": (0.5, 7)}, 0, "scores['b']", "got 0"),
        ({"score_range": {"ok": (-1, 0.9), "cost": (0, 7)}}, 1, "scores['a'].ok", "got 1"),
        ({"score_range": {"ok": (1, 2), "x": (0, 1)}, "metric": "ok"}, 2, "estimate", "got 0.71"),
    ],
)
def test_violation_names_the_record_the_test_and_the_value(options, index, field, value):
    with pytest.raises(InvalidRecordError, match=value) as caught:
        ScorePolicy(**options).check_records([PLAIN, METRICS, UNSCORED], first_index=10)
    assert caught.value.details == {"field": field, "index": 10 + index}
    assert field in str(caught.value)
