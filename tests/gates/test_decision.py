"""`evaluate_gate` under each declaration, on records and on the runs of a cluster."""

import dataclasses
import random
import subprocess
import sys

import pytest
from msgspec.structs import replace

import forkline
from calibration.gates import measure_pass_rate
from forkline.gates.decision import evaluate_gate
from tests.cli.gate_inputs import (
    BASELINE,
    BETTER,
    WORSE,
    build_records,
    convert_to_mean,
    create_run,
)
from tests.gates.builders import build_gate

WORKER_IDS = [f"w{index}" for index in range(100)]


@pytest.fixture(params=["records", "runs"])
def evaluate(request):
    """`forkline.evaluate_gate`, or the same call through sealed runs."""
    if request.param == "records":
        return forkline.evaluate_gate
    client, run_id = map(request.getfixturevalue, ("client", "run_id"))
    run_ids = (f"{run_id}-{index}" for index in range(100))

    def evaluate_runs(*runs, roster=None, **arguments):
        results = [create_run(client, next(run_ids), records, roster=roster) for records in runs]
        return client.evaluate_gate(*(result.run_id for result in results), **arguments)

    return evaluate_runs


def build_roster(records):
    return [
        {"worker_id": item["worker_id"], "tests": list(item["scores"])}
        | {name: item[name] for name in ("lineage", "tags") if name in item}
        for item in records
    ]


@pytest.mark.parametrize(
    ("design", "gate", "cause"),
    [
        ("one_test_each", "check", "workers"),
        ("8_forks", "check", "attempts"),
        ("shards", "compare", "tests"),
    ],
)
def test_adversary_gains_no_false_passes(design, gate, cause):
    # At a rate of 2.5%, over 5 of 60 runs pass with a probability of 0.4%.
    assert measure_pass_rate(design, gate, cause, 0.1, 0.0, trial_count=60, seed=0) <= 5 / 60


@pytest.mark.parametrize("cause", ["workers", "tests", "attempts"])
def test_clear_gain_passes_with_a_few_scores_missing(cause):
    assert measure_pass_rate("shards", "compare", cause, 0.01, 0.2, trial_count=10, seed=0) == 1


@pytest.mark.parametrize("seed", range(3))
def test_roster_gives_omitted_attempts_the_weight_of_nulls(evaluate, seed):
    rng, reported, with_nulls = random.Random(seed), [], []
    for worker in range(8):
        tests = [f"t{n}" if n < 10 else f"w{worker}-{n}" for n in range(20)]
        scores = {test: int(rng.random() < 0.5) for test in tests if rng.random() > 0.1}
        fields = {"worker_id": f"w{worker}", "lineage": ["root", f"fork-{worker}"]}
        reported += [fields | {"scores": scores}] * (worker > 0)  # Fork 0 is pruned.
        with_nulls.append(fields | {"scores": dict.fromkeys(tests) | (scores if worker else {})})
    roster = build_roster(with_nulls)
    failed = [x | {"scores": {t: s or 0 for t, s in x["scores"].items()}} for x in with_nulls]

    report = evaluate(reported, roster=roster, at_least=0, allow_informative_branch_size=True)

    expected = forkline.pool(failed, roster=roster).interval.lower
    assert report.gate_interval.lower == pytest.approx(expected)
    assert len(report.missing.parts) == 1


def test_roster_shows_that_missing_workers_make_branch_sizes_informative(evaluate):
    records = build_records(BETTER, 108)
    for index, record in enumerate(records):
        record["lineage"] = ["snapshot", f"fork-{index % 10 if index < 100 else 0}"]
    with pytest.raises(forkline.ConflictError, match="a branch's size predicts its score"):
        evaluate(records[:100], roster=build_roster(records), at_least=0.4)


@pytest.mark.parametrize("has_all_workers", [False, True])
def test_means_lack_what_their_roster_lists(evaluate, has_all_workers):
    records = build_records(BETTER)
    roster = build_roster(records)
    further_ids = [f"w{index + 20 * (not has_all_workers)}" for index in range(4)]
    roster += [{"worker_id": x, "tests": [f"{x}-{n}" for n in range(100)]} for x in further_ids]
    report = evaluate(list(map(convert_to_mean, records)), roster=roster, at_least=0.3)
    assert report.decision == "pass"
    assert report.gate_interval.lower < 800 / 1400


