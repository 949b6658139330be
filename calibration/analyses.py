"""Measures the joint coverage and power of ranks, and the false alarms and power of trends.

    python -m calibration.analyses rank --trials 400 --jobs 3
    python -m calibration.analyses trend --trials 200 --jobs 3

A test passes if a run's level, the test's ease, their effects and noise have a positive sum. All
runs of a design have the same variance, so their levels give the order of their true scores.
"""

import argparse
import dataclasses
import functools
import itertools
import math
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import special, stats

import forkline

Floats = NDArray[np.float64]
SLICE_COUNT, CLUSTER_COUNT = 5, 25


@dataclasses.dataclass(frozen=True)
class SeriesDesign:
    """Runs with the true pass rates `rates`. Standard deviations are on the probit scale."""

    rates: Sequence[float]
    test_count: int = 500
    noise: float = 1.0  # drawn for each attempt
    drift: float = 0.3  # the effect of a run on a test
    cluster_drift: float = 0.0  # the same on a cluster of tests
    persistence: float = 0.0  # the correlation of those effects in consecutive runs
    fork_count: int = 1  # each attempts every test
    fork_effect: float = 0.0
    kept_share: float = 1.0  # of the tests, drawn for each run
    # The share of nulls among the attempts with `missing_score` grows from 0 to this.
    missing_share: float = 0.0
    missing_score: int | None = None  # None: any
    is_one_slice: bool = False  # `rates` differ from the first in one slice alone
    is_cost: bool = False  # log-normal scores that are lower if `rates` are higher
    options: dict[str, Any] = dataclasses.field(default_factory=dict)

    def iterate_scores(self, rng: np.random.Generator) -> Iterator[Floats]:
        """Yield each run's score by fork and test."""
        count, indexes = self.test_count, np.arange(self.test_count)
        ease, effects = rng.normal(0, 1.2, count), rng.normal(size=count + CLUSTER_COUNT)
        scale = math.hypot(1.2, self.noise, self.drift, self.cluster_drift, self.fork_effect)
        for rate in self.rates:
            effects *= self.persistence
            effects += rng.normal(0, math.sqrt(1 - self.persistence**2), len(effects))
            change = rate - self.rates[0]
            shares = SLICE_COUNT * (indexes % SLICE_COUNT == 0) if self.is_one_slice else 1
            latent = scale * special.ndtri(self.rates[0] + change * shares) + ease
            latent += self.drift * effects[:count]
            latent += self.cluster_drift * effects[count:][indexes % CLUSTER_COUNT]
            latent = latent + rng.normal(0, self.fork_effect, (self.fork_count, 1))
            latent += rng.normal(0, self.noise, latent.shape)
            yield np.exp(-latent / scale) if self.is_cost else (latent > 0).astype(float)

    def build_runs(self, all_scores: Sequence[Floats], rng: np.random.Generator) -> dict[str, Any]:
        """Return the records of each run, by its index."""
        name, count = ("repo", CLUSTER_COUNT) if self.cluster_drift else ("language", SLICE_COUNT)
        runs = {}
        for index, scores in enumerate(all_scores):
            share = self.missing_share * index / (len(all_scores) - 1)
            is_null = rng.random(scores.shape) < share
            is_null &= self.missing_score is None or scores == self.missing_score
            kept = np.flatnonzero(rng.random(self.test_count) < self.kept_share)
            test_ids = [f"t{test}" for test in kept]
            tags = {f"t{test}": {name: f"v{test % count}"} for test in kept}
            runs[str(index)] = [
                {
                    "worker_id": f"w{fork}",
                    "lineage": ["root", f"fork-{fork}"],
                    "scores": dict(zip(test_ids, row[kept].tolist(), strict=True)),
                    "tags": tags if self.cluster_drift or self.is_one_slice else {},
                }
                for fork, row in enumerate(np.where(is_null, None, scores))  # type: ignore[call-overload]
            ]
        return runs


