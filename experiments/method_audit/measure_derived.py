"""Measure the intervals beside the main one: measure_derived.py TRIALS [REGEX].

Each check draws one run and returns whether each of its intervals covers.
"""

import re
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec
import numpy as np
from audit_designs import DESIGNS
from measure_coverage import draw_runs
from numpy.random import Generator
from scipy.special import ndtr

import forkline
from forkline.gates.repeated_looks import add_sequential_interval
from forkline.results import Interval


def is_covered(interval: Interval | None, truth: float) -> bool:
    """Return whether `interval` holds `truth`. An absent interval claims nothing."""
    return interval is None or interval.lower <= truth <= interval.upper


def check_looks(name: str, method: str, is_shuffled: bool, rng: Generator) -> dict[str, bool]:
    """Look after each of up to 15 batches of workers."""
    design, is_valid = DESIGNS[name], True
    [records] = draw_runs(design, method, rng)
    if is_shuffled:
        records = [records[index] for index in rng.permutation(len(records))]
    for count in range(1, len(records), -(-len(records) // 15)):
        result = msgspec.structs.replace(
            forkline.pool(records[:count], **design.options),
            state="provisional",
            is_incomplete=True,
            expected_workers=len(records),
        )
        interval = add_sequential_interval(result).sequential_interval
        is_valid &= is_covered(interval, design.get_truth())
    return {"all looks": is_valid}


def check_pass_rates(fork_stddev: float, has_lineage: bool, rng: Generator) -> dict[str, bool]:
    """Eight workers each attempt 150 tests once. The attempts at a new test are in new forks."""
    easiness, shifts = rng.normal(0, 1.5, 150), rng.normal(0, fork_stddev, (8, 1))
    passes = easiness + shifts + rng.normal(size=(8, 150)) > 0
    records = [
        forkline.Record(
            f"w{index}",
            lineage=["root", f"f{index}"] * has_lineage,
            scores={f"t{test}": score for test, score in enumerate(row.tolist())},
        )
        for index, row in enumerate(passes)
    ]
    nodes, weights = np.polynomial.hermite_e.hermegauss(80)
    rates = ndtr(1.5 * nodes / np.hypot(1, fork_stddev))
    return {
        f"pass^{item.k}": is_covered(
            item.pass_hat_k.interval, float(np.average(rates**item.k, weights=weights))
        )
        for item in forkline.pool(records).repeated_pass_rates[::3]
    }


def check_slices_and_metrics(rng: Generator) -> dict[str, bool]:
    """Six forks hold 200 tests of three languages. `cost` is missing from 60% of the cells."""
    languages = np.repeat([0, 1, 2], [150, 40, 10])
    easiness, runs = rng.normal(size=200) + 0.5 * languages, []
    for _ in "ab":
        runs.append([])
        for fork in range(6):
            shifts = rng.normal(0, 0.2, 3)[languages]
            latents = easiness + shifts + rng.normal(0, 0.5, 200)
            scores = {
                f"t{test}": {"score": latent > 0} | ({"cost": latent} if has_cost else {})
                for test, (latent, has_cost) in enumerate(
                    zip(latents.tolist(), rng.random(200) < 0.4, strict=True)
                )
            }
            tags = {f"t{test}": {"language": str(value)} for test, value in enumerate(languages)}
            runs[-1].append(
                forkline.Record("w" * (fork + 1), lineage=["r"], scores=scores, tags=tags)
            )
    explanation, comparison = forkline.explain(runs[0]), forkline.compare(runs[0], runs[1])
    truths = ndtr(0.5 * np.arange(3) / 1.29**0.5)
    return {
        "slices together": all(
            is_covered(item.interval, truths[int(item.value)]) for item in explanation.slices
        ),
        "where": is_covered(forkline.pool(runs[0], where={"language": "1"}).interval, truths[1]),
        "cost": is_covered(explanation.result.metrics["cost"].interval, 0.5 * languages.mean()),
        "cost difference": is_covered(comparison.metrics["cost"].interval, 0),
        "slice differences": all(is_covered(item.interval, 0) for item in comparison.slices),
    }


def check_mixed(name: str, rng: Generator) -> dict[str, bool]:
    """Half of the records keep only a mean."""
    seed, design = rng.integers(2**32), DESIGNS[name]
    [scored], [means] = (
        draw_runs(design, method, np.random.default_rng(seed)) for method in ("scores", "means")
    )
    result = forkline.pool(scored[::2] + means[1::2])
    return {"mixed": is_covered(result.interval, design.get_truth())}


LOOK_DESIGNS = ("one_task", "one_task_costs", "even_forks", "worker_effects", "five_prompts")
CHECKS = {
    **{
        f"looks_{name}_{method}": partial(check_looks, name, method, True)
        for name in (*LOOK_DESIGNS, "deep_tree_gaussian", "forked_seeds_by_shards")
        for method in ("scores", "means")
    },
    "looks_fork_by_fork": partial(check_looks, "forked_seeds_by_shards", "scores", False),
    "pass_rates": partial(check_pass_rates, 0.0, False),
    "pass_rates_in_forks": partial(check_pass_rates, 0.5, True),
    "slices_and_metrics": check_slices_and_metrics,
    **{
        f"mixed_{name}": partial(check_mixed, name)
        for name in ("even_forks", "unequal_repeats", "one_task_costs", "shards_at_99")
    },
}


def measure_check(name: str) -> str:
    """Return one line of the report."""
    rng, outcomes = np.random.default_rng(0), defaultdict(list)
    for _ in range(int(sys.argv[1])):
        for label, outcome in CHECKS[name](rng).items():
            outcomes[label].append(outcome)
    return f"{name:40}" + ", ".join(f"{key} {np.mean(row):.1%}" for key, row in outcomes.items())


if __name__ == "__main__":
    pattern = sys.argv[2] if len(sys.argv) > 2 else ""
    with ProcessPoolExecutor(5) as executor:
        for line in executor.map(measure_check, [n for n in CHECKS if re.search(pattern, n)]):
            print(line, flush=True)
