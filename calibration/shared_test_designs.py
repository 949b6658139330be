"""Workers that share most of their tests, and whose evidence may depend on their scores.

Scores are Gaussian with the variance 1 and the true value 0, or else pass above 0.
"""

import itertools
import random
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from scipy import sparse, stats

from calibration.model import build_incidence
from forkline.pooling.numerics.arrays import Floats, Integers


@dataclass(frozen=True)
class SharedTests:
    """A slope is the change of a count for each standard deviation of the worker's effect."""

    worker_count: int = 128
    fork_count: int = 16  # 0 for workers without forks
    shared_count: int = 180
    private_count: int = 20
    pool_size: int = 0  # if set, each worker draws its shared tests from so many
    has_fork_pools: bool = False  # each fork has shared tests of its own
    fork_test_count: int = 0  # further tests that only a fork's workers share
    worker_stddev: float = 0.5
    fork_stddev: float = 0.0
    private_slope: float = 0.0
    shared_slope: float = 0.0
    fork_test_slope: float = 0.0
    correlation: float = 1.0  # of the counts and re-executions with the effects
    reexecuted_share: float = 0.0  # the shards with the highest effects run again
    execution_count: int = 2
    execution_stddev: float = 0.01
    omitted_count: int = 0  # the most private tests that a further execution lacks
    further_count: int = 0  # of the tests that a further execution has of its own
    changes_fork: bool = False  # a further execution runs in a random fork
    keeps_worker_id: bool = False
    prompt_shares: tuple[float, ...] = ()  # of the workers; the rest have no prompt
    prompt_stddev: float = 0.0
    prompt_counts: tuple[int, int] = (0, 0)  # further prompts of a worker, and of the run
    example_counts: tuple[int, int] = (0, 0)  # of a worker, and of the run; they have no effect
    has_test_prompts: bool = False
    setup_count: int = 0  # observations that all workers share
    sibling_observation_count: int = 0  # that pairs of workers share
    observation_count: int = 0
    observation_slope: float = 0.0
    repeat_count: int = 1  # samples of each test, which add no precision
    has_sample_precisions: bool = False  # the precisions count those samples as independent
    is_flat: bool = False
    is_pass_fail: bool = False
    has_scores: bool = False

    @property
    def true_value(self) -> float:
        return 0.5 if self.is_pass_fail else 0.0


