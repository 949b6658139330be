"""The records of one worker in one call become visible together, so no seal splits them."""

import asyncio
import contextlib
import gzip
import random
from collections import Counter, UserList

import numpy as np
import pytest

from forkline import (
    AsyncClient,
    Client,
    InvalidRecordError,
    Partial,
    Record,
    RunSealedError,
    read_records,
)
from forkline.cli.sources.spool import spool_records
from forkline.client import batches, record_spool
from forkline.client.batch_window import BatchWindow, RunRequests
from forkline.errors import (
    OverloadedError,
    PartsMissingError,
    RunIncompleteError,
    StorageFullError,
    UnauthenticatedError,
    UnavailableError,
    UnreachableError,
)
from forkline.records.formats.partial_format import split_partial
from forkline.records.ingest import parse_body
from forkline.schema import StagedPart
from tests.cluster.helpers import count_archives, send_request, wait_until


def build_inputs(worker_ids, record_object_count=0):
    """Return a record of each worker ID. The first `record_object_count` are not mappings."""
    mappings = [
        {"worker_id": worker_id, "scores": {f"test-{index:02}": 1}}
        for index, worker_id in enumerate(worker_ids)
    ]
    return [*map(Record.from_dict, mappings[:record_object_count]), *mappings[record_object_count:]]


def list_record_ids(worker_ids):
    return [record.record_id for record in build_inputs(worker_ids, len(worker_ids))]


class FakeRun:
    """Answers requests out of order, and logs the visible records of each worker after each."""

    def __init__(self, lost_commit_count=0, rng=None):
        self._rng = rng
        self.states = [Counter()]
        self.request_kinds = Counter()
        self.record_ids = set()
        self._parts = []
        self._lost_commit_count = lost_commit_count

    def submit_many(self, records, **options):
        client = AsyncClient("http://127.0.0.1:1")
        requests = RunRequests(self._submit_batch, self._stage_part, self._commit_parts)
        client.start_submission = lambda run_id, count: BatchWindow(run_id, requests, count)
        return asyncio.run(client.submit_many("r1", records, **options))

    async def _receive_request(self, kind, body=b"[]"):
        self.request_kinds[kind] += 1
        delay = self._rng.choice([0, 3, 60]) if self._rng else self.request_kinds.total() * 7 % 20
        for _ in range(delay):
            await asyncio.sleep(0)
        return list(map(Record.from_stored, parse_body(body)))

    async def _submit_batch(self, batch):
        self._add_records(records := await self._receive_request("submit", batch.body))
        return [record.record_id for record in records]

    async def _stage_part(self, batch):
        self._parts.append(records := await self._receive_request("stage", batch.body))
        return StagedPart(str(len(self._parts) - 1), [record.record_id for record in records])

    async def _commit_parts(self, part_ids, size):
        await self._receive_request("commit")
        if self._lost_commit_count:
            self._lost_commit_count -= 1
            raise PartsMissingError("scripted")
        self._add_records(record for part_id in part_ids for record in self._parts[int(part_id)])

    def _add_records(self, records):
        records = list(records)
        self.record_ids.update(record.record_id for record in records)
        self.states.append(self.states[-1] + Counter(record.worker_id for record in records))


@pytest.mark.parametrize("container", [list, iter])
@pytest.mark.parametrize("max_batch_bytes", [1, 100, 300])
@pytest.mark.parametrize("record_object_count", [0, 1, 5, 100])
@pytest.mark.parametrize(
    "worker_ids",
    ["aaaaaaaa", "abbcccccd", "abcabcabc", "abcdbdaaab", "abbbbbbabc", ["é", "e\u0301"] * 4],
)
def test_no_state_that_a_seal_can_take_has_a_part_of_a_worker(
    monkeypatch, worker_ids, record_object_count, max_batch_bytes, container
):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", max_batch_bytes)
    monkeypatch.setattr(record_spool, "MAX_MEMORY_BYTES", 100)
    run = FakeRun(lost_commit_count=2)
    record_ids = run.submit_many(container(build_inputs(worker_ids, record_object_count)))
    assert record_ids == list_record_ids(worker_ids)
    totals = run.states[-1]
    assert totals.total() == len(worker_ids)
    is_grouped = container is list or len(totals) == 1 or list(worker_ids) == sorted(worker_ids)
    for state in run.states:
        # An iterator does not show that a worker will recur. Another worker is then withheld.
        if is_grouped or len(state) == len(totals):
            assert state.items() <= totals.items()


