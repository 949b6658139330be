"""Runs of pass/fail scores on one suite."""

import random
from collections.abc import Sequence
from typing import Any

LANGUAGES = ["go", "python", "rust", "c"]


def build_record(scores: Sequence[Any], first_index: int = 0) -> dict[str, Any]:
    """Return a record with the tests t0, t1, ..., whose language cycles through `LANGUAGES`."""
    indexes = range(first_index, first_index + len(scores))
    return {
        "worker_id": "w",
        "scores": {f"t{index}": score for index, score in zip(indexes, scores, strict=True)},
        "tags": {f"t{index}": {"language": LANGUAGES[index % 4]} for index in indexes},
    }


def draw_scores(rate: float, seed: int, test_count: int = 400) -> list[int]:
    generator = random.Random(seed)
    return [int(generator.random() < rate) for _ in range(test_count)]


def build_runs(rates: Sequence[float], test_count: int = 400) -> dict[str, list[dict[str, Any]]]:
    """Return independent runs with the names 0, 1, ..."""
    return {
        str(index): [build_record(draw_scores(rate, index, test_count))]
        for index, rate in enumerate(rates)
    }
