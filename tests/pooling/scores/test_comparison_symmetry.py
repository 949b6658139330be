"""Comparisons with one common test."""

import math

import pytest

import forkline


@pytest.mark.parametrize("scores", [(3, 50), (-3, 50), ([1, 9], [4, 5])])
def test_equal_differences_have_a_mirrored_interval(scores):
    a, b = ([{"worker_id": "w", "scores": {"x": score}}] for score in scores)

    forward, backward = forkline.compare(a, b).interval, forkline.compare(b, a).interval

    assert (forward.lower, forward.upper) == pytest.approx((-backward.upper, -backward.lower))


def test_tiny_scores_at_a_tiny_confidence_have_a_finite_interval():
    small = 1e-170
    a = [
        {"worker_id": "w0", "lineage": ["s", "f0"], "scores": {"t3": 0, "t2": 0}},
        {"worker_id": "w1", "scores": {"t2": small}},
        {"worker_id": "w2", "scores": {"t3": small, "t2": small, "t0": 5e-324, "t1": small}},
    ]

    interval = forkline.compare(a, [a[0] | {"scores": {"t3": small}}], 5e-324).interval

    assert math.isfinite(interval.upper - interval.lower)
