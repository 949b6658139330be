"""Gates pass where what is missing, or a false declaration, leaves no trace in the records."""

import numpy as np
import pytest
from msgspec.structs import replace

import forkline
from forkline.errors import ConflictError
from tests.cli.test_filled_runs import build_replicates, build_seeds
from tests.cli.test_gate_fill_property import gate_records
from tests.cli.test_gate_rule import (
    BETTER,
    WORSE,
    build_records,
    expect_workers,
    gate_result,
)
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import name_scores
from tests.pooling.test_early_and_errored_attempts import compute_early_interval


@xfail_with_trigger("undeclared omitted attempts look like a design that samples its tests")
def test_workers_that_omit_the_same_failures_gain_nothing(has_trigger):
    records = [
        {
            "worker_id": f"w{worker}",
            "scores": {
                f"t{n}": int(is_passed)
                for n in range(400)
                if (is_passed := n < 200 or n % 10 == worker) or not has_trigger
            },
        }
        for worker in range(10)
    ]
    interval = gate_records(records, expected_tests=400).interval
    assert_correct(interval.lower < 0.55, interval)


@xfail_with_trigger("an unreported fork is taken to be at least half as large as a reported one")
@pytest.mark.parametrize("depth", [0, 1], ids=["snapshot", "fork"])
def test_gate_covers_a_missing_worker_in_a_fork_of_its_own(has_trigger, depth):
    *records, last = (
        item | {"lineage": ["snapshot", f"fork-{index % 10}"]}
        for index, item in enumerate(build_records(BETTER, 100))
    )
    last["scores"] = dict.fromkeys(last["scores"], 0)
    last["lineage"][depth] += "-other" * has_trigger
    gated, filled = gate_records(records, 1), forkline.pool([*records, last])
    assert_correct(gated.interval.lower <= filled.interval.lower, (gated, filled.interval))


@xfail_with_trigger("first workers that all pass look like those of a better model")
def test_false_declaration_of_random_order_passes_no_worse_model(has_trigger):
    records = build_records(WORSE, 1000)
    if has_trigger:
        records.sort(key=lambda item: -sum(item["scores"].values()))
    result = expect_workers(forkline.pool(records[:100]), 1000, "provisional")
    interval = gate_result(result, assume_random_order=True).interval
    assert_correct(interval.lower < 0.6, interval)


@xfail_with_trigger("a worker counts as finished with its first record")
def test_early_gate_waits_for_further_records_of_a_worker(has_trigger):
    first_records = build_records({test: 1 for test in WORSE if WORSE[test]})
    result = replace(forkline.pool(first_records), expected_workers=len(first_records))
    interval = gate_result(result, expected_tests=None if has_trigger else len(WORSE)).interval
    assert_correct(interval.lower < 0.6, interval)


@xfail_with_trigger("a prompt or cluster that few workers have can be unseen after 44 workers")
@pytest.mark.parametrize("kind", ["prompt", "cluster"])
def test_sequential_interval_allows_for_a_rare_group(has_trigger, kind):
    rng, rare_share = np.random.default_rng(0), 0.03 if has_trigger else 0.2
    options = {"cluster_by": "repo"} if kind == "cluster" else {}

    def draw_record(index):
        group = "rare" if rng.random() < rare_share else "usual"
        scores = name_scores((rng.random(200) < 0.75 * (group == "usual")).tolist(), 200 * index)
        record = {"worker_id": f"w{index}", "scores": scores}
        if kind == "cluster":
            return record | {"tags": {test: {"repo": group} for test in scores}}
        return record | {"evidence": {"prompt": [group]}}

    runs = (list(map(draw_record, range(50))) for _ in range(60))
    intervals = [compute_early_interval(records, 200, **options) for records in runs]
    coverage = np.mean([item.lower <= 0.75 * (1 - rare_share) <= item.upper for item in intervals])
    assert_correct(coverage >= 0.88, coverage)


@xfail_with_trigger("a gate ignores the warning informative_branch_size of a filled run")
def test_gate_refuses_a_run_whose_missing_workers_make_branch_sizes_informative(has_trigger):
    records = build_records(BETTER, 108)
    for index, record in enumerate(records):
        record["lineage"] = ["snapshot", f"fork-{index % 10 if index < 100 else 0}"]
        if index >= 100:
            record["scores"] = dict.fromkeys(record["scores"], 0)
    reported = records[:100] if has_trigger else records
    try:
        gated = gate_records(
            reported, len(records) - len(reported), allow_informative_branch_size=False
        )
    except ConflictError as error:
        gated = error
    else:
        assert 0.4 < gated.interval.lower <= forkline.pool(records).interval.lower
    assert_correct("a branch's size predicts its score" in str(gated), gated)


@xfail_with_trigger("workers that average at most half of the baseline's suite look like shards")
def test_omitted_failures_do_not_beat_a_baseline_of_one_worker(has_trigger):
    records = build_seeds(5, None)
    if has_trigger:
        for index, record in enumerate(records):
            record["scores"] = dict(list(record["scores"].items())[index % 2 :: 2])
    verdict = forkline.compare(records, build_replicates(1)).verdict
    assert_correct(verdict == "inconclusive", verdict)
