"""Measures each bound where workers share most tests: python -m calibration.shared_tests."""

import argparse
import dataclasses
import re
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import numpy as np

import forkline
from calibration.shared_test_designs import Layout, SharedTests, draw_design, draw_irregular_design
from forkline.pooling.means.fit import fit_records
from forkline.pooling.means.interval import compute_margins
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions

MAX_MISS_RATE = 0.035
# Means of a larger run are indexed once for this many trials.
_MAX_SMALL_WORKER_COUNT, _TRIALS_PER_LARGE_LAYOUT = 1000, 100

_REEXECUTED: dict[str, Any] = {"reexecuted_share": 0.25, "private_slope": 5}
_POOL: dict[str, Any] = {"shared_count": 100, "private_count": 0, "pool_size": 1500}
_SIZE_DESIGNS: dict[str, dict[str, Any]] = {
    "private_3": {"private_slope": 3},
    "private_minus_6": {"private_slope": -6},
    "private_often_0": {"private_count": 4, "private_slope": 4},
    "private_weak": {"private_slope": 6, "correlation": 0.2},
    "private_wide_weak": {"private_count": 60, "private_slope": 40, "correlation": 0.15},
    "private_16_workers": {"private_slope": 5, "worker_count": 16, "fork_count": 0},
    "private_no_forks": {"private_slope": 5, "fork_count": 0},
    "private_by_fork": {"private_slope": 5, "fork_stddev": 0.4, "worker_stddev": 0.05},
    "private_pass_fail": {"private_slope": 5, "is_pass_fail": True},
    "private_beside_pool": {"private_slope": -5, "pool_size": 200},
    "private_beside_fork_pools": {"private_slope": 5, "has_fork_pools": True, "worker_count": 256},
    "private_for_shared": {"private_slope": 6, "shared_slope": -6},
    "shared": {"shared_slope": 8},
    "shared_only": {"shared_slope": 15, "private_count": 0},
    "fork_tests": {
        "fork_test_count": 20,
        "fork_test_slope": 6,
        "private_count": 2,
        "fork_stddev": 0.4,
        "worker_stddev": 0.05,
    },
    "reexecuted_25": {"reexecuted_share": 0.25},
    "reexecuted_lowest_5": {"reexecuted_share": -0.05},
    "reexecuted_12_times": {"reexecuted_share": 0.05, "execution_count": 12},
    "reexecuted_noisy": {"reexecuted_share": 0.25, "execution_stddev": 0.3},
    "reexecuted_in_part": {"reexecuted_share": 0.25, "omitted_count": 8},
    "reexecuted_same_id": {"reexecuted_share": 0.25, "keeps_worker_id": True},
    "reexecuted_and_private": {"reexecuted_share": 0.25, "private_slope": 5},
    "reexecuted_no_forks": {"reexecuted_share": 0.25, "fork_count": 0},
    "reexecuted_and_private_no_forks": {
        "reexecuted_share": 0.25,
        "private_slope": 5,
        "fork_count": 0,
    },
    "reexecuted_all_no_forks": {"reexecuted_share": 1, "fork_count": 0},
    "reexecuted_unequally": _REEXECUTED | {"execution_count": 4, "omitted_count": 12},
    "reexecuted_with_further_tests": _REEXECUTED | {"execution_count": 3, "further_count": 3},
    "reexecuted_in_other_fork": _REEXECUTED | {"changes_fork": True},
    "reexecuted_all_in_other_fork": {"reexecuted_share": 1, "changes_fork": True},
    "reexecuted_part_of_sample": _POOL | {"reexecuted_share": 0.1, "omitted_count": 8},
    "reexecuted_parts_of_sample": _POOL
    | {"reexecuted_share": 0.25, "omitted_count": 30, "execution_count": 4},
    "sound": {},
    "sound_without_effects": {"worker_stddev": 0},
    "sound_private": {"private_slope": 5, "correlation": 0},
    "sound_private_without_effects": {"private_slope": 5, "worker_stddev": 0},
    "sound_pool": {"pool_size": 200},
    "sound_reexecuted": {"reexecuted_share": 0.05, "correlation": 0},
}
_FLAT_DESIGNS: dict[str, dict[str, Any]] = {
    "private": {"private_slope": 5, "observation_count": 200},
    "observations": {"observation_count": 300, "observation_slope": -80},
    "reexecuted": {"reexecuted_share": 0.25, "observation_count": 200},
    "reexecuted_with_prompts": {
        "reexecuted_share": 0.25,
        "observation_count": 50,
        "has_test_prompts": True,
    },
}
_DILUTED: dict[str, Any] = {"shared_count": 45, "private_count": 5, "worker_stddev": 0.15}
_SAMPLED: dict[str, Any] = {"shared_count": 100, "private_count": 0, "worker_stddev": 0.05}
_PROMPTS: dict[str, Any] = {"prompt_shares": (1 / 12,) * 12, "prompt_stddev": 0.3}
_SAMPLE_PRECISIONS: dict[str, Any] = {"repeat_count": 5, "has_sample_precisions": True}
_OVERLAPPING: dict[str, Any] = {"pool_size": 250, "prompt_counts": (2, 5), "prompt_stddev": 0.3}
# Each of these is measured by kind and as flat lists.
_KIND_DESIGNS: dict[str, dict[str, Any]] = {
    "setup": _DILUTED | {"has_test_prompts": True, "setup_count": 30, "observation_count": 500},
    "sibling_observations": _DILUTED | {"sibling_observation_count": 300},
    "repeats": _DILUTED | {"repeat_count": 5, "observation_count": 250},
    "repeats_few_observations": _DILUTED | {"repeat_count": 8, "observation_count": 130},
    "sample_precisions": _DILUTED | _SAMPLE_PRECISIONS,
    "sample_precisions_pass_fail": _DILUTED | _SAMPLE_PRECISIONS | {"is_pass_fail": True},
    "sample_precisions_observations": _DILUTED | _SAMPLE_PRECISIONS | {"observation_count": 250},
    "prompts_beside_core": _PROMPTS | {"pool_size": 200, "worker_stddev": 0.1},
    "prompts_in_pool": _SAMPLED | _PROMPTS | {"pool_size": 600},
    "prompts_in_large_pool": _SAMPLED | _PROMPTS | {"pool_size": 5000},
    "many_prompts": _SAMPLED
    | _PROMPTS
    | {"pool_size": 4000, "prompt_shares": (1 / 40,) * 40, "worker_count": 400},
    "two_prompts": _SAMPLED | _PROMPTS | {"pool_size": 600, "prompt_shares": (0.5, 0.5)},
    "main_prompt": _SAMPLED
    | _PROMPTS
    | {"pool_size": 600, "prompt_shares": (0.92, *[0.02] * 4), "worker_count": 256},
    "optional_prompt": _SAMPLED | _PROMPTS | {"pool_size": 600, "prompt_shares": (0.4,)},
    "two_optional_prompts": _SAMPLED | _PROMPTS | {"pool_size": 300, "prompt_shares": (0.3, 0.3)},
    "overlapping_prompts": _SAMPLED | _OVERLAPPING,
    "overlapping_weak_prompts": _SAMPLED
    | _OVERLAPPING
    | {"prompt_stddev": 0.1, "worker_stddev": 0.3},
    "sound_overlapping_prompts": _SAMPLED | _OVERLAPPING | {"prompt_stddev": 0},
    "examples": _PROMPTS | {"prompt_shares": (1 / 3,) * 3, "example_counts": (16, 24)},
    "sound_pool": _SAMPLED | {"pool_size": 600, "worker_stddev": 0.3},
    "sound_large_pool": _SAMPLED | {"pool_size": 5000, "worker_stddev": 0.3},
    "sound_prompts": _SAMPLED | _PROMPTS | {"pool_size": 600, "prompt_stddev": 0},
    "sound_observations": {"observation_count": 200, "worker_stddev": 0.1},
    "sound_half_shared": {
        "shared_count": 100,
        "private_count": 100,
        "observation_count": 200,
        "worker_stddev": 0.1,
    },
    "sound_setup": {
        "shared_count": 0,
        "private_count": 200,
        "setup_count": 20,
        "observation_count": 200,
        "worker_stddev": 0.1,
    },
}
DESIGNS = {name: SharedTests(**fields) for name, fields in _SIZE_DESIGNS.items()}
DESIGNS |= {
    f"scores_{name}": SharedTests(**fields, has_scores=True)
    for name, fields in _SIZE_DESIGNS.items()
}
DESIGNS |= {
    f"flat_{name}": SharedTests(**fields, is_flat=True) for name, fields in _FLAT_DESIGNS.items()
}
DESIGNS |= {
    f"{prefix}_{name}": SharedTests(**fields, is_flat=prefix == "list")
    for name, fields in _KIND_DESIGNS.items()
    for prefix in ("kind", "list")
}
# Scores of the full size take seconds to generate, so this design has fewer tests for large runs.
DESIGNS["scores_few_tests"] = SharedTests(
    shared_count=27, private_count=3, private_slope=0.3, reexecuted_share=0.05, has_scores=True
)
DESIGNS["scores_few_tests_unequal"] = SharedTests(
    shared_count=6,
    private_count=4,
    private_slope=0.7,
    reexecuted_share=0.05,
    execution_count=3,
    omitted_count=2,
    changes_fork=True,
    has_scores=True,
)


