"""Scored records for the tests of the per-test method."""

import random
from collections.abc import Sequence
from typing import Any

from forkline.results import Interval

Records = list[dict[str, Any]]


def build_record(worker: object, scores: dict[str, Any], *lineage: str, **fields: Any):
    return {"worker_id": f"w{worker}", "lineage": list(lineage), "scores": scores, **fields}


def name_scores(values: Sequence[Any], first: int = 0) -> dict[str, Any]:
    return {f"t{first + index}": value for index, value in enumerate(values)}


def declare_trials(records: Records) -> Records:
    """Return `records` with a trial of its own for each."""
    return [record | {"trial": str(index)} for index, record in enumerate(records)]


def get_bounds(interval: Interval) -> tuple[float, float]:
    return interval.lower, interval.upper


def get_width(interval: Interval) -> float:
    return interval.upper - interval.lower


def draw_run(rng: random.Random) -> Records:
    """Return a run with every feature, built with exactly rounded arithmetic only."""

    def draw_index(count: int) -> int:
        return int(count * rng.random())

    test_count, depth, max_repeat_count = 2 + draw_index(40), draw_index(4), 1 + draw_index(3)
    records = []
    for _ in range(1 + draw_index(24)):
        tests = sorted({f"t{draw_index(test_count)}" for _ in range(draw_index(16))} | {"t0"})
        scores = {
            test: {"score": [rng.random() < 0.6 for _ in range(1 + draw_index(max_repeat_count))]}
            | ({"cost": rng.random() * 3} if draw_index(4) else {})
            for test in tests
        }
        tags = {
            test: {"repo": str((int(test[1:]) + (rng.random() < 0.1)) % 5), "half": str(len(test))}
            for test in tests
            if draw_index(5) or test == "t0"
        }
        lineage = ["snapshot", str(draw_index(4)), str(draw_index(2))][:depth]
        evidence = {
            "prompt": [f"p{draw_index(3)}", f"q{draw_index(2)}"],
            "observation": [f"o{draw_index(12)}" for _ in range(1 + draw_index(9))],
        }
        records.append(build_record(draw_index(18), scores, *lineage, tags=tags, evidence=evidence))
    return records
