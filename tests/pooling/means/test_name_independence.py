"""Worker IDs and fork names change no figure."""

import numpy as np
import pytest

import forkline
from tests.pooling.means.builders import (
    build_record,
    get_half_width,
)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_renaming_workers_keeps_the_width_of_means(has_trigger):
    estimates = {"ab": 0, "b": 1, "cd": -1, "bd": -1, "bc": -1, "abd": -1}
    rows = [(ids, y + i * 1e-3 * (not has_trigger)) for i, (ids, y) in enumerate(estimates.items())]

    forward, backward = (
        forkline.pool(
            build_record(f"w{i}", estimate, evidence=list(ids), sample_count=len(ids))
            for i, (ids, estimate) in enumerate(rows[::step])
        )
        for step in (1, -1)
    )

    ratio = get_half_width(forward) / get_half_width(backward)
    assert ratio == pytest.approx(1)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_renaming_workers_keeps_the_estimate_of_means(has_trigger):
    rows = [(0, 0.6, "abe", "s"), (0, 0.8, "cdf", "f"), (2, 0.5, "bde", "s")]
    rows += [(1, 0.8, "cdf", "f")] * has_trigger

    original, renamed = (
        forkline.pool(
            build_record(
                names[worker], y, evidence={"test_case": list(ids)}, lineage=[fork], sample_count=3
            )
            for worker, y, ids, fork in rows
        ).estimate
        for names in ("xyz", "yxz")
    )

    assert renamed == pytest.approx(original)


def test_renaming_keeps_the_figures_of_random_runs_with_ties():
    def build_run(rows, names):
        return [
            build_record(
                f"w{names[worker]}",
                outcome / 7,
                evidence={"test_case": [f"t{test}", f"t{test + 1}"], "prompt": [f"p{prompt}"]},
                lineage=["root", f"f{names[fork]}"],
                sample_count=2,
            )
            for worker, fork, test, prompt, outcome in rows
        ]

    def list_figures(records, baseline):
        comparison = forkline.compare(records, baseline)
        result = comparison.a
        return [
            result.estimate,
            result.interval.lower,
            result.interval.upper,
            comparison.correlation,
        ]

    for seed in range(60):
        rng = np.random.default_rng(seed)
        size = rng.choice([4, 30])
        rows = rng.integers([size, 3, size, 2, 2], size=(2 * size, 5))
        original, renamed = (build_run(rows, rng.permutation(size)) for _ in range(2))

        expected = list_figures(original, original)

        assert list_figures(renamed, original) == pytest.approx(expected, abs=1e-7), f"{seed=}"
