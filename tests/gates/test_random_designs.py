"""Property: omitted failures pass no worse model, and complete runs keep their decisions."""

import os

import pytest

from tests.gates.random_designs import draw_design, omit_random_failures


def is_unambiguous(design):
    """Return whether the records of `design` can show an omission, and also its absence."""
    is_divided = design.assignment == "divided"
    return not (
        design.min_size_share < 0.5  # Chance explains a large difference in the workers' sizes.
        # These workers look like replicates of the whole suite that have omitted attempts.
        or (
            design.assignment != "private" and 2 * design.replica_count >= min(design.worker_counts)
        )
        # Shards that overlap within a trial look like samples, or like copies.
        or (is_divided and design.trials == "shared" and design.replica_count > 1)
    )


SEED_COUNT = 10 * int(os.environ.get("FORKLINE_PROPERTY_SEEDS", "16"))
DESIGNS = list(filter(is_unambiguous, map(draw_design, range(10_000, 10_000 + SEED_COUNT))))
for_each_design = pytest.mark.parametrize("design", DESIGNS, ids=lambda design: design.seed)


@for_each_design
def test_omitted_failures_pass_no_worse_model(design):
    candidate, baseline = design.draw_run(0, 0.48), design.draw_run(1, 0.5)
    if (
        design.evaluate_gate(omit_random_failures(candidate, design.seed), baseline).decision
        == "pass"
    ):
        assert design.evaluate_gate(candidate, baseline).decision == "pass"


@for_each_design
def test_complete_runs_keep_their_decision(design):
    runs = design.draw_run(0, 0.8), design.draw_run(1, 0.5)
    report, planned = design.evaluate_gate(*runs), design.evaluate_gate(*runs, repeats="planned")
    worker_ratio = min(design.worker_counts) / max(design.worker_counts)
    if design.trials == "shared" and design.assignment == "sampled" and worker_ratio < 0.9:
        # Nothing shows that the smaller side has lost no worker, so it may lack that many.
        assert sum(part.share for part in report.missing.parts) <= 1 - worker_ratio + 0.05
        return
    if design.trials == "own" and design.assignment == "sampled" and worker_ratio < 1:
        # The smaller side may have lost its last numbers, unless the option declares its plan.
        assert sum(part.share for part in report.missing.parts) <= 1 - worker_ratio + 0.05
        report = design.evaluate_gate(*runs, allow_different_tests=True)
    if design.min_size_share == 1 and (design.trials != "shared" or worker_ratio == 1):
        assert not report.missing.parts
    # Workers that are uneven by design can differ in size by chance, which costs some width.
    assert report.decision == "pass" or planned.gate_interval.lower < 0.1
