"""Measures runs with retries (argument: retries), or with clones (the number of shared tests)."""

import sys
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.random import Generator

import forkline
from calibration.score_copies import compute_gate_interval
from calibration.score_designs import Effects, Records, ScoreDesign

RETRY_DESIGNS = (
    "all_failures",
    "third_of_failures",
    "with_reexecutions",
    "with_core",
    "passes_carried_over",
    "three_forks",
    "eight_forks",
    "sound_flaky_repeated",
    "sound_hard_repeated",
    "sound_resumed",
    "sound_core",
    "sound_random_counts",
)


def draw_attempts(name: str, rng: Generator) -> tuple[Records, float]:
    """Return a run with a record for each attempt of each shard, and its true pass rate."""
    test_count = 2000 if name == "third_of_failures" else 500
    rates, true_rate = rng.beta(0.6, 0.9, test_count), 0.4
    counts = np.ones(test_count, int)
    if name == "sound_flaky_repeated":
        is_flaky = rng.random(test_count) < 0.3
        rates, true_rate = np.where(is_flaky, rng.beta(2, 3, test_count), 1), 0.82
        counts += 2 * is_flaky
    elif name == "sound_hard_repeated":
        counts += 3 * (rates + rng.normal(0, 0.1, test_count) < 0.3)
    elif name == "sound_resumed":
        counts[:150] = 2
    elif name == "sound_random_counts":
        counts = rng.integers(1, 5, test_count)
    fork_count, records = {"three_forks": 3, "eight_forks": 8}.get(name, 1), []
    for fork in range(fork_count):
        passes = rng.random((test_count, 10)) < rates[:, None]
        if name == "third_of_failures":
            counts += ~passes[:, 0] & (rng.random(test_count) < 1 / 3)
        elif name == "passes_carried_over":
            passes, counts = np.maximum.accumulate(passes, axis=1), counts + 1
        elif not name.startswith("sound"):
            counts = np.where(passes[:, :4].any(axis=1), passes.argmax(axis=1) + 1, 4)
        if name == "with_reexecutions":
            counts[:50] += 1
        if name.endswith("core"):
            counts[:100] = 5
        for shard, tests in enumerate(np.array_split(np.arange(test_count), 10)):
            for attempt in range(counts[tests].max()):
                scores = {f"t{t}": int(passes[t, attempt]) for t in tests[counts[tests] > attempt]}
                lineage = ["snapshot", f"fork{fork}"] if fork_count > 1 else []
                worker = f"{fork}-{shard}-{attempt}"
                records.append({"worker_id": worker, "lineage": lineage, "scores": scores})
    return records, true_rate


def measure_retries() -> Iterator[tuple[Any, ...]]:
    """Yield the bias, coverage, median width and share of warnings of each design."""
    for name in RETRY_DESIGNS:
        rng, rows = np.random.default_rng(0), []
        for _ in range(200):
            records, rate = draw_attempts(name, rng)
            result = forkline.pool(records)
            assert result.interval
            assert result.estimate is not None
            lower, upper = result.interval.lower, result.interval.upper
            has_warning = "unequal_repeats" in result.warnings
            rows.append(
                [result.estimate - rate, lower <= rate <= upper, upper - lower, has_warning]
            )
        means = np.mean(rows, axis=0).round(3)
        yield name, means[0], means[1], np.median(rows, axis=0)[2].round(3), means[3]


def measure_clones(shared_count: int) -> Iterator[tuple[Any, ...]]:
    """Yield the coverage without and with clones in sibling forks, and the lowest width ratio."""
    for sizes in ((4, 4), (1, 1, 1), (4,) * 3, (12, 3, 1), (4,) * 5, (8, 4, 2, 2, 1, 1), (3,) * 8):
        effects, own_count = Effects(branch=0.5, noise=0.5), 0 if shared_count > 99 else 40
        design = ScoreDesign(
            effects, sizes, shared_count=shared_count, own_count=own_count, score="pass_fail"
        )
        for placement in ("one", "half", "all", "all_forks"):
            rng, rows = np.random.default_rng(0), []
            for _ in range(200):
                records = design.draw_records(rng, design.draw_test_effects(rng))
                count = {"one": 1, "half": (len(records) + 1) // 2}.get(placement, len(records))
                copies = []
                for index in rng.permutation(len(records))[:count]:
                    others = rng.permutation(np.delete(range(len(sizes)), design.branches[index]))
                    for fork in others[: None if placement == "all_forks" else 1]:
                        lineage = ["snapshot", "setup", f"branch{fork}", "subfork0"]
                        worker = f"retry{index}-{fork}"
                        copies.append(records[index] | {"worker_id": worker, "lineage": lineage})
                a, b = map(compute_gate_interval, (records, records + copies))
                ratio = (b.upper - b.lower) / (a.upper - a.lower)
                rows.append([a.lower <= 0.7 <= a.upper, b.lower <= 0.7 <= b.upper, ratio])
            yield sizes, placement, *np.mean(rows, axis=0)[:2], np.min(rows, axis=0)[2].round(2)


if __name__ == "__main__":
    for row in measure_retries() if sys.argv[1] == "retries" else measure_clones(int(sys.argv[1])):
        print(*row, flush=True)
