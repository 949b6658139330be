"""The generative model: a fixed design of workers, and fresh noise in every trial."""

import itertools
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Literal

import numpy as np
from scipy import optimize, sparse

from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.records.score_summary import summarize_scores

Scores = Literal["known_variance", "gaussian", "exponential", "lognormal", "pass_fail", "graded"]
_item_counter = itertools.count()


def allocate_items(count: int) -> Integers:
    """Return `count` evidence items that nothing else uses."""
    return np.fromiter(itertools.islice(_item_counter, count), np.int64)


@dataclass(frozen=True)
class Worker:
    """A record's design. Its estimate is the mean score of `items`."""

    items: Integers
    path: tuple[Hashable, ...] = ("snapshot",)  # the lineage
    evidence: dict[str, Integers] | None = None  # as reported; default: `items` as test cases
    item_stddev: float = 0.4
    name: str | None = None  # equal for the records of a re-executed worker
    clone_of: int | None = None  # the index of the worker whose outcome this one repeats
    forged_offset: float | None = None  # reported with precision 1e12
    offset: float = 0.0  # fixed difference of the items' mean from the true value
    group: Hashable = None  # the workers of a group share an effect, whatever their lineage

    def get_evidence(self) -> dict[str, Integers]:
        return self.evidence or {"test_case": self.items}


def build_incidence(rows: Sequence[Integers]) -> sparse.csr_array:
    """Return the 0/1 matrix whose row i marks the items of `rows[i]`."""
    _, columns = np.unique(np.concatenate(rows), return_inverse=True)
    offsets = np.r_[0, np.cumsum([len(row) for row in rows])]
    return sparse.csr_array((np.ones(len(columns)), columns, offsets))


