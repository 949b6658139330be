"""Measures the bounds for undeclared retries, and the same runs with `trial` and `retry`.

    python -m calibration.undeclared_runs [--trials 400] [--seed 0]

It prints the table of docs/undeclared-runs.md. Every design has an expected score of 0.5.
"""

import argparse
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import numpy as np
from numpy.random import Generator

import forkline

Records = list[dict[str, Any]]
TEST_COUNT = 400


def draw_passes(rng: Generator, attempt_count: int) -> Any:
    """Return outcomes by attempt and test. Half of the latent variance is the tests' difficulty."""
    return rng.normal(rng.normal(size=TEST_COUNT), 1, (attempt_count, TEST_COUNT)) > 0


def build_records(
    passes: Any, is_run: Any, shard_size: int, executions: Iterable[tuple[int, int]]
) -> Records:
    """Return a worker for each shard of each row. `executions` has each row's trial and retry."""
    is_run = np.broadcast_to(is_run, passes.shape)
    return [
        {"worker_id": f"{row}-{start}", "trial": str(trial), "retry": retry, "scores": scores}
        for row, (trial, retry) in enumerate(executions)
        for start in range(0, TEST_COUNT, shard_size)
        for tests in [start + np.flatnonzero(is_run[row, start : start + shard_size])]
        if (scores := {f"t{test}": bool(passes[row, test]) for test in tests})
    ]


def draw_seeds(rng: Generator, count: int, shard_size: int, loss_rate: float = 0) -> Records:
    is_run = (rng.random((count, TEST_COUNT // shard_size)) >= loss_rate).repeat(shard_size, axis=1)
    return build_records(draw_passes(rng, count), is_run, shard_size, np.ndindex(count, 1))


def draw_retried_failures(rng: Generator, shard_size: int) -> Records:
    passes = draw_passes(rng, 3)
    return build_records(passes, np.cumsum(passes, axis=0) == passes, shard_size, np.ndindex(1, 3))


def draw_reruns(rng: Generator, is_by_score: bool) -> Records:
    passes = draw_passes(rng, 2)
    keys = rng.random(20) + is_by_score * passes[0].reshape(20, -1).sum(axis=1)
    is_rerun = (np.argsort(np.argsort(keys)) < 5).repeat(20)
    return build_records(passes, [is_rerun | True, is_rerun], 20, np.ndindex(1, 2))


def draw_carried_passes(rng: Generator, shard_size: int) -> Records:
    passes = np.logical_or.accumulate(draw_passes(rng, 6).reshape(3, 2, -1), axis=1)
    return build_records(passes.reshape(6, -1), True, shard_size, np.ndindex(3, 2))


DESIGNS: dict[str, Callable[[Generator], Records]] = {
    "3 seeds, shards of 100": partial(draw_seeds, count=3, shard_size=100),
    "3 seeds, shards of 20": partial(draw_seeds, count=3, shard_size=20),
    "4 seeds, shards of 5": partial(draw_seeds, count=4, shard_size=5),
    "4 seeds, one test a worker": partial(draw_seeds, count=4, shard_size=1),
    "The same, 2% of workers lost": partial(draw_seeds, count=4, shard_size=1, loss_rate=0.02),
    "A random quarter of 20 shards rerun": partial(draw_reruns, is_by_score=False),
    "The worst quarter rerun": partial(draw_reruns, is_by_score=True),
    "Failures retried twice, shards of 20": partial(draw_retried_failures, shard_size=20),
    "Failures retried twice, one test a worker": partial(draw_retried_failures, shard_size=1),
    "3 seeds carry passes over, shards of 20": partial(draw_carried_passes, shard_size=20),
    "3 seeds carry passes over, one test a worker": partial(draw_carried_passes, shard_size=1),
}


def omit_declarations(records: Records) -> Records:
    return [{name: record[name] for name in ("worker_id", "scores")} for record in records]


def describe_runs(runs: Iterable[Records]) -> str:
    """Return the bias, the coverage and the median width as cells of a Markdown table."""
    rows = [(x.estimate, x.interval.lower, x.interval.upper) for x in map(forkline.pool, runs)]
    errors, lower, upper = np.array(rows).T - 0.5
    coverage = np.mean((lower <= 0) & (upper >= 0))
    return f"{errors.mean():+.3f} | {coverage:.1%} | {np.median(upper - lower):.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    for name, draw_records in DESIGNS.items():
        rng = np.random.default_rng(arguments.seed)
        runs = [draw_records(rng) for _ in range(arguments.trials)]
        print(f"| {name} | {describe_runs(map(omit_declarations, runs))} | {describe_runs(runs)} |")


if __name__ == "__main__":
    main()
