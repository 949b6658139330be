"""Stream kinds in stored runs, and the merge of two values of a run on several groups."""

import msgspec
import pytest
from msgspec.structs import replace

from forkline.metadata.model import Run, Stream, decode_value, encode_value
from forkline.replication.witness.forced_recovery import merge_returning_copy
from forkline.schema import RunConfig

STREAMS = [
    Stream(stream_id=f"run#{i}", replicas=(f"n{i}",), epochs={f"n{i}": 1}, opened_at=i)
    for i in range(3)
]
RUN = Run(run_id="run", config=RunConfig(), created_at=0, streams=(STREAMS[0],))
SPREAD_RUN = replace(RUN, streams=tuple(replace(s, placement_version=2) for s in STREAMS[:2]))


def seal_run(run):
    streams = tuple(replace(s, state="closed", record_set_digest="d") for s in run.streams)
    return replace(run, streams=streams, result=b"{}", sealed_at=1.0)


@pytest.mark.parametrize(
    ("roster_digest", "second_kind"), [(None, "late_records"), ("0" * 64, "roster")]
)
def test_index_gives_the_kind_in_a_value_without_kinds(roster_digest, second_kind):
    document = msgspec.to_builtins(RUN) | {"streams": msgspec.to_builtins(STREAMS)}
    document["config"]["roster_digest"] = roster_digest
    document["config"]["expected_workers"] = 1
    assert not any("kind" in stream for stream in document["streams"])
    run = decode_value(b"\x01" + msgspec.msgpack.encode(document), Run)
    assert [stream.kind for stream in run.streams] == ["records", second_kind, "late_records"]
    assert decode_value(encode_value(run), Run) == run


def test_second_record_stream_keeps_its_kind():
    assert len(decode_value(encode_value(SPREAD_RUN), Run).record_streams) == 2


def test_returning_stream_joins_an_open_run_and_contradicts_a_seal():
    for own, stored in (SPREAD_RUN, RUN), (RUN, SPREAD_RUN):
        merged = merge_returning_copy(own, stored, was_replaced=False)
        assert [stream.placement_version for stream in merged.record_streams] == [3, 3]
    assert merge_returning_copy(SPREAD_RUN, seal_run(RUN), was_replaced=False) is None
    assert merge_returning_copy(seal_run(RUN), SPREAD_RUN, was_replaced=False) is None
    assert merge_returning_copy(seal_run(SPREAD_RUN), RUN, was_replaced=False).state == "sealed"


@pytest.mark.parametrize(("lost_names", "is_merged"), [("", False), ("a", False), ("ab", True)])
def test_returning_seal_contradicts_a_stream_that_went_on_without_it(lost_names, is_merged):
    run = RUN.replace_stream("run#0", replicas=tuple("abc"))
    stored = run.replace_stream("run#0", accepted_losses=dict.fromkeys(lost_names, 0))
    assert merge_returning_copy(seal_run(run), stored, was_replaced=False).state == "sealed"
    assert bool(merge_returning_copy(seal_run(run), stored, was_replaced=True)) == is_merged
