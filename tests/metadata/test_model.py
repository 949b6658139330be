"""Stored runs: their encoding, their stream kinds, and the merge of two values."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from forkline.errors import ConfigurationError, CorruptDataError
from forkline.metadata.history import includes_run
from forkline.metadata.model import (
    ABRIDGED_RESULT_FIELDS,
    Node,
    RequestLog,
    Run,
    ShutdownMarker,
    StoredObject,
    Stream,
    decode_value,
    encode_value,
)
from forkline.replication.reducers import Progress
from forkline.replication.witness.forced_recovery import merge_returning_copy
from forkline.results import Result
from forkline.schema import RunConfig
from forkline.service.progress import _SealedSummary

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
NODE = Node(
    name="node-0",
    url="http://127.0.0.1:7400",
    zone="a",
    addresses={"replica": ("127.0.0.1", 7401)},
    epoch=3,
    membership="draining",
    shutdown_marker=ShutdownMarker(b"log", 2, ["r1#0"]),
)
STREAM = Stream(
    stream_id="r1#0",
    replicas=("node-0",),
    epochs={"node-0": 3},
    opened_at=1.5,
    state="closed",
    manifest={b"origin": [0, 7]},
    record_set_digest="ab",
)
RUN = Run(
    run_id="r1",
    config=RunConfig(expected_workers=7, fixed_kinds=("base_model",), labels={"model": "m"}),
    created_at=1.5,
    streams=(STREAM,),
    sealed_at=2.5,
    record_count=7,
    result=b'{"estimate":0.5}',
)
UPLOADED_RUN = RUN.replace_stream(
    "r1#0", state="archived", manifest=None, stored_object=StoredObject("key", 9, bytes(8))
)


@pytest.mark.parametrize(("name", "expected"), [("node", NODE), ("run", RUN)])
def test_version_1_values_decode(name, expected):
    data = (FIXTURE_DIRECTORY / f"{name}_version_1.bin").read_bytes()
    assert decode_value(data, type(expected)) == expected


def test_a_later_version_is_refused():
    with pytest.raises(ConfigurationError, match="format version 6"):
        decode_value(b"\x06" + xxh3_64_digest(b"\x80", seed=6) + b"\x80", Run)


def test_only_a_run_with_an_object_needs_version_4():
    assert [encode_value(value)[0] for value in (NODE, RUN, UPLOADED_RUN)] == [2, 2, 4]
    assert decode_value((FIXTURE_DIRECTORY / "run_version_3.bin").read_bytes(), Run) == UPLOADED_RUN
    assert decode_value((FIXTURE_DIRECTORY / "run_version_4.bin").read_bytes(), Run) == UPLOADED_RUN


def test_abridged_result_has_a_fixed_size_and_includes_the_whole_one():
    def build_run(padding):
        return replace(RUN, result=b'{"estimate":0.5,"slices":"%b"}' % padding, version=1)

    whole = build_run(b"x" * 100_000)
    abridged = replace(whole.abridge_result(), version=2)
    assert abridged.result == b'{"estimate":0.5}'
    assert includes_run(abridged, whole)
    assert not includes_run(abridged, build_run(b"y"))


def test_abridged_result_has_every_field_of_a_description():
    names = {*Progress.__struct_fields__, *_SealedSummary.__struct_fields__}
    assert names & {*Result.__struct_fields__} <= {*ABRIDGED_RESULT_FIELDS}
    assert names - {*Result.__struct_fields__} == {"is_missing_count_unknown"}  # of an open run


@pytest.mark.parametrize("run", [RUN, UPLOADED_RUN])
def test_every_flipped_bit_and_every_truncation_is_detected(run):
    data = encode_value(run)
    assert decode_value(data, Run) == run
    number = int.from_bytes(data)
    flipped = [(number ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
    for damaged in (*flipped, *(data[:size] for size in range(len(data)))):
        with pytest.raises(CorruptDataError):
            decode_value(damaged, Run)


STREAMS = [
    Stream(stream_id=f"run#{i}", replicas=(f"n{i}",), epochs={f"n{i}": 1}, opened_at=i)
    for i in range(3)
]
ONE_STREAM_RUN = Run(run_id="run", config=RunConfig(), created_at=0, streams=(STREAMS[0],))
SPREAD_RUN = replace(
    ONE_STREAM_RUN, streams=tuple(replace(s, placement_version=2) for s in STREAMS[:2])
)


def seal_run(run):
    streams = tuple(replace(s, state="closed", record_set_digest="d") for s in run.streams)
    return replace(run, streams=streams, result=b"{}", sealed_at=1.0)


@pytest.mark.parametrize(
    ("roster_digest", "second_kind"), [(None, "late_records"), ("0" * 64, "roster")]
)
def test_index_gives_the_kind_in_a_value_without_kinds(roster_digest, second_kind):
    document = msgspec.to_builtins(ONE_STREAM_RUN) | {"streams": msgspec.to_builtins(STREAMS)}
    document["config"]["roster_digest"] = roster_digest
    document["config"]["expected_workers"] = 1
    assert not any("kind" in stream for stream in document["streams"])
    run = decode_value(b"\x01" + msgspec.msgpack.encode(document), Run)
    assert [stream.kind for stream in run.streams] == ["records", second_kind, "late_records"]
    assert decode_value(encode_value(run), Run) == run


def test_second_record_stream_keeps_its_kind():
    assert len(decode_value(encode_value(SPREAD_RUN), Run).record_streams) == 2


def test_returning_stream_joins_an_open_run_and_contradicts_a_seal():
    for own, stored in (SPREAD_RUN, ONE_STREAM_RUN), (ONE_STREAM_RUN, SPREAD_RUN):
        merged = merge_returning_copy(own, stored, was_replaced=False)
        assert [stream.placement_version for stream in merged.record_streams] == [3, 3]
    assert merge_returning_copy(SPREAD_RUN, seal_run(ONE_STREAM_RUN), was_replaced=False) is None
    assert merge_returning_copy(seal_run(ONE_STREAM_RUN), SPREAD_RUN, was_replaced=False) is None
    assert (
        merge_returning_copy(seal_run(SPREAD_RUN), ONE_STREAM_RUN, was_replaced=False).state
        == "sealed"
    )


@pytest.mark.parametrize(("lost_names", "is_merged"), [("", False), ("a", False), ("ab", True)])
def test_returning_seal_contradicts_a_stream_that_went_on_without_it(lost_names, is_merged):
    run = ONE_STREAM_RUN.replace_stream("run#0", replicas=tuple("abc"))
    stored = run.replace_stream("run#0", accepted_losses=dict.fromkeys(lost_names, 0))
    assert merge_returning_copy(seal_run(run), stored, was_replaced=False).state == "sealed"
    assert bool(merge_returning_copy(seal_run(run), stored, was_replaced=True)) == is_merged


@pytest.mark.parametrize(
    ("stored_keys", "stored_version", "expected_keys"),
    [
        pytest.param((b"a",), 1, (b"a", b"b"), id="continued"),
        pytest.param((b"a",), 2, (b"a", b"b"), id="continued by an edit without effect"),
        pytest.param((b"a", b"b", b"c"), 2, (b"a", b"b", b"c"), id="behind by such an edit"),
        pytest.param((b"a", b"refusal"), 1, (b"a", b"refusal"), id="forked"),
        pytest.param((b"a", b"c"), 2**32 + 1, (b"a", b"c"), id="edited after the recovery"),
    ],
)
def test_returning_label_log_replaces_only_one_that_it_continues(
    stored_keys, stored_version, expected_keys
):
    def build_run(keys, version):
        logs = {"labels": RequestLog(len(keys), keys)}
        return replace(ONE_STREAM_RUN, request_logs=logs, label_version=version)

    stored = build_run(stored_keys, stored_version)
    merged = merge_returning_copy(build_run((b"a", b"b"), 2), stored, was_replaced=False)
    assert merged.request_logs["labels"].keys == expected_keys
    assert includes_run(replace(merged, version=stored.version + 1), stored)


def test_deletion_does_not_enlarge_an_archived_run():
    run = replace(RUN.replace_stream("r1#0", state="archived", manifest=None), result_digest=b"d")
    tombstone = replace(run, config=RunConfig(), result=None, result_digest=None, is_deleted=True)
    assert len(encode_value(tombstone)) < len(encode_value(run))
    assert decode_value(encode_value(tombstone), Run) == tombstone
