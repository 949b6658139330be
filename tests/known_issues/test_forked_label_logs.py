"""A backup accepts a changed label only if the label log has the last edit of its manifest."""

from msgspec.structs import replace

from forkline.metadata.model import RequestLog, Run, Stream
from forkline.replication.witness.forced_recovery import merge_returning_copy
from forkline.schema import RunConfig
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a refused edit after a forced recovery forks the label log")
def test_label_log_has_the_edit_of_a_returning_disk(has_trigger):
    stream = Stream(stream_id="run#0", replicas=("n0",), epochs={"n0": 1}, opened_at=0)
    run = Run(run_id="run", config=RunConfig(), created_at=0, streams=(stream,))

    def build_copy(keys, label_version):
        logs = {"labels": RequestLog(len(keys), keys)}
        return replace(run, request_logs=logs, label_version=label_version)

    stored = build_copy((b"first", b"refused") if has_trigger else (b"first",), 1)
    merged = merge_returning_copy(build_copy((b"first", b"second"), 2), stored, was_replaced=False)

    keys = merged.request_logs["labels"].keys
    assert_correct(b"second" in keys, keys)