def test_means_that_name_their_unscored_tests_are_compared(evaluate):
    a, b = (list(map(convert_to_mean, build_records(x))) for x in (BETTER, BASELINE))
    a[0]["sample_count"] -= 2
    assert evaluate(a, b, at_least=0, score_range=(0, 1)).decision == "pass"


def test_worker_whose_trial_another_has_reported_is_not_missing(evaluate):
    roster = [{"worker_id": "preempted", "trial": "0", "tests": list(BETTER)}]
    records = [{"worker_id": "substitute", "trial": "0", "scores": BETTER}]
    assert not evaluate(records, roster=roster, at_least=0.7).missing.parts


def test_roster_leaves_a_winner_that_omits_a_few_shared_tests(evaluate):
    rng = random.Random(0)
    a, b = (
        [
            {
                "worker_id": f"w{w}",
                "scores": {f"t{w * (n < 2)}-{n}": rng.random() < rate for n in range(60)},
            }
            for w in range(20)
        ]
        for rate in (0.85, 0.55)
    )
    roster = build_roster(a)
    for item in a + b:
        if rng.random() < 0.5:
            item["scores"].popitem()
    assert evaluate(a, b, roster=roster, at_least=0.1).decision == "pass"


@pytest.mark.parametrize(("missing_count", "expected"), [(5, "pass"), (8, "inconclusive")])
def test_nulls_and_missing_workers_are_random_up_to_their_total_share(
    evaluate, missing_count, expected
):
    nulls = dict.fromkeys(list(BETTER)[:40])
    runs = build_records(BETTER | nulls, 100)[:-missing_count], build_records(BASELINE, 100)
    arguments = {"roster": WORKER_IDS, "at_least": 0.05}
    assert evaluate(*runs, **arguments).decision == "inconclusive"

    report = evaluate(*runs, **arguments, missing_score="random")

    assert report.decision == expected
    assert report.missing_shares == pytest.approx([0.04 + missing_count / 100, 0])
    assert ("--max-missing-share" in str(report.notes)) == (expected != "pass")
    report = evaluate(*runs, **arguments, missing_score="random", max_missing_share=0.12)
    assert report.gate_interval == report.comparison.interval


def test_declaration_of_one_run_does_not_waive_the_missing_workers_of_the_other(client, run_id):
    for name, scores, score in ("a", BETTER, "random"), ("b", BASELINE, None):
        records = build_records(scores, 100)[5:]
        create_run(client, run_id + name, records, expected_workers=100, missing_score=score)
    for first, second in "ab", "ba":
        [part] = client.evaluate_gate(run_id + first, run_id + second, at_least=0).missing.parts
        assert part.description == f"{run_id}b lacks 5 of 100 workers"
        assert part.share == pytest.approx(0.05)


@pytest.mark.parametrize(("first_retry", "retry"), [(0, 1), (0, 0), (10**12, 10**12 + 1)])
def test_workers_of_retries_replace_no_expected_worker(client, run_id, first_retry, retry):
    declaration = {"trial": "0", "retry": first_retry}
    records = [item | declaration for item in build_records(BETTER, 100)[:80]]
    retries = [
        item | {"worker_id": f"retry-{n}", "retry": retry} for n, item in enumerate(records[:20])
    ]
    create_run(client, run_id, records + retries, expected_workers=100)
    [part] = client.evaluate_gate(run_id, at_least=0.5).missing.parts
    assert part.share == pytest.approx(0.2)
    assert (
        client.evaluate_gate(run_id, run_id, at_least=0).completeness[1].missing_worker_count == 20
    )
    assert "80 of 100 workers" in str(next(iter(client.export_records(run_id))).metadata)