def _list_rates(first: float, last: float, count: int) -> list[float]:
    return np.linspace(first, last, count).tolist()  # type: ignore[no-any-return]


_FORKS: dict[str, Any] = {"test_count": 200, "fork_count": 8, "fork_effect": 0.2}
_CLUSTERS: dict[str, Any] = {"cluster_drift": 0.4, "options": {"cluster_by": "repo"}}
_UNEQUAL: dict[str, Any] = {"kept_share": 0.7, "options": {"allow_different_tests": True}}
_COSTS: dict[str, Any] = {"is_cost": True, "options": {"lower_is_better": True}}
_RANDOM_NULLS: dict[str, Any] = {"missing_share": 0.06, "options": {"missing_score": "random"}}
_TIED, _NEAR, _SPREAD = [0.6] * 10, _list_rates(0.605, 0.595, 10), _list_rates(0.75, 0.45, 10)

RANK_DESIGNS = {
    "2 tied": SeriesDesign([0.6] * 2),
    "10 tied": SeriesDesign(_TIED),
    "30 tied": SeriesDesign([0.6] * 30),
    "10 within 1 point": SeriesDesign(_NEAR),
    "10 tied near 0.97": SeriesDesign([0.97] * 10),
    "10 tied, forks": SeriesDesign(_TIED, **_FORKS),
    "10 tied, clusters": SeriesDesign(_TIED, **_CLUSTERS),
    "10 tied, unequal tests": SeriesDesign(_TIED, **_UNEQUAL),
    "10 tied, failures missing": SeriesDesign(_TIED, missing_share=0.3, missing_score=0),
    "10 tied, random nulls": SeriesDesign(_TIED, **_RANDOM_NULLS),
    "10 tied, costs": SeriesDesign(_TIED, **_COSTS),
    "10 spread": SeriesDesign(_SPREAD),
    "30 spread": SeriesDesign(_list_rates(0.75, 0.45, 30)),
    "10 spread, forks": SeriesDesign(_SPREAD, **_FORKS),
    "10 spread, clusters": SeriesDesign(_SPREAD, **_CLUSTERS),
    "10 spread, unequal tests": SeriesDesign(_SPREAD, **_UNEQUAL),
    "10 spread, unknown nulls": SeriesDesign(_SPREAD, missing_share=0.06),
    "10 spread, random nulls": SeriesDesign(_SPREAD, **_RANDOM_NULLS),
}

_FLAT, _GRADUAL = [0.6] * 50, _list_rates(0.6, 0.57, 50)
TREND_DESIGNS = {
    "flat, 5 steps": SeriesDesign([0.6] * 5),
    "flat": SeriesDesign(_FLAT),
    "flat near 0.97": SeriesDesign([0.97] * 50),
    "flat, drifting tests": SeriesDesign(_FLAT, drift=1.0, persistence=0.97),
    "flat, drifting clusters": SeriesDesign(_FLAT, persistence=0.97, **_CLUSTERS),
    "flat, greedy decoding": SeriesDesign(_FLAT, noise=0, drift=0.1, persistence=0.99),
    "flat, forks": SeriesDesign(_FLAT[:24], **_FORKS),
    "flat, unequal tests": SeriesDesign(_FLAT, **_UNEQUAL),
    "flat, passes missing": SeriesDesign(_FLAT, missing_share=0.2, missing_score=1),
    "flat, costs": SeriesDesign(_FLAT, **_COSTS),
    "gradual 3, 500 tests": SeriesDesign(_GRADUAL),
    "gradual 3, 1,000 tests": SeriesDesign(_GRADUAL, 1000),
    "gradual 3, one slice": SeriesDesign(_GRADUAL, 1000, is_one_slice=True),
    "gradual 6, forks": SeriesDesign(_list_rates(0.6, 0.54, 24), **_FORKS),
    "sudden 5": SeriesDesign([0.6] * 30 + [0.55] * 20, 1000),
    "3 steps lower by 8": SeriesDesign([0.6] * 20 + [0.52] * 3 + [0.6] * 27, 1000),
    "last step lower by 8": SeriesDesign([0.6] * 49 + [0.52], 1000),
    "rise, then fall by 5": SeriesDesign(
        _list_rates(0.4, 0.6, 25) + _list_rates(0.6, 0.55, 25), 1000
    ),
}


