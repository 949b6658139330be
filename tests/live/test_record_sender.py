"""The sender drops only the records that their run refuses."""

import threading
from types import SimpleNamespace

import pytest

from forkline.errors import (
    ForklineError,
    InvalidRecordError,
    NotFoundError,
    RunNotFoundError,
    StorageFullError,
    UnauthenticatedError,
)
from forkline.live import record_sender
from forkline.live.record_sender import RecordSender


@pytest.mark.parametrize("error_class", [StorageFullError, ForklineError, InvalidRecordError])
def test_failed_batch_does_not_lose_a_plan(monkeypatch, error_class):
    monkeypatch.setattr(record_sender, "RETRY_INTERVAL_SECONDS", 0)
    stored, failures, is_queued, has_ended = [], [], threading.Event(), threading.Event()
    is_permanent = error_class is InvalidRecordError

    def submit_many(run_id, records):
        if b"sample" in records and (is_permanent or not failures):
            failures.append(records)
            raise error_class("scripted")
        stored.extend(records)
        if b"last" in records:
            has_ended.set()
        return []

    sender = RecordSender(SimpleNamespace(submit_many=submit_many), "r1")
    sender.add_producer(lambda: [b"plan"] if is_queued.wait() else [])
    sender.add_producer(lambda: [b"sample"])
    sender.add_producer(lambda: [b"last"])
    is_queued.set()
    assert has_ended.wait(30)
    assert stored == [b"plan", *[b"sample"] * (not is_permanent), b"last"]


def build_refusing_sender(errors):
    """Return a sender whose first submissions raise `errors`, and the list of stored records."""
    stored = []

    def submit_many(run_id, records):
        if errors:
            raise errors.pop()
        stored.extend(records)
        return []

    return RecordSender(SimpleNamespace(submit_many=submit_many), "r1"), stored


def test_refused_mark_is_sent_with_a_later_batch():
    errors = [RunNotFoundError("scripted")] * 100
    sender, stored = build_refusing_sender(errors)
    sender.add_producer(lambda: [b"mark"], is_required=True)
    sender.add_producer(lambda: [b"refused sample"])
    assert not sender.wait_until_sent()
    errors.clear()
    sender.add_producer(lambda: [b"sample"])
    sender.wait_until_sent()
    assert stored == [b"mark", b"sample"]


@pytest.mark.parametrize(
    "error", [NotFoundError("scripted", http_status=404), UnauthenticatedError("scripted")]
)
def test_refusal_at_the_start_of_a_task_drops_no_task(monkeypatch, error):
    monkeypatch.setattr(record_sender, "RETRY_INTERVAL_SECONDS", 0)
    (sender, stored), errors = build_refusing_sender([]), [error]

    def encode_plan():
        if errors:
            raise errors.pop()
        return [b"plan"]

    sender.add_producer(encode_plan)
    assert sender.wait_until_sent() or sender.wait_until_sent()
    assert stored == [b"plan"]


def test_plan_that_a_proxy_always_refuses_blocks_no_mark():
    stored = []

    def submit_many(run_id, records):
        if b"plan" in records:
            raise NotFoundError("scripted", http_status=404)
        stored.extend(records)
        return []

    sender = RecordSender(SimpleNamespace(submit_many=submit_many), "r1")
    sender.add_producer(lambda: [b"plan"], is_required=True)
    sender.add_producer(lambda: [b"mark"], is_required=True)
    assert not sender.wait_until_sent()
    assert stored == [b"mark"]