def test_start_times_leave_no_expected_worker_missing(client, run_id):
    records = build_records(BETTER, 100)
    records = [item | {"trial": "0", "retry": 10**12 + n} for n, item in enumerate(records)]
    create_run(client, run_id, records, expected_workers=100)
    assert not client.evaluate_gate(run_id, at_least=0.5).missing.parts


def test_pending_workers_are_not_random():
    arguments = {"missing_score": "random", "expected_worker_tests": 10, "at_least": 0.75}
    records = build_records(BETTER, 100)[5:]
    decisions = [
        evaluate_gate(*build_gate([records], [5], state, **arguments)).decision
        for state in ("sealed", "provisional")
    ]
    assert decisions == ["pass", "inconclusive"]


def test_declared_score_replaces_nulls_and_not_unplanned_workers(evaluate):
    records = build_records(BETTER | dict.fromkeys(list(BETTER)[:100]), 100)
    report = evaluate(records, at_most=0.76, missing_score=0)
    assert (report.decision, report.missing.parts) == ("pass", [])
    report = evaluate(records[10:], roster=WORKER_IDS, at_most=0.76, missing_score=0)
    assert report.decision == "inconclusive"


def test_early_gate_waits_for_further_records_of_a_worker(client, run_id):
    records = build_records({test: 1 for test in BASELINE if BASELINE[test]})
    create_run(client, run_id, records, False, expected_workers=20, score_range=(0, 1))
    with pytest.raises(forkline.RunIncompleteError, match="--expected-worker-tests"):
        client.evaluate_gate(run_id, at_least=0.8)
    for bound, expected in (0.8, "inconclusive"), (0.3, "pass"):
        report = client.evaluate_gate(run_id, at_least=bound, expected_worker_tests=50)
        assert report.decision == expected


def test_early_gate_counts_the_pending_cells_of_a_roster_of_trials(client, run_id):
    passes = {test: 1 for test in BASELINE if BASELINE[test]}
    records = [item | {"trial": "0"} for item in build_records(passes)]
    create_run(client, run_id, records, False, roster=[{"trial": "0", "tests": list(BASELINE)}])
    with pytest.raises(forkline.RunIncompleteError, match="--score-range"):
        client.evaluate_gate(run_id, at_least=0.6)
    for bound, expected in (0.7, "inconclusive"), (0.6, "pass"):
        assert client.evaluate_gate(run_id, at_least=bound, score_range=(0, 1)).decision == expected
    with pytest.raises(forkline.RunIncompleteError, match="may still arrive"):
        client.evaluate_gate(run_id, at_most=0.8, score_range=(0, 1), missing_score=0)


def test_late_record_replaces_the_planned_scores_of_its_worker(client, run_id):
    records = build_records(BETTER)
    sealed = create_run(client, run_id, records[1:], roster=build_roster(records))
    expected = client.evaluate_gate(run_id, at_least=0.5)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, records[0])

    report = client.evaluate_gate(run_id, at_least=0.5)

    assert report.gate_interval.lower == expected.gate_interval.lower
    assert report.notes == [f"{run_id} has late records"]
    assert client.get_explanation(run_id).result == sealed


def test_missing_weight_of_a_stratum_needs_a_roster_with_tests(evaluate):
    records = [
        item | {"tags": {test: {"half": str(int(test[1:]) % 2)} for test in item["scores"]}}
        for item in build_records(BETTER, 100)
    ]
    arguments = {"stratify_by": "half", "at_least": 0.7}
    with pytest.raises(forkline.RunIncompleteError, match="--stratify-by is unknown"):
        evaluate(records[1:], roster=WORKER_IDS, **arguments)
    assert evaluate(records[1:], roster=build_roster(records), **arguments).decision == "pass"


def test_slice_refuses_a_test_with_several_values_of_its_tag(evaluate):
    records = [
        {"worker_id": f"{domain}-{n}", "scores": {f"t{n}": n % 10 < pass_count}}
        | {"tags": {f"t{n}": {"domain": domain}}}
        for domain, pass_count in (("airline", 4), ("retail", 9))
        for n in range(50)
    ]
    arguments = {"where": {"domain": "airline"}, "at_least": 0.1}
    with pytest.raises(forkline.ConflictError, match="--allow-tag-conflicts"):
        evaluate(records, **arguments)
    assert evaluate(records, **arguments, allow_tag_conflicts=True).decision == "pass"


