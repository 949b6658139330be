"""Seeded measurements of the coverage of pooled means."""

from collections.abc import Callable

import numpy as np

import forkline
from forkline.results import Comparison, Result
from tests.pooling.means.builders import list_ids, summarize_shard

TRIAL_COUNT = 300
MIN_COVERAGE = 0.91  # three standard errors below 95%


def measure_mean_coverage(
    draw_result: Callable[[np.random.Generator], Result | Comparison],
    true_value: float,
    field: str = "interval",
) -> float:
    rng = np.random.default_rng(0)
    intervals = [getattr(draw_result(rng), field) for _ in range(TRIAL_COUNT)]
    return float(np.mean([item.lower <= true_value <= item.upper for item in intervals]))


def summarize_rows(rows: np.ndarray, shared_count: int = 0) -> list[forkline.Record]:
    """Return a fork of one worker for each row of scores. The first tests are those of all."""
    return [
        forkline.Record.from_scores(
            row,
            {
                "test_case": list_ids("all", shared_count)
                + list_ids(f"w{i}", len(row) - shared_count)
            },
            worker_id=f"w{i}",
            lineage=["root", f"f{i}"],
        )
        for i, row in enumerate(rows.tolist())
    ]


def draw_broken_forks(rng: np.random.Generator, pass_rate: float) -> Result:
    """Each of 16 forks fails whole with probability 0.1, and else passes at `pass_rate`."""
    passes = (rng.random((16, 1)) > 0.1) & (rng.random((16, 50)) < pass_rate)
    return forkline.pool(summarize_rows(passes))


def draw_mixed_forks(rng: np.random.Generator, fork_count: int, holder_count: int) -> Result:
    """Forks with effects run five shards at the rate 0.5. Each record is in `holder_count`."""
    means = rng.normal(0, 0.6, (fork_count, 1, 1)) + rng.normal(size=(5, 20))
    return forkline.pool(
        summarize_shard(
            shard, row, worker_id=f"w{fork}-{shard}-{n}", lineage=[f"f{(fork + n) % fork_count}"]
        )
        for fork, rows in enumerate(rng.normal(means, 0.7) > 0)
        for shard, row in enumerate(rows)
        for n in range(holder_count)
    )


def draw_opposed_comparison(rng: np.random.Generator, shard_count: int) -> Comparison:
    """Compare two equal models whose scores on a test have the correlation -0.8."""
    scores, noise = rng.normal(size=(2, shard_count, 200 // shard_count))
    return forkline.compare(*map(summarize_rows, (scores - 9, 0.6 * noise - 0.8 * scores - 9)))
