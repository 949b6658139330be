"""Encoding, validation and batching of records, and validation of arguments."""

import json
import math
import threading

import numpy as np
import pytest

import forkline
from forkline import Client, Record
from forkline.client.batches import MAX_BATCH_BYTES, encode_batches, encode_json
from forkline.client.client_options import parse_urls
from tests.client.scripted_node import acknowledge
from tests.cluster.helpers import generate_records

FIELDS = generate_records(1)[0]


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"estimate": 1, "precision": np.float32(2.5), "sample_count": np.int64(3)},
        {"estimate": np.float64(0.1), "sample_count": 200.0},
        {"evidence": {"b", "a"}, "lineage": ("root",)},
        {"evidence": {"prompt": ("p",)}, "metadata": {"nested": {"list": [1, None]}, "flag": True}},
        {"worker_id": "line\nbreak \u2028", "metadata": {"attempt": 2, "ratio": 2.0}},
        {"scores": {"a": True, "b": [1, 0.5], "c": {"cost": (2, 3)}}, "tags": {"a": {"k": "v"}}},
        {"scores": {"a": np.float32(0.5), "b": np.array([1, 0])}, "estimate": None},
    ],
)
def test_encoding_preserves_the_record(changes):
    fields = FIELDS | changes
    line = encode_json(fields)
    assert b"\n" not in line
    assert Record.from_dict(json.loads(line)) == Record.from_dict(fields)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"estimate": math.nan}, "estimate.*nan"),
        ({"precision": math.inf}, "precision.*inf"),
        ({"estimate": np.float32("nan")}, "estimate.*nan"),
        ({"estimate": True}, "estimate"),
        ({"evidence": [b"\x00" * 32]}, "evidence"),
        ({"evidence": "one-id"}, "evidence"),
        ({"lineage": {"a", "b"}}, "lineage"),
        ({"worker_id": "\ud800"}, "worker_id"),
        ({"scores": {"a": [1, math.nan]}}, r"scores\['a'\]\[1\].*nan"),
        ({"scores": {7: 1}}, "a key of scores"),
        ({"estimat": 1.0}, "estimat"),
    ],
)
def test_value_that_json_would_distort_is_rejected_by_name(changes, message):
    with pytest.raises(forkline.InvalidRecordError, match=message) as raised:
        list(encode_batches([FIELDS, FIELDS, FIELDS | changes]))
    assert raised.value.details["index"] == 2
    assert str(raised.value).startswith("record 2: ")


def test_one_record_is_not_mistaken_for_a_sequence():
    with pytest.raises(forkline.InvalidRecordError, match="iterable of records, got one dict"):
        encode_batches(FIELDS)


def test_batches_are_bounded_and_a_reused_dict_is_encoded_each_time():
    def generate_in_place():
        fields = dict(FIELDS)
        for index in range(1000):
            fields["worker_id"] = f"w{index}"
            yield fields

    batches = list(encode_batches(generate_in_place()))
    assert len(batches) > 1
    assert all(len(batch.body) <= MAX_BATCH_BYTES + batch.record_count for batch in batches)
    workers = [
        json.loads(line)["worker_id"] for batch in batches for line in batch.body.splitlines()
    ]
    assert workers == [f"w{index}" for index in range(1000)]


def test_batches_are_concurrent_and_record_ids_keep_their_order(start_node, monkeypatch):
    monkeypatch.setattr("forkline.client.batches.MAX_BATCH_BYTES", 1)
    monkeypatch.setattr("forkline.client.batch_window.TARGET_LATENCY_SECONDS", 3600)
    records = generate_records(12)
    barrier = threading.Barrier(4, timeout=60)

    def acknowledge_together(request):
        # The window has opened fully by the last four records.
        if json.loads(request.body) in records[-4:]:
            barrier.wait()
        return acknowledge(request)

    progress = []
    with Client(start_node(acknowledge_together).url, use_run_nodes=False) as client:
        record_ids = client.submit_many("r1", records, concurrency=4, on_progress=progress.append)
    assert record_ids == [Record.from_dict(fields).record_id for fields in records]
    assert progress == sorted(progress)
    assert progress[-1] == 12


def test_record_ids_keep_their_order_with_copies_and_mixed_forms(start_node):
    mappings = generate_records(30)
    records = [Record.from_dict(fields) for fields in mappings]
    expected = [*records, *records[:5], *records[::-1]]
    with Client(start_node(acknowledge).url, use_run_nodes=False) as client:
        record_ids = client.submit_many("r1", [*expected[:40], mappings[-6], *expected[41:]])
    assert record_ids == [record.record_id for record in expected]


def test_slow_batches_are_sent_one_at_a_time(start_node, monkeypatch):
    monkeypatch.setattr("forkline.client.batches.MAX_BATCH_BYTES", 1)
    monkeypatch.setattr("forkline.client.batch_window.TARGET_LATENCY_SECONDS", 0)
    node = start_node(acknowledge)
    with Client(node.url, use_run_nodes=False, failover_seconds=60) as client:
        client.submit_many("r1", generate_records(30))
    assert len({request.client_port for request in node.requests}) == 1


def test_generator_runs_in_the_calling_thread_and_may_use_the_client(start_node):
    caller = threading.current_thread()
    with Client(start_node(acknowledge).url) as client:

        def generate():
            assert threading.current_thread() is caller
            client.submit("other", FIELDS)
            yield FIELDS

        assert len(client.submit_many("r1", generate())) == 1
        assert client.submit_many("r1", []) == []


def test_urls_are_normalized(monkeypatch):
    expected = ["http://a:1", "https://b", "http://[::1]:3"]
    assert parse_urls("a:1/, https://b/ ,[::1]:3,http://a:1") == parse_urls(expected) == expected
    monkeypatch.setenv("FORKLINE_URL", ",".join(expected))
    assert parse_urls(None) == expected


@pytest.mark.parametrize(
    "urls", ["", [], "ftp://a", "http://", "a:port", "a:70000", "a..b", "http://a?x=1", "a/\u00e9"]
)
def test_invalid_url_is_rejected(urls):
    with pytest.raises(forkline.InvalidRequestError, match="url"):
        Client(urls)


@pytest.mark.parametrize(
    "options", [{"timeout_seconds": 0}, {"failover_seconds": math.nan}, {"token": "a\r\nX: b"}]
)
def test_invalid_option_is_rejected(options):
    with pytest.raises(forkline.InvalidRequestError, match=next(iter(options))):
        Client("localhost:1", **options)


@pytest.mark.parametrize("run_id", ["", "..", "a/b", "a?b", "a b", "a\n", "x" * 201, 7])
def test_invalid_run_id_is_never_sent(start_node, run_id):
    node = start_node(acknowledge)
    with Client(node.url) as client, pytest.raises(forkline.InvalidRequestError, match="run_id"):
        client.delete_run(run_id)
    assert node.requests == []


@pytest.mark.parametrize(
    "config",
    [{"confidence": math.nan}, {"confidence": 95}, {"fixed_kinds": "prompt"}],
)
def test_invalid_run_configuration_names_the_field_and_value(start_node, config):
    ((name, value),) = config.items()
    client = Client(start_node(acknowledge).url)
    with (
        client,
        pytest.raises(forkline.InvalidRequestError, match=f"invalid {name}={value!r}"),
    ):
        client.create_run("r1", **config)