class Layout:
    """One draw of the evidence of a design, and of the effects that it depends on."""

    def __init__(self, design: SharedTests, rng: np.random.Generator) -> None:
        self.design, self._rng, self._counter = design, rng, itertools.count(1)
        self.forks = np.arange(design.worker_count) % (design.fork_count or design.worker_count)
        fork_scores = rng.normal(size=(2, self.forks.max() + 1))
        self._fork_effects = design.fork_stddev * fork_scores[0]
        worker_scores = rng.normal(size=(2, design.worker_count))
        self._worker_effects = design.worker_stddev * worker_scores[0]
        loadings = np.array([design.correlation, np.sqrt(1 - design.correlation**2)])
        fork_traits = loadings @ fork_scores
        traits = design.worker_stddev * (loadings @ worker_scores)
        traits += design.fork_stddev * fork_traits[self.forks]
        traits /= np.hypot(design.worker_stddev, design.fork_stddev) or 1.0
        if not traits.any():
            traits = worker_scores[1]
        tests = self._draw_tests(traits, fork_traits)
        is_reexecuted = traits * np.sign(design.reexecuted_share or 1) > stats.norm.isf(
            abs(design.reexecuted_share)
        )
        repeated = np.repeat(np.flatnonzero(is_reexecuted), design.execution_count - 1)
        self.shards = np.r_[np.arange(design.worker_count), repeated]
        omitted_counts = rng.integers(design.omitted_count + 1, size=len(repeated))
        tests += [
            np.r_[
                tests[shard][: len(tests[shard]) - count], self._allocate_ids(design.further_count)
            ]
            for shard, count in zip(repeated, omitted_counts, strict=True)
        ]
        self.tests = tests
        self.incidence: sparse.csr_array = build_incidence(tests)
        shares = np.cumsum(design.prompt_shares)
        self._prompts = np.searchsorted(shares, rng.random(design.worker_count))
        self._traits = traits
        self._execution_forks = self.forks[self.shards]
        if design.changes_fork:
            self._execution_forks[design.worker_count :] = rng.choice(self.forks, len(repeated))
        self._held_prompts = np.zeros((design.worker_count, 0), np.int64)
        if design.prompt_counts[0]:
            keys = rng.random((design.worker_count, design.prompt_counts[1]))
            self._held_prompts = np.argsort(keys)[:, : design.prompt_counts[0]]

    def _allocate_ids(self, count: float) -> Integers:
        return (next(self._counter) << 24) + np.arange(max(0, round(count)))

    def _draw_tests(self, traits: Floats, fork_traits: Floats) -> list[Integers]:
        design, tests = self.design, []
        pool_size = design.pool_size or design.shared_count + 3 * abs(design.shared_slope)
        pools = [self._allocate_ids(pool_size) for _ in fork_traits]
        fork_tests = [
            self._allocate_ids(design.fork_test_count + design.fork_test_slope * trait)
            for trait in fork_traits
        ]
        for fork, trait in zip(self.forks, traits, strict=True):
            pool = pools[fork * design.has_fork_pools]
            count = min(len(pool), round(design.shared_count + design.shared_slope * trait))
            shared = self._rng.choice(pool, count, False) if design.pool_size else pool[:count]
            private = self._allocate_ids(design.private_count + design.private_slope * trait)
            tests.append(np.concatenate([shared, fork_tests[fork], private]))
        return tests

    def build_records(self, values: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """Return a record with the evidence of each execution, and the fields in `values`."""
        design, records = self.design, []
        setup, examples = map(self._allocate_ids, (design.setup_count, design.example_counts[1]))
        pairs = [self._allocate_ids(design.sibling_observation_count) for _ in self.forks[::2]]
        held_examples = [
            self._rng.choice(examples, design.example_counts[0], False) for _ in self.forks
        ]
        for index, (shard, tests) in enumerate(zip(self.shards.tolist(), self.tests, strict=True)):
            count = design.observation_count + design.observation_slope * self._traits[shard]
            prompts = [f"p{item}" for item in tests.tolist() * design.has_test_prompts]
            prompts += [f"e{item}" for item in held_examples[shard].tolist()]
            prompts += [f"part{item}" for item in self._held_prompts[shard].tolist()]
            if self._prompts[shard] < len(design.prompt_shares):
                prompts.append(f"system{self._prompts[shard]}")
            observations = np.concatenate([setup, pairs[shard // 2], self._allocate_ids(count)])
            evidence = {
                "test_case": [] if design.has_scores else [f"t{item}" for item in tests.tolist()],
                "prompt": prompts,
                "observation": [f"o{item}" for item in observations.tolist()],
                "base_model": ["model"],
            }
            evidence = {kind: ids for kind, ids in evidence.items() if ids}
            subtree = shard // (design.fork_count or 1)
            path = [
                f"f{self._execution_forks[index]}",
                *(str(subtree >> level & 1) for level in range(3)),
            ]
            records.append(
                values[index]
                | {
                    "worker_id": f"w{shard if design.keeps_worker_id else index}",
                    "lineage": ["snapshot", *path * bool(design.fork_count)],
                    "evidence": [*itertools.chain(*evidence.values())]
                    if design.is_flat
                    else evidence,
                }
            )
        return records

    def draw_scores(self) -> Floats:
        """Return the score of each entry of `incidence`. Each call draws the effects' mean anew."""
        design, rng = self.design, self._rng
        worker_effects, fork_effects = (
            effects - effects.mean() + rng.normal(0, stddev / np.sqrt(len(effects)))
            for effects, stddev in (
                (self._worker_effects, design.worker_stddev),
                (self._fork_effects, design.fork_stddev),
            )
        )
        prompt_effects = np.r_[rng.normal(0, design.prompt_stddev, len(design.prompt_shares)), 0]
        effects = worker_effects + prompt_effects[self._prompts]
        part_effects = rng.normal(0, design.prompt_stddev, design.prompt_counts[1])
        effects = (effects + part_effects[self._held_prompts].sum(axis=1))[self.shards]
        effects = rng.normal(effects + fork_effects[self._execution_forks], design.execution_stddev)
        scores = rng.normal(size=self.incidence.shape[1])[self.incidence.indices]
        scores += np.repeat(effects, np.diff(self.incidence.indptr))
        return (scores > 0).astype(np.float64) if design.is_pass_fail else scores


def draw_design(seed: int) -> SharedTests:
    """Return a design in which 70% to 95% of a worker's tests are shared."""
    choose = (generator := random.Random(seed)).choice
    test_count, shared_fraction = choose([40, 100, 200]), choose([0.7, 0.9, 0.9, 0.95])
    shared_count = round(test_count * shared_fraction)
    private_count, sign = test_count - shared_count, choose([-1, 1])
    fork_count, has_scores = choose([0, 8, 12, 32]), generator.random() < 0.3
    design = SharedTests(
        worker_count=choose([48, 100, 250]),
        fork_count=fork_count,
        shared_count=shared_count,
        private_count=private_count,
        pool_size=round(shared_count * choose([0, 0, 1.1, 3, 12])),
        worker_stddev=choose([0.05, 0.15, 0.5]),
        fork_stddev=choose([0, 0, 0.2]) * bool(fork_count),
        private_slope=sign * private_count * choose([0, 0.1, 0.3]),
        correlation=choose([1, 1, 0.5, 0.2]),
        reexecuted_share=sign * choose([0, 0.05, 0.3]),
        execution_count=choose([2, 2, 4]),
        execution_stddev=choose([0.005, 0.05]),
        omitted_count=choose([0, 0, private_count // 2]),
        keeps_worker_id=generator.random() < 0.2,
        is_pass_fail=generator.random() < 0.25,
        has_scores=has_scores,
    )
    if has_scores:
        return design
    prompt_count, main_share = choose([0, 0, 3, 7, 20]), choose([0, 0, 0.9])
    shares = np.full(prompt_count, (1 - main_share) / max(1, prompt_count))
    shares[:1] += main_share
    return replace(
        design,
        prompt_shares=tuple(shares.tolist()),
        prompt_stddev=choose([0.1, 0.4]),
        example_counts=choose([(0, 0), (0, 0), (0, 0), (20, 30)]),
        has_test_prompts=generator.random() < 0.3,
        setup_count=choose([0, 0, 60]),
        sibling_observation_count=choose([0, 0, 150]),
        observation_count=choose([0, test_count, 400]),
        observation_slope=choose([0, sign * 10]),
        repeat_count=1 if design.is_pass_fail else choose([1, 1, 4]),
        is_flat=generator.random() < 0.7,
    )


def draw_irregular_design(seed: int) -> SharedTests:
    """Return `draw_design` with unequal executions, overlapping prompts or repeats."""
    design, choose = draw_design(seed), random.Random(f"irregular {seed}").choice
    if design.has_scores or seed % 3 == 0:
        return replace(
            design,
            reexecuted_share=choose([-0.3, -0.1, 0.1, 0.3]),
            execution_count=choose([2, 3, 5]),
            omitted_count=choose([0, design.private_count // 2, design.private_count - 1]),
            further_count=choose([0, 0, design.private_count // 5]),
            changes_fork=choose([False, bool(design.fork_count)]),
            keeps_worker_id=False,
        )
    if seed % 3 == 1:
        return replace(design, repeat_count=choose([2, 5, 12]), has_sample_precisions=True)
    counts, shares = choose([((2, 5), ()), ((3, 4), ()), ((4, 12), ()), ((0, 0), (0.3, 0.25))])
    return replace(
        design,
        pool_size=round(design.shared_count * choose([1.5, 2.5, 6])),
        prompt_shares=shares,
        prompt_counts=counts,
        is_flat=True,
    )