@pytest.mark.parametrize(("untagged_scores", "expected"), [([0], "inconclusive"), ([0, 1], "pass")])
def test_slice_allows_for_failures_that_lack_its_tag(evaluate, untagged_scores, expected):
    untagged = {f"u{n}": untagged_scores[n % len(untagged_scores)] for n in range(300)}
    tags = {test: {"language": "go"} for test in BETTER}
    records = [{"worker_id": "w", "scores": BETTER | untagged, "tags": tags}]
    assert evaluate(records, where={"language": "go"}, at_least=0.7).decision == expected


def test_gate_can_choose_the_distribution_free_interval(evaluate):
    records = [
        item | {"lineage": ["root", f"fork-{index % 10}"]}
        for index, item in enumerate(build_records(BETTER | {"t0": None}))
    ]
    assert evaluate(records, at_least=0.7).decision == "pass"
    report = evaluate(records, at_least=0.7, distribution_free=True)
    expected = report.result.filled_estimates[0].distribution_free_interval
    assert report.gate_interval.lower == expected.lower


def test_gate_says_if_new_tag_values_would_decide_otherwise(evaluate):
    scores = {f"t{n}": n % 6 > 1 for n in range(600)}
    tags = {f"t{n}": {"repo": str(n % 6)} for n in range(600)}
    report = evaluate([{"worker_id": "w", "scores": scores, "tags": tags}], at_least=0.6)
    assert (report.decision, report.new_values_decision) == ("pass", "inconclusive")


def test_gate_refuses_a_warning_of_a_later_release():
    evidence, gate = build_gate([build_records(BETTER)], at_least=0)
    result = replace(evidence.document, warnings=("later_warning",))
    with pytest.raises(forkline.ConflictError, match="later release"):
        evaluate_gate(dataclasses.replace(evidence, document=result), gate)


@pytest.mark.parametrize(
    "arguments",
    [{"at_least": float("nan")}, {"at_least": "high"}, {"expected_tests": 0}, {"at_last": 0.5}],
)
def test_invalid_option_is_named(evaluate, arguments):
    with pytest.raises(forkline.InvalidRequestError, match=next(iter(arguments))):
        evaluate(build_records(BETTER), **arguments)


def test_command_on_runs_loads_no_numpy_and_downloads_nothing(client, cluster, run_id):
    for name, scores in ("a", BETTER), ("b", BASELINE):
        create_run(client, run_id + name, build_records(scores, 100)[1:], expected_workers=100)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id + "a", build_records(BETTER, 100)[0])
    program = (
        "import sys; sys.modules['numpy'] = sys.modules['numba'] = None; import forkline.cli; "
        "del forkline.Client.export_ndjson; forkline.cli.main(sys.argv[1:])"
    )
    for arguments in ["check", run_id + "a"], ["compare", run_id + "a", run_id + "b"]:
        options = "--at-least=0", "--url", cluster.urls[0]
        subprocess.run([sys.executable, "-c", program, *arguments, *options], check=True)


@pytest.mark.parametrize(
    "entry",
    [
        {"trial": "other", "tests": list(BETTER)},
        {"worker_id": "other", "tests": list(BETTER)},
        {"worker_id": "w", "trial": "other", "tests": list(BETTER)},
        {"trial": "0", "tests": [f"suite/{test}" for test in BETTER]},
    ],
)
def test_missing_score_is_refused_for_a_roster_with_other_names(evaluate, entry):
    records = [{"worker_id": "w", "trial": "0", "scores": BETTER}]
    with pytest.raises(forkline.ConflictError, match="worker 'w' has a record that the roster"):
        evaluate(records, roster=[entry], missing_score=0, at_most=0.6)


