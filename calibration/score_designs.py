"""Runs of per-test scores with a known true value: a latent Gaussian model on a fixed layout."""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, Literal

import numpy as np
from scipy import special

import forkline
from forkline.pooling.numerics.arrays import Floats, Integers

Records = list[dict[str, Any]]
_ZIPF_CATALOG_SIZE = 600


@dataclass(frozen=True)
class Effects:
    """Standard deviations of the latent effects."""

    test: float = 1.0
    cluster: float = 0.0
    branch: float = 0.0
    subfork: float = 0.0
    worker: float = 0.0
    prompt: float = 0.0
    model: float = 0.0  # of a base model, crossed with the prompts
    interaction: float = 0.0  # of a test in a branch
    noise: float = 0.0  # of one attempt

    @property
    def total(self) -> float:
        return math.hypot(*vars(self).values())


@dataclass(frozen=True)
class ScoreDesign:
    """Which worker scores which tests, how scores arise, and which statistic is measured."""

    effects: Effects = Effects()
    branch_sizes: tuple[int, ...] = (4,) * 8  # in workers
    # tree: two subforks in each branch. flat: one snapshot. The last two ignore `branch_sizes`.
    lineage: Literal["tree", "flat", "none"] = "tree"
    stray_count: int = 0  # of the workers, these are in a fork beside the trunk
    branch_depth: int | None = None
    shared_count: int = 0  # tests that every worker holds
    own_count: int = 10  # further tests of each worker
    # private: no other worker has them. seeds: each branch has the same. zipf: drawn by popularity.
    layout: Literal["private", "seeds", "zipf"] = "private"
    cluster_weights: tuple[float, ...] = ()
    are_clusters_sharded: bool = False  # consecutive tests, and so workers, share a cluster
    prompt_count: int = 0
    model_count: int = 0
    repeat_count: int = 1
    reexecuted_count: int = 0
    clone_count: int = 0  # exact copies of the first worker
    score: Literal["gaussian", "pass_fail", "graded", "lognormal"] = "gaussian"
    rate: float = 0.7  # the mean of bounded scores
    slice_stride: int = 0  # if positive, only every so many tests are measured
    statistic: Literal["mean", "pass_at_2", "pass_hat_2", "difference", "all_tests"] = "mean"
    # For the last two statistics: the second run's rate, the correlation of the runs' test and
    # cluster effects, and how far its tests are shifted among the workers and off the end.
    other_rate: float = 0.65
    correlation: float = 1.0
    offset: int = 0
    max_width_ratio: float = 1.5

    @cached_property
    def branches(self) -> Integers:
        """The branch of each worker."""
        return np.repeat(np.arange(len(self.branch_sizes)), self.branch_sizes)

    @cached_property
    def shards(self) -> list[Integers]:
        """The tests of each worker."""
        rng, shards = np.random.default_rng(0), []
        popularity = 1 / np.arange(1, _ZIPF_CATALOG_SIZE + 1)
        for worker, branch in enumerate(self.branches):
            first = worker - np.searchsorted(self.branches, branch) * (self.layout == "seeds")
            own = first * self.own_count + np.arange(self.own_count)
            if self.layout == "zipf":
                own = np.unique(
                    rng.choice(len(popularity), len(own), p=popularity / popularity.sum())
                )
            shards.append(np.r_[: self.shared_count, self.shared_count + own])
        return shards

    @cached_property
    def clusters(self) -> Integers:
        """The cluster of each test."""
        test_count = max(shard.max() for shard in self.shards) + 1 + self.offset
        ends = np.cumsum(self.cluster_weights or [1]) / sum(self.cluster_weights or [1])
        clusters = np.searchsorted(ends, (np.arange(test_count) + 0.5) / test_count)
        return (
            clusters
            if self.are_clusters_sharded
            else np.random.default_rng(0).permutation(clusters)
        )

    @property
    def options(self) -> dict[str, Any]:
        """The keyword arguments of `forkline.pool`."""
        return {
            "score_range": (0, 1) if self.score == "graded" else None,
            "branch_depth": self.branch_depth,
            "cluster_by": "repo" if self.cluster_weights else None,
            "where": {"suite": "0"} if self.slice_stride else None,
        }

    @property
    def true_value(self) -> float:
        if self.statistic in ("difference", "all_tests"):
            return self.rate - self.other_rate if self.score in ("pass_fail", "graded") else 0.0
        if self.statistic != "mean":
            return self._compute_repeated_rate()
        if self.score == "lognormal":
            return math.exp(self.effects.total**2 / 2)
        return 0.0 if self.score == "gaussian" else self.rate

    def _compute_repeated_rate(self) -> float:
        """Two attempts are in one worker if it repeats its tests, and otherwise in two branches."""
        total, effects = self.effects.total, self.effects
        persistent = math.hypot(effects.test, effects.cluster)
        if self.repeat_count > 1:
            persistent = math.sqrt(total**2 - effects.noise**2)
        points, weights = np.polynomial.hermite_e.hermegauss(80)
        fresh = math.sqrt(total**2 - persistent**2)
        rates = special.ndtr((special.ndtri(self.rate) * total - persistent * points) / fresh)
        both = float(weights @ rates**2 / weights.sum())
        return both if self.statistic == "pass_hat_2" else 2 * self.rate - both

    def measure_trial(
        self, rng: np.random.Generator, confidence: float
    ) -> tuple[float, float, float]:
        """Draw the scores, and return the statistic's estimate and bounds."""
        test_effects = self.draw_test_effects(rng)
        records = self.draw_records(rng, test_effects)
        summary: Any
        if self.statistic in ("difference", "all_tests"):
            other_effects = self.correlation * test_effects
            other_effects += math.sqrt(1 - self.correlation**2) * self.draw_test_effects(rng)
            other = self.draw_records(rng, other_effects, is_other=True)
            summary = forkline.compare(records, other, confidence, **self.options)
            summary = summary.all_tests if self.statistic == "all_tests" else summary
            return summary.difference, summary.interval.lower, summary.interval.upper
        summary = forkline.pool(records, confidence, **self.options)
        if self.statistic != "mean":
            rates = summary.repeated_pass_rates[0]
            summary = rates.pass_at_k if self.statistic == "pass_at_2" else rates.pass_hat_k
        return summary.estimate, summary.interval.lower, summary.interval.upper

    def draw_test_effects(self, rng: np.random.Generator) -> Floats:
        """Return the sum of each test's and its cluster's effect."""
        cluster_effects = rng.normal(0, self.effects.cluster, self.clusters.max() + 1)
        return rng.normal(0, self.effects.test, len(self.clusters)) + cluster_effects[self.clusters]

    def draw_records(
        self, rng: np.random.Generator, test_effects: Floats, *, is_other: bool = False
    ) -> Records:
        """Return one run in the public record format."""
        effects, count = self.effects, len(self.branches)
        workers, layout_rng = np.arange(count), np.random.default_rng(1)
        prompts = layout_rng.permutation(count) % max(1, self.prompt_count)
        models = layout_rng.permutation(count) % max(1, self.model_count)
        levels = [
            (effects.branch, self.branches),
            (effects.subfork, 2 * self.branches + workers % 2),
            (effects.worker, workers),
            (effects.prompt, prompts),
            (effects.model, models),
        ]
        shifts = sum(rng.normal(0, stddev, 2 * count)[groups] for stddev, groups in levels)
        interactions = rng.normal(
            0, effects.interaction, (len(self.branch_sizes), len(test_effects))
        )
        records = []
        for worker in [*range(count), *range(self.reexecuted_count)]:
            tests, branch = self.shards[worker] + self.offset * is_other, self.branches[worker]
            latent = test_effects[tests] + interactions[branch, tests] + np.asarray(shifts)[worker]
            latent = latent[:, None] + rng.normal(0, effects.noise, (len(tests), self.repeat_count))
            scores = self.convert_latent(latent, self.other_rate if is_other else self.rate)
            evidence = {"prompt": [f"p{prompts[worker]}"], "base_model": [f"m{models[worker]}"]}
            records.append(self._build_record(worker, tests, scores) | {"evidence": evidence})
            if self.statistic == "pass_hat_2":  # It is exact only over declared trials.
                records[-1]["trial"] = str(worker)
        return records + [records[0] | {"worker_id": f"clone{n}"} for n in range(self.clone_count)]

    def convert_latent(self, latent: Floats, rate: float) -> Floats:
        """Return the scores of `latent` values, with the mean `rate` if they are bounded."""
        if self.score == "pass_fail":
            return (latent < special.ndtri(rate) * self.effects.total).astype(np.float64)
        if self.score == "graded":
            return np.asarray(
                special.ndtr(latent + special.ndtri(rate) * math.hypot(1, self.effects.total))
            )
        return np.exp(latent) if self.score == "lognormal" else latent

    def _build_record(self, worker: int, tests: Integers, scores: Floats) -> dict[str, Any]:
        lineage = ["snapshot", "setup", f"branch{self.branches[worker]}", f"subfork{worker % 2}"]
        lineage = lineage[: {"tree": 4, "flat": 1, "none": 0}[self.lineage]]
        names = [f"test{test}" for test in tests.tolist()]
        values = scores.tolist() if self.repeat_count > 1 else scores[:, 0].tolist()
        record = {
            "worker_id": f"w{worker}",
            "lineage": ["snapshot", "retry"] if worker < self.stray_count else lineage,
            "scores": dict(zip(names, values, strict=True)),
        }
        if self.cluster_weights or self.slice_stride:
            record["tags"] = {
                name: {
                    "repo": str(self.clusters[test]),
                    "suite": str(test % (self.slice_stride or 1)),
                }
                for name, test in zip(names, tests.tolist(), strict=True)
            }
        return record