def _pool_scores(layout: Layout) -> tuple[float, float, float]:
    rows = np.split(layout.draw_scores(), layout.incidence.indptr[1:-1])
    values = [
        {"scores": {f"t{test}": x for test, x in zip(tests.tolist(), row.tolist(), strict=True)}}
        for tests, row in zip(layout.tests, rows, strict=True)
    ]
    result = forkline.pool(layout.build_records(values))
    assert result.interval
    assert result.estimate is not None
    return result.interval.lower, result.estimate, result.interval.upper


def _pool_means(layout: Layout, trial_count: int) -> list[tuple[float, float, float]]:
    """Index the evidence once, with the index of each execution as its estimate."""
    design, counts = layout.design, np.diff(layout.incidence.indptr)
    values = [
        {"estimate": index, "precision": 1, "sample_count": count * design.repeat_count}
        for index, count in enumerate(counts.tolist())
    ]
    reduction, rows = LocalReduction(encode_records(layout.build_records(values))), []
    order = reduction.columns.estimates.astype(np.int64)
    for _ in range(trial_count):
        means = np.add.reduceat(layout.draw_scores(), layout.incidence.indptr[:-1]) / counts
        rates = (means * counts + 0.5) / (counts + 1)
        precisions = counts / (rates * (1 - rates) if design.is_pass_fail else 1.0)
        precisions *= design.repeat_count if design.has_sample_precisions else 1
        columns = dataclasses.replace(
            reduction.columns, estimates=means[order], precisions=precisions[order]
        )
        fit = reduction.run_rounds(fit_records(columns, PoolingOptions()))
        mean, margins = fit.moments.mean, compute_margins(fit, 0.95)
        rows.append((mean - margins.below, mean, mean + margins.above))
    return rows