@pytest.mark.parametrize("worker_ids", ["abcdefgh" * 3, "aaabbb", ""])
@pytest.mark.parametrize("source", ["partial", "file", "array", "flat", "user_list", "keys"])
def test_finite_source_is_grouped_before_its_first_request(
    monkeypatch, tmp_path, source, worker_ids
):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    inputs = build_inputs(worker_ids)
    (path := tmp_path / "records.jsonl").write_bytes(b"\n".join(map(batches.encode_json, inputs)))
    records = {
        "partial": lambda: Partial.from_records(inputs),
        "file": lambda: read_records(path),
        "array": lambda: np.array(inputs),
        "flat": lambda: np.array(inputs).flat,  # an array that can be iterated only once
        "user_list": lambda: UserList(inputs),
        "keys": lambda: dict.fromkeys(Record.from_dict(x).to_stored() for x in inputs).keys(),
    }[source]()
    assert len((run := FakeRun()).submit_many(records)) == len(inputs)
    assert {count for state in run.states for count in state.values()} <= {3}
    assert run.states[-1] == Counter(worker_ids)


@pytest.mark.parametrize(
    ("worker_ids", "expected_kinds"),
    [
        ("abab", {"submit": 1}),
        ("abbbccccd", {"submit": 3}),
        ("abbbbbc", {"submit": 2, "stage": 2, "commit": 1}),
    ],
)
def test_only_a_worker_above_the_batch_size_needs_a_transaction(
    monkeypatch, worker_ids, expected_kinds
):
    inputs = build_inputs(worker_ids)
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 4 * len(batches.encode_json(inputs[0])))
    (run := FakeRun()).submit_many(iter(inputs))
    assert run.request_kinds == expected_kinds


@pytest.mark.parametrize("max_batch_bytes", [1, 100, 300])
@pytest.mark.parametrize("worker_ids", ["abc" * 20, "ab" * 15 + "cab" * 10, sorted("abcdef" * 9)])
def test_progress_counts_only_an_acknowledged_prefix(monkeypatch, worker_ids, max_batch_bytes):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", max_batch_bytes)
    run, counts = FakeRun(), []

    def check_progress(count):
        assert Counter(worker_ids[:count]) <= run.states[-1]
        counts.append(count)

    run.submit_many(iter(build_inputs(worker_ids)), on_progress=check_progress, concurrency=2)
    assert counts == sorted(counts)
    assert 0 < counts[-2] < counts[-1] == len(worker_ids)


@pytest.mark.parametrize("seed", range(4))
def test_call_acknowledges_only_committed_records(monkeypatch, seed):
    """Workers recur at random, in both encodings, and the replies arrive in a random order."""

    def check_progress(count):
        assert run.record_ids >= set(expected_ids[:count])

    rng = random.Random(seed)
    for _ in range(100):
        monkeypatch.setattr(batches, "MAX_BATCH_BYTES", rng.choice([1, 100, 200, 400]))
        groups = [rng.choice("abcd") * rng.choice([1, 2, 9]) for _ in range(rng.randint(1, 7))]
        worker_ids = "".join(groups)
        inputs = build_inputs(worker_ids, rng.choice([0, rng.randint(0, len(worker_ids)), 100]))
        run, expected_ids = FakeRun(rng.choice([0, 0, 2]), rng), list_record_ids(worker_ids)
        records, concurrency = rng.choice([iter, iter, list])(inputs), rng.choice([1, 3, 12])
        record_ids = run.submit_many(records, concurrency=concurrency, on_progress=check_progress)
        assert record_ids == expected_ids, worker_ids
        assert run.record_ids == set(expected_ids), worker_ids
        assert run.states[-1] == Counter(worker_ids)


@pytest.mark.parametrize("refused_kind", ["stage", "commit"])
@pytest.mark.parametrize(
    "error_class", [OverloadedError, UnreachableError, UnauthenticatedError, StorageFullError]
)
@pytest.mark.parametrize("lost_commit_count", [0, 1])
def test_refusal_after_a_commit_leaves_the_outcome_unknown(
    monkeypatch, lost_commit_count, error_class, refused_kind
):
    class RefusingRun(FakeRun):
        async def _receive_request(self, kind, body=b"[]"):
            if kind == refused_kind and not self._lost_commit_count:
                raise error_class("scripted")
            return await super()._receive_request(kind, body)

    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    with pytest.raises(UnavailableError if lost_commit_count else error_class, match="scripted"):
        RefusingRun(lost_commit_count).submit_many(build_inputs("aa"))


def test_parts_that_are_lost_before_every_commit_end_the_call(monkeypatch):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    with pytest.raises(UnavailableError, match="lost the parts"):
        FakeRun(lost_commit_count=100).submit_many(build_inputs("aa"))


