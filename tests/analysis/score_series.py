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


def build_worker_runs(
    rates: Sequence[float], design: str, is_bounded: bool = True
) -> dict[str, list[dict[str, Any]]]:
    """Return runs in which 16 workers cover 160 tests. `design` gives the tests of a worker."""
    generator = random.Random(1)

    def list_tests(worker: int) -> Sequence[int]:
        return {
            "private": [*range(80), *range(80 + 5 * worker, 85 + 5 * worker)],
            "sampled": generator.sample(range(160), 75),
            "replicated": range(160),
        }[design]

    def draw_score(rate: float) -> float:
        return int(generator.random() < rate) if is_bounded else generator.gauss(rate, 0.5)

    return {
        str(index): [
            {"worker_id": f"w{x}", "scores": {f"t{n}": draw_score(rate) for n in list_tests(x)}}
            for x in range(16)
        ]
        for index, rate in enumerate(rates)
    }


def remove_low_scores(records: Sequence[dict[str, Any]]) -> list[dict[str, Any]]:
    return [x | {"scores": {k: v for k, v in x["scores"].items() if v > 0.3}} for x in records]
