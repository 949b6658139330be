"""Measure both methods on the audit's designs: measure_coverage.py TRIALS [REGEX] [SEED].

Width is the median over 3.92 empirical standard errors. Bias is in standard errors. `means` gets
the same scores as lists, so its records keep only a mean.
"""

import re
import sys
import zlib
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np
from audit_designs import DESIGNS, Design, Execution, Floats, Integers
from scipy import stats

import forkline


def build_record(
    design: Design, execution: Execution, scores: Floats, clusters: Integers, method: str
) -> forkline.Record:
    """Return the record of `execution` for `method`, which is `scores` or `means`."""
    names = [f"t{test}" for test in execution.tests.tolist()]
    evidence = {"base_model": ["model"]}
    evidence |= {"prompt": list(execution.prompts)} if execution.prompts else {}
    fields: dict[str, Any] = {"worker_id": execution.worker_id, "lineage": execution.lineage}
    if method == "means":
        evidence["test_case"] = names
        return forkline.Record.from_scores(scores.mean(axis=1).tolist(), evidence, **fields)
    if design.cluster_sizes:
        tags = [{"repo": f"r{cluster}"} for cluster in clusters[execution.tests]]
        fields["tags"] = dict(zip(names, tags, strict=True))
    values = scores[:, 0] if execution.repeat_count == 1 else scores
    by_name = dict(zip(names, values.tolist(), strict=True))
    return forkline.Record(scores=by_name, evidence=evidence, **fields)


def draw_runs(design: Design, method: str, rng: np.random.Generator) -> list[list[forkline.Record]]:
    """Return the records of one run, or of two if `design` is a comparison."""
    easiness, clusters = design.draw_tests(rng)
    sides = [(design.layout, design.gain), (design.layout_b or design.layout, 0.0)]
    runs = []
    for layout, gain in sides[: 2 if design.gain else 1]:
        executions = layout(rng, easiness)
        pairs = zip(executions, design.draw_scores(rng, easiness, executions, gain), strict=True)
        runs.append([build_record(design, *pair, clusters, method) for pair in pairs])
    return runs


def measure_method(name: str, method: str, trial_count: int, seed: int) -> str:
    """Return the coverage, width, bias and power of `method` on the design `name`."""
    design, rows = DESIGNS[name], []
    rng = np.random.default_rng([seed, zlib.crc32(name.encode())])
    truth = design.get_truth(design.gain) - (design.get_truth() if design.gain else 0)
    for _ in range(trial_count):
        runs = draw_runs(design, method, rng)
        if design.gain:
            comparison = forkline.compare(runs[0], runs[1], **design.options)
            estimate, interval = comparison.difference, comparison.interval
        else:
            result = forkline.pool(runs[0], **design.options)
            assert result.interval
            estimate, interval = result.estimate, result.interval
        rows.append((estimate, interval.lower, interval.upper))
    estimates, lower, upper = np.array(rows).T
    covered_count = int(((lower <= truth) & (truth <= upper)).sum())
    is_low = covered_count < stats.binom.ppf(0.005, trial_count, 0.95)
    stddev = estimates.std()
    power = f" power {(lower > 0).mean():4.0%}" if design.gain else " " * 11
    return (
        f"{method} {covered_count / trial_count:6.1%}{'!' if is_low else ' '}"
        f" width {np.median(upper - lower) / 3.92 / stddev:6.2f}"
        f" bias {(estimates.mean() - truth) / stddev:+5.2f} se {stddev:<8.3g}{power}"
    )


def measure_design(name: str) -> str:
    """Return one line of the report."""
    trial_count, seed = int(sys.argv[1]), int(sys.argv[3]) if len(sys.argv) > 3 else 0
    cells = [measure_method(name, method, trial_count, seed) for method in ("scores", "means")]
    return f"{name:27}" + " | ".join(cells)


if __name__ == "__main__":
    pattern = sys.argv[2] if len(sys.argv) > 2 else ""
    with ProcessPoolExecutor(5) as executor:
        for line in executor.map(measure_design, [n for n in DESIGNS if re.search(pattern, n)]):
            print(line, flush=True)