def test_auto_seal_waits_for_all_records_of_one_call(cluster, run_id):
    def generate_records():
        for record in build_inputs("a" * 700):  # 42 MB
            yield record | {"metadata": {"log": "x" * 60_000}}
        with pytest.raises(RunIncompleteError, match="has no records"):
            client.seal(run_id, allow_incomplete=True)

    with Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=1, auto_seal=True)
        client.submit_many(run_id, generate_records(), concurrency=1)
        wait_until(lambda: client.get_run(run_id).state == "sealed")
        assert client.get_result(run_id).record_count == 700


def test_seal_between_two_parts_makes_the_whole_worker_late(start_cluster, run_id, monkeypatch):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    cluster, inputs = start_cluster(), build_inputs("abbbbb")

    def generate_records():
        yield from inputs[:4]
        assert client.seal(run_id).record_count == 1
        wait_until(lambda: all(count_archives(cluster)), "the first parts are dropped")
        cluster.kill_node(0)
        yield from inputs[4:]

    with Client(cluster.urls) as client:
        client.create_run(run_id)
        with pytest.raises(RunSealedError) as raised:
            client.submit_many(run_id, generate_records(), concurrency=1)
        late_ids = {record.record_id for record in client.export_records(run_id, late=True)}
    assert raised.value.details["record_ids"] == (expected_ids := list_record_ids("abbbbb"))
    assert late_ids == set(raised.value.late_record_ids) == set(expected_ids[1:])


def test_failed_iterator_leaves_no_part_of_its_last_worker(cluster, run_id, monkeypatch):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)

    def generate_records():
        yield from build_inputs("aabbb")
        raise KeyError

    with Client(cluster.urls) as client:
        client.create_run(run_id)
        with contextlib.suppress(KeyError):
            client.submit_many(run_id, generate_records())
        assert client.seal(run_id).record_count == 2


def test_parts_and_their_commit_can_go_to_different_nodes(cluster, run_id):
    path, part_ids = f"/v1/runs/{run_id}", []

    def commit_parts(run_path, ids):
        return send_request(cluster.nodes[0], "POST", f"{run_path}/commit", json={"part_ids": ids})

    for run_path in path, f"{path}-other":
        send_request(cluster.nodes[0], "PUT", run_path, json={})
    for node, record in zip(cluster.nodes, build_inputs("aaa"), strict=True):
        content, headers = gzip.compress(batches.encode_json(record)), {"Content-Encoding": "gzip"}
        reply = send_request(node, "POST", f"{path}/parts", content=content, headers=headers)
        part_ids.append(reply.json()["part_id"])
    assert commit_parts(f"{path}-other", part_ids).json()["code"] == "parts_missing"
    assert commit_parts(path, [*part_ids, "0-x"]).json()["field"] == "part_ids"
    assert commit_parts(path, [f"0-{'0' * 16}-0-9999"] * 7).json()["code"] == "limit_exceeded"
    assert send_request(cluster.nodes[1], "GET", path).json()["received_count"] == 0
    assert [commit_parts(path, part_ids).status_code for _ in range(2)] == [204, 204]
    assert send_request(cluster.nodes[1], "GET", f"{path}/result").json()["record_count"] == 3


@pytest.mark.parametrize("container", [list, iter])
@pytest.mark.parametrize("record_object_count", [0, 3, 6])
@pytest.mark.parametrize("invalid_index", range(6))
def test_call_with_an_invalid_record_names_its_index_and_leaves_the_run_open(
    cluster, run_id, monkeypatch, invalid_index, record_object_count, container
):
    monkeypatch.setattr(batches, "MAX_BATCH_BYTES", 1)
    inputs = build_inputs("ababab", record_object_count)
    invalid = {"worker_id": "ab"[invalid_index % 2], "scores": {"t": 2}}
    invalid_inputs = list(inputs)
    is_object = invalid_index < record_object_count
    invalid_inputs[invalid_index] = Record.from_dict(invalid) if is_object else invalid
    with Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=2, auto_seal=True, score_range=(0, 1))
        with pytest.raises(InvalidRecordError) as error:
            client.submit_many(run_id, container(invalid_inputs))
        assert error.value.details["index"] == invalid_index
        client.submit_many(run_id, container(inputs))
        assert client.seal(run_id).record_count == 6


def test_spool_puts_the_records_of_a_worker_after_its_first():
    records = [Record(worker_id, scores={str(i): 1}) for i, worker_id in enumerate("babcab")]
    with spool_records(record.to_stored() for record in records) as (_, [batch]):
        stored = batch.restore_order(list(split_partial(batch.body)))
    assert batch.input_indexes == [0, 2, 5, 1, 4, 3]
    assert stored == [records[index].to_stored() for index in batch.input_indexes]
