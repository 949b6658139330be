"""The check of dashboard reads accepts valid histories and detects each kind of violation."""

from typing import Any

import pytest

from benchmarks.generator import Observation
from benchmarks.read_history import check_read_history

SEALED_RESULTS = {"run": {"record_set_digest": "digest-10", "record_count": 10, "estimate": 0.5}}


def build_read(start_seconds: float, record_count: int | None, **fields: Any) -> Observation:
    defaults: dict[str, Any] = {
        "run_id": "run",
        "kind": "result",
        "query": "",
        "end_seconds": start_seconds + 1,
        "acknowledged_count": 0,
        "submitted_count": 10,
        "state": "provisional",
        "record_set_digest": f"digest-{record_count}",
        "estimate": 0.5,
    }
    return Observation(start_seconds=start_seconds, record_count=record_count, **defaults | fields)


def test_only_concurrent_reads_may_return_fewer_records() -> None:
    reads = [
        build_read(0, 6),
        build_read(0.5, 5),
        build_read(2, None, kind="progress", acknowledged_count=6),
        build_read(3, 10, state="sealed"),
        build_read(5, 10, state="sealed", kind="metric", query="metric=cost", estimate=2.0),
    ]
    check_read_history(reads, SEALED_RESULTS)
    with pytest.raises(AssertionError, match="an earlier read"):
        check_read_history([*reads, build_read(1.6, 5)], SEALED_RESULTS)


@pytest.mark.parametrize(
    ("reads", "message"),
    [
        ([build_read(0, 5, acknowledged_count=6)], "outside"),
        ([build_read(0, 5, acknowledged_count=6, kind="list")], "outside"),
        ([build_read(0, None, acknowledged_count=1)], "outside"),
        ([build_read(0, 5, submitted_count=4)], "outside"),
        ([build_read(0, 10, state="sealed"), build_read(2, 10)], "an earlier read"),
        ([build_read(0, 9, state="sealed")], "sealed record_set_digest"),
        ([build_read(0, 10, record_set_digest="other")], "sealed record_set_digest"),
        ([build_read(0, 10, estimate=0.6)], "had the estimate 0.5"),
        ([build_read(0, 5), build_read(0, 5, estimate=0.6)], "had the estimate 0.5"),
    ],
)
def test_violation_is_detected(reads: list[Observation], message: str) -> None:
    with pytest.raises(AssertionError, match=message):
        check_read_history(reads, SEALED_RESULTS)
