"""Adds random copies to runs with branch effects, and prints how the width and coverage change."""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from typing import Any

import numpy as np
from numpy.random import Generator

import forkline
from calibration.score_designs import Effects, Records, ScoreDesign, draw_design
from forkline.results import Interval

Scores = list[dict[str, Any]]

_FIRST_DESIGN_SEED = 9000  # the rules were not tuned on these designs
_FORKED = partial(ScoreDesign, Effects(branch=0.3, noise=0.5), score="pass_fail")
COPY_DESIGNS = {
    "private": _FORKED((6,) * 8, own_count=30),
    "uneven": _FORKED((20, 8, 6, 4, 3, 2, 1), own_count=20),
    "core": _FORKED((6,) * 8, shared_count=60, own_count=10),
    "shared": _FORKED((3,) * 8, shared_count=150, own_count=0),
}


def _select_records(scores: Scores, rng: Generator) -> Scores:
    """Return all records, or a random part of them."""
    count = rng.choice([len(scores), rng.integers(1, len(scores))])
    return [scores[index] for index in rng.permutation(len(scores))[:count]]


def _copy_parts(scores: Scores, rng: Generator) -> Scores:
    share = rng.uniform(0.2, 0.9)
    parts = (dict(item for item in row.items() if rng.random() < share) for row in scores)
    return [part for part in parts if part]


def _merge_scores(scores: Scores, _: Generator) -> Scores:
    return [{test: score for row in scores for test, score in row.items()}]


def _scatter_scores(scores: Scores, rng: Generator) -> Scores:
    items = list(_merge_scores(scores, rng)[0].items())
    parts = np.array_split(rng.permutation(len(items)), min(len(items), len(scores)))
    return [dict(items[index] for index in part) for part in parts]


COPY_KINDS: dict[str, Callable[[Scores, Generator], Scores]] = {
    "whole": lambda scores, _: scores,
    "partial": _copy_parts,
    "merged": _merge_scores,
    "scattered": _scatter_scores,
}
# A retry fork, a branch for each copy, beside the trunk, another snapshot, and no lineage.
OUTSIDE_LINEAGES = [["snapshot", "setup", "retry"], ["snapshot", "setup"], ["snapshot"], ["x"], []]


def draw_copies(records: Records, kind: str, is_inside: bool, rng: Generator) -> Records:
    """Return copies of `records` under new worker IDs.

    They have one of OUTSIDE_LINEAGES, or with `is_inside` each has that of a random record.
    """
    lineages = [item["lineage"] for item in records]
    if not is_inside:
        lineages = [OUTSIDE_LINEAGES[rng.integers(len(OUTSIDE_LINEAGES))]]
    copies = COPY_KINDS[kind](_select_records([item["scores"] for item in records], rng), rng)
    evidence = {id(item["scores"]): item["evidence"] for item in records}  # of a whole copy
    return [
        {"worker_id": f"copy{n}", "lineage": lineages[rng.integers(len(lineages))]}
        | {"scores": row, "evidence": evidence.get(id(row), records[0]["evidence"])}
        for n, row in enumerate(copies)
    ]


def compute_gate_interval(records: Records) -> Interval:
    """Return the interval that a gate uses."""
    interval = forkline.pool(records).interval
    assert interval
    return interval


def measure_copies(
    design: ScoreDesign, kind: str, is_inside: bool, trial_count: int, seed: int = 0
) -> tuple[np.ndarray, float]:
    """Return each trial's width with copies over that without, and the coverage with them."""
    rng, ratios, covered_count = np.random.default_rng(seed), [], 0
    for _ in range(trial_count):
        records = design.draw_records(rng, design.draw_test_effects(rng))
        before = compute_gate_interval(records)
        after = compute_gate_interval(records + draw_copies(records, kind, is_inside, rng))
        ratios.append((after.upper - after.lower) / (before.upper - before.lower))
        covered_count += after.lower <= design.true_value <= after.upper
    return np.array(ratios), covered_count / trial_count


def measure_random_design(seed: int) -> list[float]:
    """Return the width with copies over that without, for each placement and kind, in one run."""
    design = replace(draw_design(seed), repeat_count=1, reexecuted_count=0, cluster_weights=())
    rng = np.random.default_rng(seed)
    records = design.draw_records(rng, design.draw_test_effects(rng))
    copies = [draw_copies(records, *item[::-1], rng) for item in product((False, True), COPY_KINDS)]
    intervals = [compute_gate_interval(records + item) for item in [[], *copies]]
    before, *widths = (item.upper - item.lower for item in intervals)
    return [width / before for width in widths]


def _format_cell(trial_count: int, cell: tuple[str, bool, str]) -> str:
    name, is_inside, kind = cell
    ratios, coverage = measure_copies(COPY_DESIGNS[name], kind, is_inside, trial_count)
    return f"{ratios.min():.2f}, {np.median(ratios):.2f}, {100 * coverage:.0f}%"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m calibration.score_copies", description=__doc__)
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    rows = list(product(COPY_DESIGNS, (False, True)))
    print(f"| Run | Copies | {' | '.join(COPY_KINDS)} |\n|---|---|{'---|' * len(COPY_KINDS)}")
    with ProcessPoolExecutor(args.processes) as executor:
        format_cell = partial(_format_cell, args.trials)
        cells = executor.map(format_cell, [(*row, kind) for row in rows for kind in COPY_KINDS])
        for name, is_inside in rows:
            texts = " | ".join(next(cells) for _ in COPY_KINDS)
            print(f"| `{name}` | {'inside' if is_inside else 'outside'} | {texts} |", flush=True)
        seeds = range(_FIRST_DESIGN_SEED, _FIRST_DESIGN_SEED + args.trials)
        ratios = np.array(list(executor.map(measure_random_design, seeds, chunksize=10)))
    for name, columns in zip(("outside", "inside"), np.split(ratios.T, 2), strict=True):
        texts = " | ".join(
            f"{row.min():.2f}, {np.median(row):.2f}, {np.mean(row < 0.98):.0%} below 0.98"
            for row in columns
        )
        print(f"| Random designs | {name} | {texts} |")


if __name__ == "__main__":
    main()
