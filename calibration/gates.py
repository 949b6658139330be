"""False passes and decisions of gates on runs whose missing scores are known only by count.

python -m calibration.gates [--trials N] [--seed N] [--jobs N] [DESIGN...]

An adversary that sees every score removes the worst workers, tests or attempts. The gate's bound is
the true value, so at most 2.5% of the runs should pass. For the decisions, the model clears the
bound, and the same amount is removed at random.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from typing import Any, Literal, get_args

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

import forkline

Cause = Literal["nothing", "workers", "tests", "attempts"]
Gate = Literal["check", "compare", "means"]
TEST_STDDEV = 1.0  # of the tests' effects, on the probit scale


@dataclass(frozen=True)
class Design:
    """Each worker runs `shared_count` tests of one of `suite_count` suites, and its own tests."""

    worker_count: int
    private_count: int = 0
    shared_count: int = 0
    suite_count: int = 1
    fork_count: int = 0  # 0: no lineage
    fork_stddev: float = 0.0
    rate: float = 0.7
    fork_skew: float = 1.0  # above 1, each fork has fewer workers than the previous one
    is_sized_by_score: bool = False  # the larger a fork, the higher its effect

    def list_forks(self) -> NDArray[np.int64]:
        """Return the fork of each worker. Without a lineage, each worker is its own."""
        workers = np.arange(self.worker_count)
        if self.fork_skew == 1:
            return workers % (self.fork_count or self.worker_count)
        return ((workers / self.worker_count) ** self.fork_skew * self.fork_count).astype(np.int64)

    def list_tests(self) -> NDArray[np.int64]:
        """Return the test indexes of each worker."""
        workers = np.arange(self.worker_count)[:, None]
        shared = workers % self.suite_count * self.shared_count + np.arange(self.shared_count)
        private = workers * self.private_count + np.arange(self.private_count)
        return np.hstack([shared, self.suite_count * self.shared_count + private])


DESIGNS = {
    "shards": Design(40, private_count=15),
    "shards_at_95": Design(40, private_count=15, rate=0.95),
    "one_test_each": Design(400, private_count=1),
    "single_task": Design(480, shared_count=1, suite_count=120, fork_count=120),
    "seeds": Design(20, shared_count=100),
    "shared_core": Design(40, private_count=5, shared_count=45),
    "4_forks": Design(40, private_count=20, fork_count=4, fork_stddev=0.2),
    "8_forks": Design(48, private_count=20, fork_count=8, fork_stddev=0.4),
    "uneven_forks": Design(60, private_count=15, fork_count=12, fork_stddev=0.5, fork_skew=3),
    "sized_forks": Design(
        60, private_count=15, fork_count=12, fork_stddev=0.5, fork_skew=3, is_sized_by_score=True
    ),
    "30_forks": Design(60, shared_count=60, fork_count=30, fork_stddev=0.6),
}


def draw_scores(
    design: Design, rng: np.random.Generator, test_effects: NDArray[np.float64], rate: float
) -> NDArray[np.float64]:
    """Return pass/fail scores whose expectation is `rate`, in the shape of `list_tests`."""
    tests = design.list_tests()
    effects = rng.normal(0, design.fork_stddev, design.fork_count or len(tests))
    forks = (-np.sort(-effects) if design.is_sized_by_score else effects)[design.list_forks()]
    ability = ndtri(rate) * np.sqrt(1 + TEST_STDDEV**2 + design.fork_stddev**2)
    latent = ability + test_effects[tests] + forks[:, None] + rng.normal(size=tests.shape)
    return np.asarray(latent > 0, np.float64)


def remove_scores(
    design: Design,
    rng: np.random.Generator,
    scores: NDArray[np.float64],
    cause: Cause,
    share: float,
    is_adversarial: bool,
) -> NDArray[np.float64]:
    """Return `scores` with NaN for `share` of the units. The adversary starts in the worst fork."""
    tests = design.list_tests()
    workers = np.broadcast_to(np.arange(len(tests))[:, None], tests.shape)
    attempts = np.arange(tests.size).reshape(tests.shape)
    units = {"workers": workers, "tests": tests}.get(cause, attempts)

    def compute_means(groups: NDArray[np.int64], values: NDArray[np.float64]) -> Any:
        return np.bincount(groups.ravel(), values.ravel()) / np.bincount(groups.ravel())

    forks = design.list_forks()[workers]
    ranks = compute_means(units, scores + 0.5 * compute_means(forks, scores)[forks])
    order = np.lexsort((rng.random(len(ranks)), ranks * is_adversarial))
    count = 0 if cause == "nothing" else max(1, round(share * len(order)))
    return np.where(np.isin(units, order[:count]), np.nan, scores)


def build_records(design: Design, scores: NDArray[np.float64], as_means: bool) -> list[Any]:
    """Return a record for each worker that has a score."""
    records, forks = [], design.list_forks()
    for worker, rows in enumerate(zip(design.list_tests().tolist(), scores.tolist(), strict=True)):
        present = {f"t{test}": score for test, score in zip(*rows, strict=True) if score >= 0}
        lineage = ["root", f"f{forks[worker]}"] if design.fork_count else []
        record: dict[str, Any] = {"worker_id": f"w{worker}", "lineage": lineage}
        count, total = len(present), sum(present.values())
        if count and as_means:
            smoothed = (total + 1) / (count + 2)
            record |= {"estimate": total / count, "precision": count / (smoothed * (1 - smoothed))}
            records.append(record | {"sample_count": count, "evidence": {"test_case": [*present]}})
        elif count:
            records.append(record | {"scores": present})
    return records


def measure_pass_rate(
    name: str, gate: Gate, cause: Cause, share: float, gain: float, trial_count: int, seed: int
) -> float:
    """Return the share of runs that pass. The model is `gain` above the bound."""
    design, pass_count = DESIGNS[name], 0
    tests, bound = design.list_tests(), design.rate - gain
    for trial in range(trial_count):
        rng = np.random.default_rng([seed, trial])
        test_effects = rng.normal(0, TEST_STDDEV, tests.max() + 1)
        a, b = (draw_scores(design, rng, test_effects, rate) for rate in (design.rate, bound))
        a = remove_scores(design, rng, a, cause, share, is_adversarial=not gain)
        report = forkline.evaluate_gate(
            build_records(design, a, gate == "means"),
            None if gate == "check" else build_records(design, b, gate == "means"),
            at_least=bound if gate == "check" else 0.0,
            roster=[f"w{worker}" for worker in range(design.worker_count)],
            score_range=(0, 1),
            expected_tests=len(test_effects) if gate == "check" and cause == "tests" else None,
            expected_worker_tests=tests.shape[1] if cause == "attempts" else None,
            repeats="planned" if cause == "tests" else None,
            assume_same_overlap=True,
            allow_informative_branch_size=True,
        )
        pass_count += report.decision == "pass"
    return pass_count / trial_count


def main() -> None:
    """Print a Markdown table of percentages."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("designs", nargs="*", default=list(DESIGNS))
    parser.add_argument("--gates", nargs="+", default=get_args(Gate))
    parser.add_argument("--shares", nargs="+", type=float, default=[0.01, 0.05, 0.2])
    parser.add_argument("--gain", type=float, default=0.0, help="if positive, removal is random")
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    columns = [("nothing", 0.0), *itertools.product(get_args(Cause)[1:], arguments.shares)]
    print("| Design | Gate |", *(f"{cause} {share:.1%} |" for cause, share in columns))
    print("|---|---|" + "--:|" * len(columns))
    with ProcessPoolExecutor(arguments.jobs) as executor:
        constants = arguments.gain, arguments.trials, arguments.seed
        rows = {
            row: [executor.submit(measure_pass_rate, *row, *item, *constants) for item in columns]
            for row in itertools.product(arguments.designs, arguments.gates)
        }
        for (name, gate), futures in rows.items():
            rates = (f"{100 * future.result():.1f} |" for future in futures)
            print(f"| `{name}` | {gate} |", *rates, flush=True)


if __name__ == "__main__":
    main()
