"""Designs drawn at random, which the method was not tuned on. A seed fixes a design."""

from dataclasses import replace
from typing import cast, get_args

import numpy as np

from calibration import designs
from calibration.model import Scenario, Scores, Worker

# Below this many independent skewed scores, the coverage of a mean depends on the tail's shape.
MIN_SKEWED_SAMPLE_COUNT = 100


def draw_design(seed: int) -> tuple[Scenario, str]:
    """Return the design of `seed`, and a description of it."""
    rng = np.random.default_rng([seed, 1])
    count, size = int(rng.choice([3, 6, 12, 40, 150])), int(rng.choice([1, 5, 20, 100]))
    overlap, workers = _draw_overlap(rng, count, size)
    tree, workers = _draw_tree(rng, workers)
    scores = cast(Scores, str(rng.choice(get_args(Scores))))
    item_count = sum(len(worker.items) for worker in workers)
    if scores in ("exponential", "lognormal", "graded"):
        sharing = item_count if overlap in ("disjoint", "uneven") else size
        scores = scores if sharing >= MIN_SKEWED_SAMPLE_COUNT else "gaussian"
    scenario = Scenario(workers, scores, true_value=0.9 if scores == "graded" else 0.6)
    description = f"{len(workers)} workers of {size}, {overlap}, {tree}, {scores}"
    if scores == "graded":
        return replace(scenario, score_range=(0, 1) if rng.random() < 0.5 else None), description
    if scores != "pass_fail" and rng.random() < 0.3:
        scenario.workers = designs.vary_stddev(workers, rng.choice([2, 10]))
        description += ", unequal variances"
    stddevs = rng.choice([0, 0, 0.02, 0.08], 4)
    if rng.random() < 0.2 and overlap != "repeated" and count >= 12:
        scenario.workers = designs.assign_prompts(scenario.workers, int(rng.integers(3, 7)))
        description += ", prompts"
    elif overlap != "repeated":
        stddevs[3] = 0
    if tree == "flat":
        stddevs[:2] = 0
    scenario.fork_stddevs, scenario.worker_stddev = tuple(stddevs[:2]), stddevs[2]
    scenario.group_stddev = stddevs[3]
    return scenario, f"{description}, effects {stddevs.tolist()}"


def _draw_overlap(rng: np.random.Generator, count: int, size: int) -> tuple[str, list[Worker]]:
    name = str(rng.choice(["disjoint", "uneven", "core", "groups", "pool", "repeated"]))
    shared = min(size - 1, int(size * rng.choice([0.3, 0.6, 0.9])))
    if name == "uneven":
        sizes = np.ceil(size * rng.lognormal(0, 1.5, count)).astype(int).clip(1, 3000)
        return name, [designs.build_independent(1, each)[0] for each in sizes]
    if name == "core":
        return name, designs.build_group(count, shared, size - shared)
    if name == "groups":
        sizes = 1 + rng.multinomial(count, rng.dirichlet(np.ones(rng.integers(2, 9))))
        return name, designs.build_branches(sizes.tolist(), shared, size - shared)
    if name == "pool":
        pool_size = size * int(rng.choice([3, 30]))
        return name, designs.sample_pool(count, pool_size, [size], rng.choice([0, 1]))
    if name == "repeated":
        shards = designs.build_independent(max(3, count // 5), size)
        return name, designs.repeat_workers(shards, int(rng.integers(2, 9)))
    return name, designs.build_independent(count, size)


def _draw_tree(rng: np.random.Generator, workers: list[Worker]) -> tuple[str, list[Worker]]:
    name = str(rng.choice(["flat", "balanced", "unbalanced"]))
    if name == "flat":
        return name, designs.flatten_lineage(workers)
    branch_count = min(len(workers), int(rng.choice([2, 4, 8, 20])))
    if name == "balanced":
        return f"{branch_count} {name} branches", designs.assign_tree(workers, branch_count, 3)
    branches = rng.choice(branch_count, len(workers), p=rng.dirichlet(np.full(branch_count, 0.7)))
    branches[:branch_count] = np.arange(branch_count)
    return f"{branch_count} {name} branches", [
        replace(worker, path=(*designs.ROOT, int(branch), int(rng.integers(3))))
        for worker, branch in zip(workers, branches, strict=True)
    ]