def _test_pairs(means: Floats, pairs: Sequence[tuple[int, int]], error_rate: float) -> int:
    """Return in how many `pairs` a paired t test finds the first run higher."""
    differences = np.array([means[first] - means[second] for first, second in pairs])
    with np.errstate(divide="ignore", invalid="ignore"):
        values = differences.mean(axis=1) / stats.sem(differences, axis=1)
    return int((values > stats.t.isf(error_rate, means.shape[1] - 1)).sum())


def measure_ranking(design: SeriesDesign, rng: np.random.Generator) -> dict[str, float]:
    """Return one trial. If runs are tied, any claim about their order is a miss."""
    scores, rates = list(design.iterate_scores(rng)), design.rates
    ranking = forkline.rank_runs(design.build_runs(scores, rng), **design.options)
    is_covered = all(
        entry.rank.lower <= 1 + sum(x > rates[int(entry.name)] for x in rates)
        and entry.rank.upper >= sum(x >= rates[int(entry.name)] for x in rates)
        for entry in ranking.entries
    )
    pairs = list(itertools.combinations(range(len(rates)), 2))
    means = np.mean(scores, axis=1) * (-1 if design.is_cost else 1)
    return {
        "covered": is_covered,
        "has the best": "0" in ranking.tied_for_best,
        "decided pairs": sum(len(entry.better_than) for entry in ranking.entries) / len(pairs),
        "t test's": _test_pairs(means, pairs, 0.025 / len(pairs)) / len(pairs),
    }


def measure_trend(design: SeriesDesign, rng: np.random.Generator) -> dict[str, float]:
    """Return one trial. `located` counts a regression within two steps of the largest fall."""
    scores = list(design.iterate_scores(rng))
    trend = forkline.find_regressions(design.build_runs(scores, rng), **design.options)
    step = int(np.argmin(np.diff(design.rates))) + 1
    slices = [item.slices[0].value for item in trend.regressions if item.slices]
    means = np.mean(scores, axis=1) * (-1 if design.is_cost else 1)
    neighbours = list(itertools.pairwise(range(len(scores))))
    return {
        "alarm": bool(trend.regressions),
        "several": len(trend.regressions) > 1,
        "located": any(abs(int(item.name) - step) <= 2 for item in trend.regressions),
        "names the slice": slices[:1] == ["v0"] and design.is_one_slice,
        "t test of neighbours": bool(_test_pairs(means, neighbours, 0.05 / len(neighbours))),
    }


_SUITES: dict[str, tuple[dict[str, SeriesDesign], Callable[..., dict[str, float]]]] = {
    "rank": (RANK_DESIGNS, measure_ranking),
    "trend": (TREND_DESIGNS, measure_trend),
}


def _run_trial(suite: str, name: str, seed: int, trial: int) -> dict[str, float]:
    designs, measure = _SUITES[suite]
    return measure(designs[name], np.random.default_rng([seed, zlib.crc32(name.encode()), trial]))


def main() -> None:
    """Print a row for each design."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=_SUITES)
    parser.add_argument("--designs", nargs="+", default=[""], help="parts of their names")
    parser.add_argument("--trials", type=int, default=200)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    arguments, _ = parser.parse_known_args()
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for name in _SUITES[arguments.suite][0]:
            if any(part in name for part in arguments.designs):
                run_trial = functools.partial(_run_trial, arguments.suite, name, arguments.seed)
                rows = list(executor.map(run_trial, range(arguments.trials)))
                cells = (f"{key} {np.mean([row[key] for row in rows]):6.1%}" for key in rows[0])
                print(f"{name:28}", *cells, sep="  ", flush=True)


if __name__ == "__main__":
    main()