def measure_design(design: SharedTests, trial_count: int, seed: int) -> Floats:
    """Return the lower bound, the estimate and the upper bound of each trial, less the truth."""
    rng, rows = np.random.default_rng(seed), list[tuple[float, float, float]]()
    is_large = design.worker_count > _MAX_SMALL_WORKER_COUNT and not design.has_scores
    batch_size = _TRIALS_PER_LARGE_LAYOUT if is_large else 1
    while len(rows) < trial_count:
        layout, count = Layout(design, rng), min(batch_size, trial_count - len(rows))
        if design.has_scores:
            rows += [_pool_scores(layout) for _ in range(count)]
        else:
            rows += _pool_means(layout, count)
    return np.array(rows) - design.true_value


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m calibration.shared_tests", description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression for names")
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, help="replaces each design's worker count")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--random", type=int, help="use this many random designs, from --seed on")
    parser.add_argument("--irregular", action="store_true", help="draw irregular random designs")
    args = parser.parse_args()
    named = DESIGNS
    if args.random:
        draw = draw_irregular_design if args.irregular else draw_design
        named = {str(seed): draw(seed) for seed in range(args.seed, args.seed + args.random)}
    designs = {
        name: dataclasses.replace(design, worker_count=args.workers or design.worker_count)
        for name, design in named.items()
        if re.search(args.pattern, name)
    }
    print("| Design | Lower too high | Upper too low | Bias | Width |\n|---|--:|--:|--:|--:|")
    measure = partial(measure_design, trial_count=args.trials, seed=args.seed)
    with ProcessPoolExecutor(args.processes) as executor:
        for name, rows in zip(designs, executor.map(measure, designs.values()), strict=True):
            lower, estimates, upper = rows.T
            print(
                f"| `{name}` | {100 * np.mean(lower > 0):.1f} | {100 * np.mean(upper < 0):.1f}"
                f" | {estimates.mean():+.3f} | {np.median(upper - lower):.3g} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
