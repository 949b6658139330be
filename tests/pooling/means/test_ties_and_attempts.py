"""Ties and partial attempts neither move the estimate nor narrow the interval."""

from collections.abc import Callable

import numpy as np
import pytest

import forkline
from tests.pooling.means.builders import build_record, get_half_width, summarize_shard

SUITE = [f"test-{index}" for index in range(164)]


def build_replicates(estimates: list[float], prefix: str = "w", fork_count: int = 0) -> list:
    return [
        build_record(
            f"{prefix}{index}",
            estimate,
            1500,
            evidence={"test_case": SUITE},
            lineage=["root", f"{prefix}-fork{index % fork_count}"] if fork_count else ["root"],
            sample_count=len(SUITE),
        )
        for index, estimate in enumerate(estimates)
    ]


@pytest.mark.parametrize(
    "convert_rates",
    [
        lambda rates: rates.round(2),
        lambda rates: rates.round(3),
        lambda rates: rates.astype(np.float32),
        lambda rates: np.r_[rates[:1].round(4), rates[1:]],
        lambda rates: rates * 0.987654321,
    ],
)
def test_rounded_rates_that_tie_stay_in_the_estimate(convert_rates: Callable) -> None:
    rng = np.random.default_rng(0)
    probabilities = np.r_[np.full(475, 0.1), rng.random(25)]
    estimates = convert_rates(rng.binomial(164, probabilities) / 164).tolist()

    assert forkline.pool(build_replicates(estimates)).estimate == pytest.approx(np.mean(estimates))


@pytest.mark.parametrize("decimal_count", [1, 17])
def test_grades_that_tie_at_zero_stay_in_the_estimate(decimal_count: int) -> None:
    rng = np.random.default_rng(0)
    grades = rng.random((100, 20)).round(decimal_count) * (rng.random((100, 20)) < 0.2)
    records = [
        build_record(f"{test}-{index}", grade, 1 / grades.var(), evidence=[f"t{test}"])
        for (test, index), grade in np.ndenumerate(grades)
    ]

    result = forkline.pool(records)

    assert result.estimate == pytest.approx(grades.mean())
    assert result.interval.upper < 0.2


def test_interval_contains_the_intervals_with_and_without_possible_clones() -> None:
    estimates = [0.9123456789, *np.random.default_rng(0).normal(0.3, 0.05, 15).tolist()]
    originals, clones = build_replicates(estimates), build_replicates(estimates[:1] * 50, "clone")

    result = forkline.pool(originals + clones)

    assert result.estimate == pytest.approx(np.mean(estimates + estimates[:1] * 50))
    assert result.interval.lower <= forkline.pool(originals).interval.lower + 1e-12


def test_clones_of_rounded_means_do_not_narrow_the_interval() -> None:
    estimates = np.random.default_rng(0).normal(np.tile([0.3, 0.5], 12), 0.02).round(4).tolist()
    originals = build_replicates(estimates, fork_count=2)

    result = forkline.pool(originals + build_replicates(estimates, "clone", fork_count=24))

    assert get_half_width(result) >= get_half_width(forkline.pool(originals)) * (1 - 1e-9)


@pytest.mark.parametrize("first_count", [10, 150])
def test_record_of_private_tests_does_not_hide_its_workers_shared_tests(first_count: int) -> None:
    def build_attempt(worker: int, private_count: int, shared_count: int) -> forkline.Record:
        tests = [f"{worker}/{index}" for index in range(private_count)] + SUITE[:shared_count]
        observations = [f"{worker}/{shared_count}/{test}" for test in tests]
        evidence = {"test_case": tests, "observation": observations}
        private_total = np.random.default_rng(worker).normal(size=private_count).sum()
        estimate = float(private_total + 0.1 * shared_count) / len(tests)
        return build_record(
            f"w{worker}", estimate, len(tests), evidence=evidence, sample_count=len(tests)
        )

    complete = [build_attempt(worker, 10, 90) for worker in range(500)]
    first_attempts = [build_attempt(worker, first_count, 0) for worker in range(0, 500, 100)]

    result = forkline.pool(complete + first_attempts)

    assert get_half_width(result) >= 0.95 * get_half_width(forkline.pool(complete))


@pytest.mark.parametrize(
    ("fork_count", "shard_count", "clone_count"), [(3, 1, 3), (3, 5, 3), (3, 5, 1), (8, 5, 8)]
)
def test_clones_of_forks_whose_records_tie_by_chance_do_not_narrow_the_interval(
    fork_count: int, shard_count: int, clone_count: int
) -> None:
    def build_forks(prefix: str, passes: np.ndarray) -> list:
        return [
            summarize_shard(shard, row, worker_id=f"{name}-{shard}", lineage=["root", name])
            for fork, rows in enumerate(passes)
            for shard, row in enumerate(rows)
            for name in [f"{prefix}{fork}"]
        ]

    rng = np.random.default_rng(0)
    for _ in range(10):
        passes = (
            rng.normal(rng.normal(0, 0.3, (fork_count, 1, 1)), 1, (fork_count, shard_count, 20)) > 0
        )
        originals = build_forks("fork", passes)

        interval = forkline.pool(originals + build_forks("clone", passes[:clone_count])).interval

        expected = forkline.pool(originals).interval
        assert interval.lower - 1e-9 <= expected.lower < expected.upper <= interval.upper + 1e-9
