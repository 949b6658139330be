"""A run's value in an earlier segment stays while the cluster's value lacks a part of it."""

import pytest
from msgspec.structs import replace

from forkline.archives.tier.segment_pruner import is_replaced
from forkline.metadata.model import RequestLog
from tests.service.test_bucket_restore import OPEN, SEALED, STREAM, UPLOADED_LATE

PINNED = replace(SEALED, pin_version=1)
LABELLED = replace(SEALED, edited_labels={"model": "m"}, label_version=1)


def log_edits(run, *keys):
    logs = {"labels": RequestLog(len(keys), keys)}
    return replace(run, label_version=len(keys), request_logs=logs)


@pytest.mark.parametrize(
    ("saved", "current"),
    [
        (SEALED, None),
        (replace(OPEN, is_deleted=True), None),
        (SEALED, OPEN),
        (SEALED, replace(SEALED, result=b'{"estimate":1}')),
        (replace(SEALED, streams=(STREAM, UPLOADED_LATE)), SEALED),
        (PINNED, SEALED),
        (LABELLED, replace(LABELLED, edited_labels={"model": "n"})),
        (log_edits(LABELLED, b"lost"), log_edits(SEALED, b"a", b"b")),
    ],
)
def test_value_of_a_lost_history_stays_until_its_run_is_deleted(saved, current):
    assert not is_replaced(saved, current)
    assert is_replaced(saved, saved)
    assert is_replaced(saved, replace(OPEN, is_deleted=True))


@pytest.mark.parametrize(
    ("saved", "current"),
    [
        (OPEN, SEALED),
        (PINNED, replace(SEALED, pin_version=2)),
        (LABELLED, replace(SEALED, label_version=2)),
        (log_edits(LABELLED, b"a"), log_edits(SEALED, b"a", b"b")),
    ],
)
def test_later_value_replaces_an_earlier_one(saved, current):
    assert is_replaced(saved, current)