def draw_design(seed: int) -> ScoreDesign:
    """Return a random design in which every effect can be measured."""
    rng = np.random.default_rng(seed)

    def choose(*options: Any) -> Any:
        return options[rng.integers(len(options))]

    def draw_stddev(is_measurable: object) -> float:
        return float(choose(0, 0.1, 0.25, 0.5)) if is_measurable else 0.0

    lineage, branch_count = choose("tree", "tree", "tree", "flat", "none"), choose(2, 3, 5, 8, 16)
    sizes = np.arange(1, branch_count + 1) ** -choose(0.0, 0.0, 1.0, 2.0)
    sizes = np.maximum(1, np.round(sizes / sizes.sum() * choose(16, 40)))
    shared_count, own_count = choose((0, 1), (0, 10), (0, 30), (10, 10), (30, 3), (30, 0))
    cluster_count, is_tree = choose(0, 0, 0, 4, 10, 25), lineage == "tree"
    cluster_weights = np.arange(1, cluster_count + 1) ** -choose(0.0, 1.0)
    prompt_count, model_count = choose(0, 0, 0, 3, 8), choose(0, 0, 0, 0, 4)
    effects = Effects(
        test=choose(0.3, 1.0, 1.0),
        cluster=2 * draw_stddev(cluster_count),
        branch=draw_stddev(is_tree),
        subfork=draw_stddev(is_tree and choose(0, 1)),
        worker=draw_stddev(True),
        prompt=draw_stddev(prompt_count),
        model=draw_stddev(model_count),
        interaction=draw_stddev(is_tree),
        noise=choose(0, 0.3, 1.0),
    )
    design = ScoreDesign(
        effects=effects,
        branch_sizes=tuple(map(int, sizes)),
        lineage=lineage,
        shared_count=shared_count,
        own_count=own_count,
        layout=choose("private", "private", "seeds", "zipf") if own_count > 1 else "private",
        cluster_weights=tuple(cluster_weights),
        are_clusters_sharded=choose(False, True),
        prompt_count=prompt_count,
        model_count=model_count,
        repeat_count=choose(1, 1, 1, 3),
        reexecuted_count=choose(0, 0, 3),
        score=choose("gaussian", "pass_fail", "pass_fail", "graded"),
        rate=choose(0.5, 0.7, 0.9, 0.97),
        statistic=choose("mean", "mean", "mean", "difference"),
        correlation=choose(0.5, 0.9, 1.0),
        max_width_ratio=math.inf,
    )
    return replace(design, other_rate=design.rate - choose(0, 0.05))