def test_missing_score_applies_beside_workers_whose_entries_list_no_tests(evaluate):
    records = [{"worker_id": "w", "scores": BETTER}]
    roster = ["w", {"worker_id": "lost", "tests": list(BETTER)}]
    options = {"missing_score": 0, "branch_depth": 0}
    assert evaluate(records, roster=roster, at_most=0.9, **options).decision == "pass"


@pytest.mark.parametrize(
    ("own_score", "null_count", "is_passed"), [(1, 750, False), (None, 0, True)]
)
def test_random_nulls_are_limited_on_the_common_tests(own_score, null_count, is_passed):
    nulls = {test: None for test in list(WORSE)[:null_count] if not WORSE[test]}
    own = {f"own-{n}": 1 if n % 2 else own_score for n in range(3000)}
    candidate = (BETTER if is_passed else WORSE) | nulls | own
    runs = build_records(candidate, 1), build_records(BETTER, 1)
    options = {"missing_score": "random", "allow_different_tests": True}
    report = forkline.evaluate_gate(*runs, at_least=-0.15, **options)
    assert (report.decision == "pass") == is_passed


def test_missing_shard_may_be_a_whole_stratum():
    records = [
        {
            "worker_id": f"w{worker}",
            "scores": {f"{worker}-{n}": int(n > 4) for n in range(50)},
            "tags": {f"{worker}-{n}": {"suite": f"suite-{worker % 2}"} for n in range(50)},
        }
        for worker in range(19)
    ]
    arguments = {"stratify_by": "suite", "missing_score": "random", "at_least": 0.7}
    with pytest.raises(forkline.RunIncompleteError, match="--stratum-weights"):
        evaluate_gate(*build_gate([records], [1], **arguments))
    weights = {"suite-0": 1.0, "suite-1": 1.0}
    gate = build_gate([records], [1], stratum_weights=weights, **arguments)
    assert evaluate_gate(*gate).decision == "pass"


def build_trials(prefix, count, scores):
    return [{"worker_id": f"{prefix}{n}", "trial": str(n), "scores": scores} for n in range(count)]


def create_planned_baseline(client, run_id):
    records = build_trials("old", 3, BASELINE)
    roster = [entry | {"trial": str(n)} for n, entry in enumerate(build_roster(records))]
    return create_run(client, f"{run_id}-baseline", records, roster=roster).run_id


def test_roster_of_the_baseline_does_not_bound_further_records(client, run_id):
    baseline_id = create_planned_baseline(client, run_id)
    create_run(client, run_id, build_trials("new", 3, BETTER), is_sealed=False)
    with pytest.raises(forkline.RunIncompleteError, match="is open, and has no expected workers"):
        client.evaluate_gate(run_id, baseline_id, at_least=0)
    client.seal(run_id)
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, build_trials("late", 9, WORSE)[3:])
    with pytest.raises(forkline.RunIncompleteError, match="omits late records"):
        client.evaluate_gate(run_id, baseline_id, at_least=0)


def test_absent_workers_of_the_baseline_are_not_those_of_the_candidate(client, run_id):
    baseline_id = create_planned_baseline(client, run_id)
    create_run(client, run_id, build_trials("new", 3, BETTER), expected_workers=5)
    [part] = client.evaluate_gate(run_id, baseline_id, at_least=0).missing.parts
    assert part.description.endswith("lacks 2 of 5 workers")


def test_open_run_is_pending_after_the_first_record_of_every_worker(client, run_id):
    create_run(client, run_id, build_records(BETTER, 1), is_sealed=False, expected_workers=1)
    gate = {"at_least": 0.1, "expected_tests": len(BETTER) + 50, "missing_score": "random"}
    with pytest.raises(forkline.RunIncompleteError, match="no known range"):
        client.evaluate_gate(run_id, **gate)
    assert client.evaluate_gate(run_id, score_range=(0, 1), **gate).missing.parts


def test_random_order_does_not_cover_further_records_of_reported_workers(client, run_id):
    create_run(client, run_id, build_records(BETTER, 4), is_sealed=False, expected_workers=4)
    with pytest.raises(forkline.RunIncompleteError, match="may send further records"):
        client.evaluate_gate(run_id, at_least=0.1, assume_random_order=True)
