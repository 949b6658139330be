"""Gates and comparisons refuse sound input."""

import numpy as np

import forkline
from tests.cli.gate_inputs import BETTER, build_records, create_run
from tests.gates.worker_designs import draw_sampled_run
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores


@xfail_with_trigger("fewer samples and more observations by chance look like omitted failures")
def test_flat_means_with_unequal_tests_and_observations_are_compared(has_trigger):
    def build_side(pass_count, last_size, last_observations):
        shapes = [(40, []), *[(45, ["log"])] * 18, (last_size, last_observations)]
        return [
            forkline.Record.from_scores(
                [offset < pass_count for offset in range(size)],
                [*(f"t{(index * 10 + offset) % 200}" for offset in range(size)), *observations],
                worker_id=f"w{index}",
            )
            for index, (size, observations) in enumerate(shapes)
        ]

    better = build_side(38, 44, ["log"] if has_trigger else [])
    comparison = forkline.compare(better, build_side(10, 45, []))
    assert_correct(comparison.verdict == "a_higher", comparison.verdict_reason)


def get_decision(*runs, **options):
    try:
        return forkline.evaluate_gate(*runs, **options).decision
    except forkline.ForklineError as error:
        return str(error)


@xfail_with_trigger("costs below 1 look like a rate, for which a bound of 5 would be a percentage")
def test_small_costs_pass_a_generous_limit(has_trigger):
    costs = np.random.default_rng(0).uniform(0.06, 0.1, 50) * (1 if has_trigger else 20)
    decision = get_decision([build_record(0, name_scores(costs.tolist()))], at_most=5)
    assert_correct(decision == "pass", decision)


@xfail_with_trigger("a run keeps one copy of a record, so one export's count falls short")
def test_run_with_two_overlapping_exports_is_whole(client, run_id, has_trigger):
    records = build_records(BETTER)
    parts = (records[:12], records[8:]) if has_trigger else (records[:10], records[10:])
    client.create_run(run_id)
    for index, part in enumerate(parts):
        create_run(client, f"{run_id}-{index}", part)
        client.submit_many(run_id, list(client.export_records(f"{run_id}-{index}")))
    assert client.seal(run_id).record_count == len(records)
    with expect_no_error(forkline.RunIncompleteError):
        assert client.evaluate_gate(run_id, at_least=0.5).decision == "pass"


@xfail_with_trigger(
    "without consecutive numbers, fewer trials look like the survivors of lost ones"
)
def test_fewer_sampled_trials_with_arbitrary_names_lack_none(has_trigger):
    runs = draw_sampled_run(0, 0.6, 64, 64), draw_sampled_run(1, 0.5, 128, 128)
    for index, record in enumerate(runs[0]):
        record["trial"] = f"seed-{index * (7 if has_trigger else 1)}"
    report = forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True)
    assert_correct(not report.missing.parts, report.missing.parts)


@xfail_with_trigger("in one run, uneven samples that share seeds look like omitted attempts")
def test_uneven_samples_that_share_seeds_lack_none(has_trigger):
    records = draw_sampled_run(0, 0.6, 32, 4, min_count=15 if has_trigger else 20)
    for record in records:
        record["scores"] = {x: y for x, y in record["scores"].items() if "shared" not in x}
    report = forkline.evaluate_gate(records, at_least=0.5)
    assert_correct(not report.missing.parts, report.missing.parts)


@xfail_with_trigger("without expected workers, samples look like shuffled shards with lost workers")
def test_whole_sampled_workers_lack_nothing_of_a_known_suite(has_trigger):
    records = draw_sampled_run(0, 0.6)
    for record in records:
        record["scores"] = {x: y for x, y in record["scores"].items() if "shared" not in x}
    options = {"expected_tests": 100} if has_trigger else {}
    report = forkline.evaluate_gate(records, at_least=0.5, expected_worker_tests=20, **options)
    assert_correct(not report.missing.parts, report.missing.parts)


@xfail_with_trigger("without expected workers, fewer of them look like the survivors of lost ones")
def test_fewer_sampled_workers_that_share_seeds_lack_none(has_trigger):
    runs = draw_sampled_run(0, 0.6, 32, 4), draw_sampled_run(1, 0.5, 64 if has_trigger else 32, 4)
    report = forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True)
    assert_correct(not report.missing.parts, report.missing.parts)