@dataclass
class Scenario:
    """Workers and the noise that acts on them."""

    workers: list[Worker]
    scores: Scores = "known_variance"  # otherwise workers estimate their precision
    true_value: float = 0.8
    fork_stddevs: tuple[float, ...] = ()  # unreported effect at each depth below the root
    worker_stddev: float = 0.0  # unreported effect of each worker
    group_stddev: float = 0.0  # unreported effect of each group
    shared_fraction: float = 1.0  # of an item's variance; the rest is drawn for each holder
    # Bound on the median 95% width over the oracle's. The target for six or more branches is 1.3.
    max_width_ratio: float = 1.3
    clone_jitter: float = 0.0  # standard deviation of a clone around its original
    score_range: tuple[float, float] | None = None  # as declared to the method
    declarations: dict[str, Any] = field(default_factory=dict)  # further method options
    max_bias: float = np.inf  # of the estimate, in its standard errors
    expected_failure: str = ""  # why the coverage is known to be below its bound

    @cached_property
    def incidence(self) -> sparse.csr_array:
        return build_incidence([worker.items for worker in self.workers])

    @cached_property
    def counts(self) -> Floats:
        return np.array([len(worker.items) for worker in self.workers], np.float64)

    @cached_property
    def item_stddevs(self) -> Floats:
        if self.scores == "pass_fail":
            return np.full(len(self.workers), np.sqrt(self.true_value * (1 - self.true_value)))
        if self.scores == "graded":
            deficit = 1 - self.true_value
            return np.full(len(self.workers), np.sqrt(deficit * (2 / 3 - deficit)))
        return np.array([worker.item_stddev for worker in self.workers])

    @cached_property
    def sources(self) -> Integers:
        """The worker whose outcome each worker reports."""
        clones = (worker.clone_of for worker in self.workers)
        return np.array([i if source is None else source for i, source in enumerate(clones)])

    @cached_property
    def effect_loadings(self) -> sparse.csr_array:
        """Loadings on fork effects and on each worker's own noise."""
        own_variances = (1 - self.shared_fraction) * self.item_stddevs**2 / self.counts
        blocks = [sparse.diags_array(np.sqrt(own_variances + self.worker_stddev**2)).tocsr()]
        effects: list[tuple[float, list[Hashable]]] = [
            (stddev, [worker.path[:depth] for worker in self.workers])
            for depth, stddev in enumerate(self.fork_stddevs, start=2)
        ]
        if self.group_stddev:
            effects.append((self.group_stddev, [worker.group for worker in self.workers]))
        for stddev, keys in effects:
            indexes: dict[Hashable, int] = {}
            groups = [indexes.setdefault(key, len(indexes)) for key in keys]
            blocks.append(stddev * build_incidence(list(np.array(groups)[:, None])))
        return sparse.csr_array(sparse.hstack(blocks))

    @cached_property
    def oracle_standard_error(self) -> float:
        """Standard error of the best non-negative weights of the honest, original workers."""
        factors = np.sqrt(self.shared_fraction) * self.item_stddevs / self.counts
        blocks = [sparse.diags_array(factors) @ self.incidence, self.effect_loadings]
        is_used = [w.clone_of is None and w.forged_offset is None for w in self.workers]
        loadings = sparse.csr_array(sparse.hstack(blocks))[np.flatnonzero(is_used)]
        return _minimize_standard_error(loadings)

    def draw_records(self, rng: np.random.Generator) -> tuple[Floats, Floats]:
        """Return the estimate and precision of each worker."""
        effects = self.draw_effects(rng) + self.offsets
        if self.scores == "pass_fail":
            estimates = self._draw_pass_rates(rng, effects)
            precisions = self.report_precisions(estimates)
        elif self.scores == "graded":
            estimates, precisions = self._draw_graded_scores(rng)
        else:
            means, precisions = self._draw_means(rng)
            estimates = means + effects
            # A single score has no sample variance, so it gets the placeholder of `from_scores`.
            for index in np.flatnonzero((self.counts == 1) & (self.scores != "known_variance")):
                precisions[index] = summarize_scores([estimates[index]])[1]
        estimates, precisions = estimates[self.sources], precisions[self.sources]
        if self.clone_jitter:
            estimates += rng.normal(0, self.clone_jitter, len(estimates))
        for index, offset in self.forged_offsets.items():
            estimates[index], precisions[index] = self.true_value + offset, 1e12
        return estimates, precisions

    @cached_property
    def offsets(self) -> Floats:
        return np.array([worker.offset for worker in self.workers])

    @cached_property
    def forged_offsets(self) -> dict[int, float]:
        offsets = enumerate(worker.forged_offset for worker in self.workers)
        return {index: offset for index, offset in offsets if offset is not None}

    def draw_effects(self, rng: np.random.Generator) -> Floats:
        """Return the noise that does not come from each worker's items."""
        return np.asarray(self.effect_loadings @ rng.normal(size=self.effect_loadings.shape[1]))

    def report_precisions(self, means: Floats) -> Floats:
        """Return smoothed binomial precisions for pass rates, and the true ones otherwise."""
        if self.scores != "pass_fail":
            return self.counts / self.item_stddevs**2
        smoothed = (means * self.counts + 0.5) / (self.counts + 1)
        return self.counts / (smoothed * (1 - smoothed))

    def _draw_means(self, rng: np.random.Generator) -> tuple[Floats, Floats]:
        item_count = self.incidence.shape[1]
        if self.scores == "exponential":
            noise = rng.exponential(size=item_count) - 1
        elif self.scores == "lognormal":
            noise = (rng.lognormal(size=item_count) - np.sqrt(np.e)) / np.sqrt(np.e * (np.e - 1))
        else:
            noise = rng.normal(size=item_count)
        means = self.incidence @ noise / self.counts
        precisions = self.report_precisions(means)
        if self.scores != "known_variance":
            squares = self.incidence @ noise**2 - self.counts * means**2
            precisions *= (self.counts - 1) / np.where(self.counts > 1, squares, 1.0)
        shared_stddevs = np.sqrt(self.shared_fraction) * self.item_stddevs
        return self.true_value + shared_stddevs * means, precisions

    def _draw_graded_scores(self, rng: np.random.Generator) -> tuple[Floats, Floats]:
        """Give most items full credit and the rest uniform credit, summarized as users do."""
        item_count = self.incidence.shape[1]
        is_partial = rng.random(item_count) < 2 * (1 - self.true_value)
        scores = np.where(is_partial, rng.random(item_count), 1.0)[self.incidence.indices]
        rows = np.split(scores, self.incidence.indptr[1:-1])
        estimates, precisions, _ = np.array([summarize_scores(row.tolist()) for row in rows]).T
        return estimates, precisions

    def _draw_pass_rates(self, rng: np.random.Generator, effects: Floats) -> Floats:
        """Pass an item if its difficulty is below the worker's shifted pass rate."""
        difficulties = rng.random(self.incidence.shape[1])[self.incidence.indices]
        rates = np.repeat(self.true_value + effects, self.counts.astype(np.int64))
        pass_counts = np.add.reduceat(difficulties < rates, self.incidence.indptr[:-1], dtype=float)
        return np.asarray(pass_counts / self.counts)


def _minimize_standard_error(loadings: sparse.csr_array) -> float:
    """Minimize |L' w|^2 / 2 - sum(w) over w >= 0, whose solution has the best weights' ratios."""
    scales = 1 / np.sqrt(loadings.multiply(loadings).sum(axis=1))
    scaled = sparse.diags_array(scales) @ loadings
    transposed = sparse.csr_array(scaled.T)
    target = scales / scales.max()

    def evaluate_objective(weights: Floats) -> tuple[float, Floats]:
        image = scaled @ (transposed @ weights)
        return float(weights @ (image / 2 - target)), image - target

    start = target / (scaled @ (transposed @ np.ones(len(target))))
    bounds = optimize.Bounds(0, np.inf)
    weights = optimize.minimize(
        evaluate_objective,
        start,
        jac=True,
        method="L-BFGS-B",
        bounds=bounds,
        options={"maxiter": 500, "ftol": 1e-12, "gtol": 1e-12},
    ).x
    return float(np.linalg.norm(transposed @ weights) / (weights @ scales))
