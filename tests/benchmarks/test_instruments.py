"""The benchmarks' checks and statistics. The load generator is not needed."""

import argparse
import math
from typing import Any

import msgspec
import pytest

import forkline
from benchmarks import verification
from benchmarks.generator import BUCKET_RATIO, RunSpec, Sealed
from benchmarks.measurement import Latencies
from benchmarks.report import Report
from benchmarks.search import add_search_options, measure_or_search

SPEC = RunSpec("run", seed=0, evidence="shared", worker_count=5)
RECORDS = [
    {
        "worker_id": f"w-{index}",
        "estimate": 0.5 + index / 100,
        "precision": 100.0,
        "sample_count": 2,
        "evidence": ["common", f"own-{index}"],
    }
    for index in range(SPEC.worker_count)
]


def build_result(records: list[dict[str, Any]]) -> dict[str, Any]:
    result = msgspec.json.decode(msgspec.json.encode(forkline.pool(records)))
    return {**result, "run_id": SPEC.run_id, "state": "sealed"}


def test_verification_detects_one_bit_and_a_lost_record(monkeypatch: pytest.MonkeyPatch) -> None:
    lines = list(map(msgspec.json.encode, RECORDS))
    monkeypatch.setattr(verification, "generate_record_lines", lambda _: iter(lines))
    monkeypatch.setattr(verification, "DECODED_RECORD_COUNT", 2)  # Both parsers get records.
    result = build_result(RECORDS)
    verification.verify_result(Sealed(SPEC, result))

    result["interval"]["upper"] = math.nextafter(result["interval"]["upper"], math.inf)
    with pytest.raises(AssertionError, match="interval"):
        verification.verify_result(Sealed(SPEC, result))
    with pytest.raises(AssertionError, match="record_set_digest"):
        verification.verify_result(Sealed(SPEC, build_result(RECORDS[1:])))


def test_quantile_is_the_first_bucket_that_covers_the_probability() -> None:
    latencies = Latencies({1200: 1, 700: 98, 900: 1})
    for probability, bucket in ((0.5, 700), (0.99, 900), (1.0, 1200)):
        assert latencies.get_quantile_ms(probability) == round(BUCKET_RATIO**bucket / 1000, 2)
    assert Latencies({}).get_quantile_ms(0.99) is None


@pytest.mark.parametrize("initial_rate", [5_000, 90_000])
@pytest.mark.parametrize(
    "violation", [{"ack_p99_ms": 51}, {"seal_p99_ms": 9000}, {"is_overloaded": True}]
)
def test_search_returns_a_sustained_rate_near_the_limit(
    initial_rate: int, violation: dict[str, Any]
) -> None:
    parser = argparse.ArgumentParser()
    add_search_options(parser)
    options = parser.parse_args(["--search"], argparse.Namespace(rate=initial_rate))
    capacity = 31_000

    def measure(rate: float) -> Report:
        figures = {"records_per_second": rate, "ack_p99_ms": 10, "is_overloaded": False}
        return Report(figures | (violation if rate > capacity else {}), None)  # type: ignore[arg-type]

    rate = measure_or_search(options, measure).figures["records_per_second"]
    assert capacity / (1 + options.tolerance) <= rate <= capacity
