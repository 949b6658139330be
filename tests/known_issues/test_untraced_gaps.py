"""Gates pass where what is missing, or a false declaration, leaves no trace in the records."""

import random

import forkline
from tests.cli.test_gate_fill_property import pool_incomplete_run
from tests.cli.test_gate_rule import (
    BASELINE,
    BETTER,
    WORSE,
    build_records,
    expect_workers,
    gate_result,
)
from tests.cli.test_gates_on_uneven_forks import assert_covers_omitted_failures
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger


@xfail_with_trigger("an omitted attempt at a test that another worker holds is not counted")
def test_worker_that_omits_its_failures_gains_nothing(has_trigger):
    records, rng = [], random.Random(0)
    for worker in range(30):
        scores = {f"t{n}": rng.choice([1, 1, 1, 0, None]) for n in range(400)}
        kept = {
            test: score for test, score in scores.items() if score is not None or not has_trigger
        }
        records.append({"worker_id": f"w{worker}", "scores": kept})
    interval = gate_result(forkline.pool(records), expected_tests=400).interval
    assert_correct(interval.lower < 0.65, interval)


@xfail_with_trigger("missing workers are placed only in forks that have reported")
def test_gate_covers_a_missing_worker_in_a_fork_of_its_own(has_trigger):
    *records, last = (
        item | {"lineage": ["snapshot", f"fork-{index % 10}"]}
        for index, item in enumerate(build_records(BETTER, 100))
    )
    last["scores"] = dict.fromkeys(last["scores"], 0)
    last["lineage"][0] += "-other" * has_trigger
    gated, filled = gate_result(pool_incomplete_run(records, 1)), forkline.pool([*records, last])
    assert_correct(gated.interval.lower <= filled.interval.lower, (gated, filled.interval))


@xfail_with_trigger("--assume-random-order is not checked")
def test_false_declaration_of_random_order_passes_no_worse_model(has_trigger):
    records = build_records(WORSE, 1000)
    if has_trigger:
        records.sort(key=lambda item: -sum(item["scores"].values()))
    result = expect_workers(forkline.pool(records[:100]), 1000, "provisional")
    interval = gate_result(result, assume_random_order=True).interval
    assert_correct(interval.lower < 0.6, interval)


@xfail_with_trigger("a node does not label the run to which marked records are submitted")
def test_copy_of_an_incomplete_export_names_no_winner(cluster, run_id, has_trigger):
    copy_id, baseline_id = f"{run_id}-copy", f"{run_id}-baseline"
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=100)
        client.submit_many(run_id, build_records(BETTER))
        for name, records in (
            (copy_id, list(client.export_records(run_id))),
            (baseline_id, build_records(BASELINE)),
        ):
            client.create_run(name)
            client.submit_many(name, records)
            client.seal(name)
        verdict = client.compare(copy_id if has_trigger else run_id, baseline_id).verdict
    assert_correct(verdict == "inconclusive", verdict)


@xfail_with_trigger("the margin for the effects of omitted tests is approximate")
def test_gate_covers_few_omitted_failures_near_a_perfect_score(has_trigger):
    with expect_no_error(AssertionError):
        assert_covers_omitted_failures([30, 2], 200, 3 if has_trigger else 17, rate=0.99)
