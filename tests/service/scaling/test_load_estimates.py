"""The balancer's estimates, for given samples."""

import math

import pytest

from forkline.metadata.model import Stream
from forkline.service.scaling.load_estimates import (
    MAX_WEIGHT,
    RunEstimate,
    average_utilizations,
    compute_weights,
)
from forkline.service.scaling.load_meter import StreamRate

INTERVAL_SECONDS = 0.2
STREAM = Stream(stream_id="run#0", replicas=("a", "b", "c"), epochs={}, opened_at=0)


def estimate_run(rates, expected_workers=None):
    estimate, record_count = RunEstimate([STREAM]), 0
    for rate in rates:
        record_count += round(rate * INTERVAL_SECONDS)
        estimate.add_sample([StreamRate("run#0", rate, record_count, expected_workers, [STREAM])])
    return estimate


@pytest.mark.parametrize("history", [[], [100] * 50], ids=["new run", "burst"])
def test_rate_is_known_after_one_whole_interval(history):
    assert estimate_run([*history, 1200, 5000]).rate == pytest.approx(5000)


@pytest.mark.parametrize("samples", [[0], [0, 10_000], [0, 0, 10_000, 10_000]])
def test_stall_and_its_backlog_change_the_rate_little(samples):
    assert estimate_run([5000] * 20 + samples).rate == pytest.approx(5000, rel=0.16)


def test_remaining_time_follows_the_expected_workers():
    assert estimate_run([5000] * 30, 40_000).remaining_seconds == pytest.approx(2)
    assert estimate_run([5000] * 30).remaining_seconds == math.inf
    assert estimate_run([5000] * 60, 40_000).remaining_seconds == math.inf


def test_complete_run_has_no_rate_as_soon_as_it_stops():
    assert estimate_run([5000] * 40 + [0], 40_000).rate == 0


def test_weights_follow_differences_of_utilization():
    averages = {}
    for _ in range(40):
        averages = average_utilizations(averages, {"slow": 1.0, "mean": 0.6, "fast": 0.2})
    weights = compute_weights(averages)
    assert 1.5 < weights["slow"] <= MAX_WEIGHT
    assert weights["mean"] == pytest.approx(1)
    assert weights["fast"] == pytest.approx(1 / weights["slow"])
    assert compute_weights({"a": 0.9, "b": 0.9}) == {"a": 1, "b": 1}
    assert compute_weights(average_utilizations(averages, {})) == {}
