"""A restore from the bucket names each run of which the cluster has an older value."""

import pytest
from msgspec.structs import replace

from forkline.metadata.model import Run, StoredObject, Stream
from forkline.schema import RunConfig
from forkline.service.bucket_restore import _describe_difference

STREAM = Stream(stream_id="a#0", replicas=("n",), epochs={"n": 1}, opened_at=1.0)
OPEN = Run(run_id="a", config=RunConfig(), created_at=1.0, streams=(STREAM,))
SEALED = replace(OPEN, result=b"{}")
LATE = replace(STREAM, stream_id="a#1", kind="late_records")
UPLOADED_LATE = replace(LATE, record_set_digest="d", stored_object=StoredObject("k", 1, b""))


@pytest.mark.parametrize(
    ("existing", "saved"),
    [
        (OPEN, SEALED),
        (SEALED, replace(SEALED, result=b'{"estimate":1}')),
        (SEALED, replace(SEALED, pin_version=1)),
        (SEALED, replace(SEALED, edited_labels={"model": "m"})),
        (SEALED, replace(OPEN, is_deleted=True)),
        (SEALED, replace(SEALED, created_at=2.0)),
        (SEALED, replace(SEALED, streams=(STREAM, LATE))),
        (SEALED, replace(SEALED, streams=(STREAM, UPLOADED_LATE))),
        (SEALED, SEALED.replace_stream("a#0", accepted_losses={"n": 0})),
    ],
)
def test_older_value_is_a_conflict_and_an_equal_one_is_none(existing, saved):
    assert _describe_difference(existing, saved)
    assert _describe_difference(saved, saved) is None
