"""The load driver's orchestrators, against scripted replies."""

import random
from contextlib import closing

import pytest

from tests.faults import driver
from tests.faults.history import NO_REPLY, Operation, Recorder

TIMEOUT = NO_REPLY, repr(TimeoutError("timed out"))
REFUSED = NO_REPLY, repr(ConnectionRefusedError(111, "Connection refused"))


@pytest.mark.parametrize(
    ("seal_status", "failures", "expected_read_count"),
    [
        (409, [TIMEOUT] * 3, 1),
        (409, [REFUSED, (503, ""), REFUSED], 4),
        (200, [TIMEOUT] * 3, 4),
    ],
    ids=["open_and_slow", "open_and_unavailable", "sealed_and_slow"],
)
def test_orchestrator_abandons_only_a_slow_read_of_an_open_run(
    seal_status, failures, expected_read_count, tmp_path, monkeypatch
):
    kinds, remaining_failures = [], iter(failures)

    def send_request(kind, run_id, url, request, timeout_seconds=None):
        kinds.append(kind)
        status, response = seal_status if kind == "seal" else 200, ""
        if kind == "labelled_read":
            status, response = next(remaining_failures, (200, ""))
        times = {"started_at": 0.0, "ended_at": 0.0}
        fields = {"kind": kind, "run_id": run_id, "url": url, "request": request}
        return Operation(**fields, **times, status=status, response=response)

    recorder = Recorder(tmp_path / "history.jsonl", None)
    monkeypatch.setattr(recorder, "send_request", send_request)
    monkeypatch.setattr(driver, "RUN_LIFETIMES_SECONDS", (0.0,))
    with closing(driver.LoadDriver(["url"], recorder, 0, 1)) as load_driver:
        load_driver._orchestrate_run(0, random.Random(0))
        reads = ["labelled_read"] * expected_read_count
        assert kinds == ["create", "export", "seal", "seal", "seal", *reads, "late_export"]
        kinds.clear()
        load_driver.audit_all_runs()

    # The audit repeats an abandoned read until it is answered, and only then seals the run.
    assert kinds.index("seal") == len(failures) + 1 - expected_read_count
