"""Intervals allow for what later workers change, and for the attempts that errored."""

import random

import pytest
from msgspec.structs import replace

import forkline
from forkline.gates.repeated_looks import add_sequential_interval
from tests.gates.builders import pool_incomplete_run


def compute_early_interval(records, expected_count, **options):
    result = pool_incomplete_run(records, expected_count - len(records), **options)
    return add_sequential_interval(replace(result, state="provisional")).sequential_interval


@pytest.mark.parametrize("private_rate", [0.3, 0.95])
def test_sequential_interval_covers_the_final_mix_of_tests(private_rate):
    rng, shared = random.Random(0), {f"shared-{n}": n % 10 < 7 for n in range(180)}
    records = [
        {
            "worker_id": f"w{worker}",
            "scores": shared | {f"{worker}-{n}": rng.random() < private_rate for n in range(20)},
        }
        for worker in range(100)
    ]
    interval = compute_early_interval(records[:10], 100, branch_depth=0)
    assert interval.lower < forkline.pool(records).estimate < interval.upper


@pytest.mark.parametrize(
    ("options", "min_count"),
    [
        ({}, 44),
        ({"fixed_kinds": ("prompt",)}, 8),
        ({"fixed_kinds": ("prompt",), "cluster_by": "repo"}, 44),
    ],
)
def test_sequential_interval_waits_for_further_prompts_and_clusters(options, min_count):
    records = [
        {"worker_id": f"w{n}", "scores": {f"t{n}": n % 2}, "tags": {f"t{n}": {"repo": "a"}}}
        | {"evidence": {"prompt": ["p"]}}
        for n in range(min_count)
    ]
    assert not compute_early_interval(records[1:], 100, **options)
    assert compute_early_interval(records, 100, **options)


def test_pass_rates_cover_errored_attempts():
    rng = random.Random(0)
    rates = [rng.random() for _ in range(2000)]
    scores = {f"t{n}": [int(rng.random() < rate) for _ in range(8)] for n, rate in enumerate(rates)}
    errored = {
        test: [None if not score and rng.random() < 0.15 else score for score in repeats]
        for test, repeats in scores.items()
    }
    whole, partial = (
        forkline.pool([{"worker_id": "w", "scores": item}]).repeated_pass_rates
        for item in (scores, errored)
    )
    for expected, actual in zip(whole, partial, strict=True):
        for name in "pass_at_k", "pass_hat_k":
            interval = getattr(actual, name).interval
            assert interval.lower < getattr(expected, name).estimate < interval.upper
