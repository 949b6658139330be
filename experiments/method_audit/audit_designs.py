"""Designs of the second method audit, with a known true score."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Literal

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy.special import ndtr, ndtri

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
Scale = Literal["pass_fail", "graded", "gaussian", "lognormal"]


@dataclass
class Execution:
    """One record before its scores are drawn. A repeated `worker_id` is a re-execution."""

    worker_id: str
    lineage: list[str]
    tests: Integers
    repeat_count: int = 1
    prompts: Sequence[str] = ()


Layout = Callable[[Generator, Floats], list[Execution]]  # receives each test's latent easiness


@dataclass(frozen=True)
class Design:
    """A score is `scale` applied to a latent sum of Gaussian effects with these deviations."""

    layout: Layout
    scale: Scale = "pass_fail"
    rate: float = 0.6  # the true score of the bounded scales
    test_stddev: float = 1.0
    noise_stddev: float = 0.0
    fork_stddev: float = 0.0  # of each lineage element but the root
    worker_stddev: float = 0.0
    prompt_stddev: float = 0.0
    cluster_stddev: float = 0.0
    cluster_sizes: Sequence[int] = ()
    unit: float = 1.0
    test_count: int = 6000
    options: dict[str, Any] = field(default_factory=dict)
    gain: float = 0.0  # if not 0, the design compares two runs whose latent means differ by this
    model_stddev: float = 0.0  # of the interaction of a test with a run
    layout_b: Layout | None = None

    def get_truth(self, gain: float = 0.0) -> float:
        """Return the expected score if the latent mean is raised by `gain` deviations."""
        if self.scale in ("pass_fail", "graded"):
            return self.unit * float(ndtr(ndtri(self.rate) + gain))
        return self.unit * (3 + gain if self.scale == "gaussian" else float(np.exp(0.5 + gain)))

    def draw_tests(self, rng: Generator) -> tuple[Floats, Integers]:
        """Return the latent easiness and the cluster of each test."""
        sizes = np.array(self.cluster_sizes or [1] * self.test_count)
        clusters = np.repeat(np.arange(len(sizes)), sizes)
        effects = rng.normal(0, self.cluster_stddev, len(sizes))[clusters]
        return effects + rng.normal(0, self.test_stddev, len(clusters)), clusters

    def draw_scores(
        self, rng: Generator, easiness: Floats, executions: list[Execution], gain: float = 0.0
    ) -> list[Floats]:
        """Return a tests x repeats array for each execution."""
        easiness = easiness + rng.normal(0, self.model_stddev, len(easiness))
        effects: dict[tuple[str, ...], float] = {}
        scores = []
        for execution in executions:
            lineage, prompts = execution.lineage, execution.prompts
            terms = [
                (tuple(lineage[: end + 1]), self.fork_stddev) for end in range(1, len(lineage))
            ]
            terms += [(("worker", execution.worker_id), self.worker_stddev)]
            terms += [
                (("prompt", name), self.prompt_stddev / len(prompts) ** 0.5) for name in prompts
            ]
            shift = sum(effects.setdefault(key, rng.normal(0, stddev)) for key, stddev in terms)
            variance = sum(stddev**2 for _, stddev in terms) + self.model_stddev**2
            variance += self.test_stddev**2 + self.cluster_stddev**2 + self.noise_stddev**2
            noise = rng.normal(0, self.noise_stddev, (len(execution.tests), execution.repeat_count))
            latent = (easiness[execution.tests, None] + shift + noise) / variance**0.5 + gain
            scores.append(self.unit * self._apply_scale(latent, gain))
        return scores

    def _apply_scale(self, latent: Floats, gain: float) -> Floats:
        if self.scale == "pass_fail":
            return (latent + ndtri(self.rate) > 0).astype(float)
        if self.scale == "graded":  # E[Phi(a + Z)] = Phi(a / sqrt(2))
            return np.asarray(ndtr(latent - gain + 2**0.5 * (ndtri(self.rate) + gain)))
        return 3 + latent if self.scale == "gaussian" else np.exp(latent)


def build_layout(
    lineages: Callable[[Generator], list[list[str]]] | list[list[str]],
    shared: int = 0,
    private: int = 0,
    repeat_counts: Sequence[int] = (1,),
    prompts: Callable[[Generator, int], list[str]] = lambda rng, worker: [],
) -> Layout:
    """Give each lineage a worker with the `shared` common tests and `private` tests of its own."""

    def draw_layout(rng: Generator, easiness: Floats) -> list[Execution]:
        return [
            Execution(
                f"w{index}",
                lineage,
                np.r_[:shared, shared + index * private : shared + (index + 1) * private],
                int(rng.choice(repeat_counts)),
                prompts(rng, index),
            )
            for index, lineage in enumerate(lineages(rng) if callable(lineages) else lineages)
        ]

    return draw_layout


def build_branches(*sizes: int) -> list[list[str]]:
    """Return the lineages of top-level branches with `sizes` workers."""
    return [["root", f"f{branch}"] for branch, size in enumerate(sizes) for _ in range(size)]


def build_flat(worker_count: int, *lineage: str) -> list[list[str]]:
    """Return `worker_count` copies of `lineage`."""
    return [list(lineage)] * worker_count


def grow_tree(depth: int, worker_count: int) -> Callable[[Generator], list[list[str]]]:
    """Return a generator of trees in which each level is a Chinese restaurant process."""

    def draw_lineages(rng: Generator) -> list[list[str]]:
        lineages: list[list[str]] = []
        for index in range(worker_count):
            lineage = ["root"]
            for level in range(1, depth + 1):
                peers = [other for other in lineages if other[:level] == lineage]
                choice = rng.integers(len(peers) + 2)
                lineage.append(peers[choice][level] if choice < len(peers) else f"n{index}")
            lineages.append(lineage)
        return lineages

    return draw_lineages


def build_shards(sizes: Sequence[int], *lineage: str, is_sorted: bool = False) -> Layout:
    """Split the tests into shards of `sizes`, in order of easiness if `is_sorted`."""

    def draw_layout(rng: Generator, easiness: Floats) -> list[Execution]:
        order = np.argsort(easiness[: sum(sizes)]) if is_sorted else np.arange(sum(sizes))
        shards = np.split(order, np.cumsum(sizes)[:-1])
        return [Execution(f"w{index}", list(lineage), tests) for index, tests in enumerate(shards)]

    return draw_layout


def build_grid(seed_count: int, shard_count: int, size: int, lineage: str = "seed") -> Layout:
    """Run each shard once for each seed. `lineage` is the level that forks: seed, shard or none."""
    return lambda rng, easiness: [
        Execution(
            f"w{seed}-{shard}",
            {"seed": ["root", f"s{seed}"], "shard": ["root", f"h{shard}"], "none": []}[lineage],
            np.arange(shard * size, (shard + 1) * size),
        )
        for seed in range(seed_count)
        for shard in range(shard_count)
    ]


def build_subsets(lineages: list[list[str]], size: int, test_count: int) -> Layout:
    """Give each worker `size` tests that are drawn from `test_count`."""
    return lambda rng, easiness: [
        Execution(f"w{index}", lineage, rng.choice(test_count, size, replace=False))
        for index, lineage in enumerate(lineages)
    ]


def add_reexecutions(layout: Layout, fraction: float, kept_fraction: float = 1.0) -> Layout:
    """Run a `fraction` of the workers again, on the first `kept_fraction` of their tests."""

    def draw_layout(rng: Generator, easiness: Floats) -> list[Execution]:
        executions = layout(rng, easiness)
        return executions + [
            replace(item, tests=item.tests[: max(1, int(kept_fraction * len(item.tests)))])
            for item in executions
            if rng.random() < fraction
        ]

    return draw_layout


def add_worker(layout: Layout, lineage: list[str], tests: Sequence[int]) -> Layout:
    """Add one worker with `lineage` and `tests`."""
    return lambda rng, easiness: [*layout(rng, easiness), Execution("x", lineage, np.array(tests))]


def assign_prompts(count: int, run_length: int = 1) -> Callable[[Generator, int], list[str]]:
    """Give `count` prompts to the workers in rotation, each to `run_length` workers in a row."""
    return lambda rng, worker: [f"p{worker // run_length % count}"]


REPOSITORIES = (231, 75, 44, 34, 32, 22, 22, 19, 10, 8, 2, 1)  # sizes as in SWE-bench Verified
BY_REPOSITORY = {"cluster_by": "repo"}
SHARDS = build_shards([25] * 12)
ONE_TASK = build_shards([1] * 150)
EVEN_FORKS = build_layout(build_branches(*[4] * 10), 30, 10)
FORKED: dict[str, Any] = {"fork_stddev": 0.25, "noise_stddev": 0.5}
NOISY: dict[str, Any] = {"noise_stddev": 1.0}


def _build_clustered(sizes: Sequence[int], stddev: float, **fields: Any) -> Design:
    fields.setdefault("options", BY_REPOSITORY)
    layout = fields.pop("layout", build_shards(sizes))
    return Design(layout, cluster_sizes=sizes, cluster_stddev=stddev, **fields)


def _build_prompted(lineages: list[list[str]], prompts: Any, stddev: float = 0.3) -> Design:
    return Design(build_layout(lineages, 20, 10, prompts=prompts), prompt_stddev=stddev, **NOISY)


DESIGNS: dict[str, Design] = {
    "shards": Design(SHARDS),
    "shards_under_root": Design(build_shards([25] * 12, "root")),
    "two_shards_under_root": Design(build_shards([150] * 2, "root")),
    "uneven_shards": Design(build_shards(REPOSITORIES)),
    "uneven_shards_under_root": Design(build_shards(REPOSITORIES, "root")),
    "sorted_shards": Design(build_shards([160, 80, 40, 20], is_sorted=True), noise_stddev=0.3),
    "sorted_cost_shards": Design(build_shards([80, 40, 20, 10, 5], is_sorted=True), "lognormal"),
    "shards_at_99": Design(SHARDS, rate=0.99),
    "shards_at_2": Design(SHARDS, rate=0.02),
    "five_tests": Design(build_shards([5])),
    "five_graded": Design(build_shards([5]), "graded", rate=0.8),
    "graded_at_97": Design(build_shards([10] * 3), "graded", rate=0.97),
    "graded_declared": Design(
        build_shards([10] * 3), "graded", 0.97, options={"score_range": (0, 1)}
    ),
    "percentages_at_97": Design(build_shards([10] * 5), rate=0.97, unit=100),
    "one_task": Design(ONE_TASK),
    "one_task_at_98": Design(ONE_TASK, rate=0.98),
    "one_task_under_root": Design(build_shards([1] * 150, "root")),
    "one_task_graded": Design(ONE_TASK, "graded"),
    "one_task_nanounits": Design(ONE_TASK, "gaussian", unit=1e-9),
    "one_task_gigaunits": Design(ONE_TASK, "gaussian", unit=1e9),
    "one_task_costs": Design(ONE_TASK, "lognormal", unit=0.02),
    "one_task_trials": Design(build_grid(4, 40, 1, "none"), **NOISY),
    "one_task_trials_by_task": Design(build_grid(4, 40, 1, "shard"), **NOISY),
    "one_task_trials_graded": Design(build_grid(4, 40, 1, "none"), "graded", **NOISY),
    "two_task_costs": Design(build_shards([2] * 60), "lognormal", unit=0.02),
    "costs_30": Design(build_shards([10] * 3), "lognormal"),
    "costs_300": Design(SHARDS, "lognormal", unit=1e-6),
    "two_seeds": Design(build_grid(2, 1, 200, "none"), **NOISY),
    "three_seeds": Design(build_grid(3, 1, 200, "none"), **NOISY),
    "three_seeds_deterministic": Design(build_grid(3, 1, 200, "none")),
    "five_seeds_with_effects": Design(build_grid(5, 1, 200, "none"), worker_stddev=0.3, **NOISY),
    "seeds_by_shards": Design(build_grid(3, 8, 25, "none"), **NOISY),
    "forked_seeds_by_shards": Design(build_grid(5, 6, 25), **FORKED),
    "unequal_repeats": Design(build_layout(build_flat(12), 0, 15, (1, 2, 10)), **NOISY),
    "unequal_shared_repeats": Design(build_layout(build_flat(8, "root"), 60, 0, (1, 8)), **NOISY),
    "random_subsets": Design(build_subsets(build_flat(30, "root"), 20, 150), **NOISY),
    "sparse_subsets": Design(build_subsets(build_flat(20), 20, 4000), worker_stddev=0.0, **NOISY),
    "worker_effects": Design(build_layout(build_flat(20, "root"), 0, 30), worker_stddev=0.4),
    "reexecuted": Design(add_reexecutions(SHARDS, 0.3), **NOISY),
    "reexecuted_in_part": Design(add_reexecutions(SHARDS, 0.5, 0.1), "gaussian", **NOISY),
    "shards_and_one_retry": Design(add_worker(build_shards([150] * 2), [], [0]), **NOISY),
    "shards_and_stray": Design(add_worker(SHARDS, ["debug"], range(300, 305))),
    "even_forks": Design(EVEN_FORKS, **FORKED),
    "even_forks_at_98": Design(EVEN_FORKS, rate=0.98, fork_stddev=0.5),
    "even_forks_costs": Design(EVEN_FORKS, "lognormal", fork_stddev=0.6),
    "rare_failing_fork": Design(EVEN_FORKS, rate=0.95, fork_stddev=2.0),
    "skewed_forks": Design(EVEN_FORKS, "lognormal", fork_stddev=1.5),
    "log_and_small_worker": Design(build_shards([300, 2], "root")),
    "four_workers_and_stray": Design(add_worker(build_shards([75] * 4, "root"), ["debug"], [300])),
    "forks_and_stray": Design(add_worker(EVEN_FORKS, ["other"], range(40)), **FORKED),
    "forks_and_bare_worker": Design(add_worker(EVEN_FORKS, [], range(40)), **FORKED),
    "forks_and_parent": Design(add_worker(EVEN_FORKS, ["root"], range(40)), **FORKED),
    "two_forks": Design(build_layout(build_branches(10, 10), 20, 20), **FORKED),
    "three_forks": Design(build_layout(build_branches(8, 8, 8), 20, 20), **FORKED),
    "three_forks_no_effect": Design(build_layout(build_branches(8, 8, 8), 20, 20), **NOISY),
    "forks_30_1": Design(build_layout(build_branches(30, 1), 0, 30), **FORKED),
    "forks_30_3": Design(build_layout(build_branches(30, 3), 0, 30), **FORKED),
    "forks_30_1_1_1": Design(build_layout(build_branches(30, 1, 1, 1), 0, 30), **FORKED),
    "forks_20_and_20_singles": Design(build_layout(build_branches(20, *[1] * 20), 0, 30), **FORKED),
    "geometric_forks": Design(build_layout(build_branches(16, 8, 4, 2, 1, 1), 10, 30), **FORKED),
    "geometric_forks_shared": Design(build_layout(build_branches(16, 8, 4, 2, 1), 100), **FORKED),
    "deep_tree": Design(build_layout(grow_tree(5, 40), 20, 20), fork_stddev=0.15, **NOISY),
    "deep_tree_gaussian": Design(build_layout(grow_tree(5, 40), 36, 4), "gaussian", **FORKED),
    "deep_tree_no_effect": Design(build_layout(grow_tree(5, 40), 20, 20), **NOISY),
    "one_task_forks": Design(build_layout(build_branches(*[15] * 8), 0, 1), fork_stddev=0.5),
    "one_test_many_forks": Design(build_layout(build_branches(*[5] * 8), 3), "graded", **FORKED),
    "two_prompts": _build_prompted(build_flat(24, "root"), assign_prompts(2)),
    "five_prompts": _build_prompted(build_flat(30, "root"), assign_prompts(5)),
    "five_prompts_no_effect": _build_prompted(build_flat(30, "root"), assign_prompts(5), 0),
    "prompts_across_forks": _build_prompted(build_branches(*[4] * 8), assign_prompts(4)),
    "prompts_over_forks": _build_prompted(build_branches(*[3] * 12), assign_prompts(4, 9)),
    "prompts_and_system": _build_prompted(
        build_flat(30, "root"), lambda rng, worker: [f"p{worker % 5}", f"own{worker}"], 0.45
    ),
    "prompt_pairs": _build_prompted(
        build_flat(30, "root"), lambda rng, _: [f"p{k}" for k in rng.choice(6, 2, False)], 0.45
    ),
    "prompt_triples": _build_prompted(
        build_flat(40, "root"), lambda rng, _: [f"p{k}" for k in rng.choice(10, 3, False)], 0.6
    ),
    "crossed_prompts": _build_prompted(
        build_flat(36, "root"), lambda rng, worker: [f"p{worker % 6}", f"q{worker // 6}"], 0.45
    ),
    "prompts_on_shards": Design(
        build_layout(build_flat(20), 0, 25, prompts=assign_prompts(5)), prompt_stddev=0.3
    ),
    "repositories": _build_clustered(REPOSITORIES, 0.4),
    "repositories_no_effect": _build_clustered(REPOSITORIES, 0.0),
    "repositories_at_95": _build_clustered(REPOSITORIES, 0.7, rate=0.95),
    "three_clusters": _build_clustered([60] * 3, 0.4),
    "ten_clusters_at_97": _build_clustered([30] * 10, 2.0, rate=0.97),
    "forty_clusters": _build_clustered([8] * 40, 1.0, layout=build_shards([32] * 10)),
    "cluster_costs": _build_clustered([20] * 15, 1.0, scale="lognormal"),
    "clusters_in_forks": _build_clustered([10] * 15, 0.6, layout=build_grid(5, 3, 50), **FORKED),
    "pair_shards": Design(SHARDS, gain=0.12, model_stddev=0.25),
    "pair_one_record": Design(build_shards([300]), gain=0.12, model_stddev=0.25),
    "pair_at_98": Design(SHARDS, rate=0.97, gain=0.3, model_stddev=0.2),
    "pair_one_task": Design(ONE_TASK, gain=0.2, model_stddev=0.25),
    "pair_twenty_tests": Design(build_shards([20]), gain=0.3, model_stddev=0.1),
    "pair_costs": Design(SHARDS, "lognormal", gain=0.1, model_stddev=0.3, unit=1e-4),
    "pair_graded": Design(SHARDS, "graded", gain=0.03, model_stddev=0.2),
    "pair_graded_declared": Design(
        SHARDS, "graded", gain=0.03, model_stddev=0.2, options={"score_range": (0, 1)}
    ),
    "pair_three_seeds": Design(build_grid(3, 1, 200, "none"), gain=0.2, **NOISY),
    "pair_forks": Design(EVEN_FORKS, gain=0.3, model_stddev=0.2, **FORKED),
    "pair_forks_shared": Design(build_grid(6, 1, 150), gain=0.3, model_stddev=0.2, **FORKED),
    "pair_partial_overlap": Design(
        build_subsets(build_flat(1), 200, 300), gain=0.2, model_stddev=0.25
    ),
    "pair_tiny_overlap": Design(build_subsets(build_flat(1), 100, 4000), gain=0.5),
    "pair_resharded": Design(
        SHARDS, gain=0.12, model_stddev=0.25, layout_b=build_shards([30] * 10)
    ),
    "pair_repositories": _build_clustered(REPOSITORIES, 0.5, gain=0.15, model_stddev=0.25),
    "pair_prompts": replace(_build_prompted(build_flat(30, "root"), assign_prompts(5)), gain=0.4),
}
