"""How often four rules for missing scores pass a model whose pass rate is exactly at the bound.

An exact rule passes 2.5% of them. journal/gate-rule.md discusses the figures.

Run from the repository root: python -m experiments.gate_rules [TRIAL_COUNT]
"""

import sys
from collections import Counter

import numpy as np
from msgspec.structs import replace

import forkline
from forkline.cli.gate_rule import Assumptions, GateInput, compute_result_interval
from forkline.results import Result

TEST_COUNT, LOOK_COUNT = 500, 20


def pool_scores(scores: list[int | None]) -> Result:
    return forkline.pool([{"worker_id": "w", "scores": {f"t{i}": s for i, s in enumerate(scores)}}])


def compute_lower_bounds(result: Result, present_count: int) -> dict[str, float]:
    assert result.interval
    run = GateInput("run", result)
    return {
        "present scores": result.interval.lower,
        "T L / (T + M)": result.interval.lower * present_count / TEST_COUNT,
        "gate": compute_result_interval(run, Assumptions()).interval.lower,
    }


def find_passes_with_nulls(rng: np.random.Generator, rate: float, null_rate: float) -> set[str]:
    """Return the rules that pass a run in which a failure is null with probability `null_rate`."""
    passes = rng.random(TEST_COUNT) < rate
    is_null = ~passes & (rng.random(TEST_COUNT) < null_rate)
    result = pool_scores([None if n else int(p) for p, n in zip(passes, is_null, strict=True)])
    bounds = compute_lower_bounds(result, TEST_COUNT - int(is_null.sum()))
    return {rule for rule, lower in bounds.items() if lower >= rate}


def find_early_passes(
    rng: np.random.Generator, rate: float, bound: float, failure_duration: float
) -> dict[str, float]:
    """Return the fraction of one-test workers after which each rule first passes, if it does."""
    passes = rng.random(TEST_COUNT) < rate
    durations = rng.lognormal(0, 0.7, TEST_COUNT) * np.where(passes, 1, failure_duration)
    scores, fractions = passes[np.argsort(durations)].astype(int).tolist(), {}
    for count in range(TEST_COUNT // LOOK_COUNT, TEST_COUNT + 1, TEST_COUNT // LOOK_COUNT):
        result = replace(
            pool_scores(scores[:count]),
            worker_count=count,
            expected_workers=TEST_COUNT,
            is_incomplete=count < TEST_COUNT,
        )
        bounds = compute_lower_bounds(result, count)
        run, assumptions = GateInput("run", result), Assumptions(assume_random_order=True)
        bounds["random order"] = compute_result_interval(run, assumptions).interval.lower
        for rule, lower in bounds.items():
            if lower >= bound:
                fractions.setdefault(rule, count / TEST_COUNT)
    return fractions


def main(trial_count: int) -> None:
    rng = np.random.default_rng(0)
    for rate, null_rate in [(0.6, 0), (0.6, 0.1), (0.6, 0.5), (0.6, 1), (0.95, 1)]:
        trials = (find_passes_with_nulls(rng, rate, null_rate) for _ in range(trial_count))
        counts = Counter(rule for rules in trials for rule in rules)
        print(f"{rate=}, {null_rate=}:", {rule: n / trial_count for rule, n in counts.items()})
    for rate, bound, duration in [(0.6, 0.6, 1), (0.6, 0.6, 2), (0.6, 0.6, 100), (0.9, 0.7, 1)]:
        looks = [find_early_passes(rng, rate, bound, duration) for _ in range(trial_count // 2)]
        print(f"{rate=}, {bound=}, failures take {duration} times as long:")
        for rule in sorted(set().union(*looks)):
            fractions = [item[rule] for item in looks if rule in item]
            share, median = len(fractions) / len(looks), np.median(fractions)
            print(f"  {rule}: passes {share:.1%}, after {median:.0%} of the workers")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 2000)
