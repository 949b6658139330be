"""A gate bounds the workers, tests and attempts that no record names, and pools late records."""

import csv
import json
import random
import urllib.request
from functools import partial

import pytest

import forkline
from tests.cli.gate_inputs import (
    BASELINE,
    BETTER,
    assert_covers_omitted_failures,
    build_records,
    convert_to_mean,
    create_run,
)
from tests.gates.builders import gate_difference, gate_records


def build_seeds(seed_count, omitted_score):
    """Return workers on one suite. A fifth of the attempts have `omitted_score`, or no entry."""
    rng, records = random.Random(0), []
    for seed in range(seed_count):
        scores = {f"t{n}": int(rng.random() < 0.75) for n in range(400)}
        scores |= {f"t{n}": omitted_score for n in range(seed % 5, 400 - 5 * seed, 5)}
        kept = {test: score for test, score in scores.items() if score is not None}
        records.append({"worker_id": f"w{seed}", "scores": kept})
    return records


def test_gate_covers_few_omitted_failures_near_a_perfect_score():
    assert_covers_omitted_failures([30, 2], 200, 3, rate=0.99)


def test_flat_evidence_beside_scores_hides_no_omitted_attempt():
    records = build_seeds(5, None)
    expected = gate_records(records, expected_worker_tests=400).parts
    for item in records:
        item["evidence"] = [f"output-{item['worker_id']}-{n}" for n in range(100)]
    assert gate_records(records, expected_worker_tests=400).parts == expected


@pytest.mark.parametrize("convert", [dict, partial(convert_to_mean, precision=60)])
def test_gate_covers_a_fork_from_which_no_worker_reported(convert):
    records = [
        item | {"lineage": ["snapshot", f"fork-{index // 14}"]}
        for index, item in enumerate(build_records(BETTER, 100)[:91])
    ]
    present = list(map(convert, records[:84]))
    failed = [convert(item | {"scores": dict.fromkeys(item["scores"], 0)}) for item in records[84:]]
    filled = forkline.pool(present + failed, score_range=(0, 1))
    assert gate_records(present, 7).interval.lower <= filled.evidence_interval.lower


@pytest.mark.parametrize("seed_count", [2, 3, 30])
def test_worker_that_omits_its_failures_gains_nothing(run_command, write_records, seed_count):
    filled = forkline.pool(build_seeds(seed_count, 0), branch_depth=0)
    path = write_records(build_seeds(seed_count, None))
    for name in path, "-":
        gate, stdin = ["check", name, "--at-least=0.65", "--branch-depth=0"], path.read_bytes()
        gate.append("--expected-worker-tests=400")
        document = run_command(*gate, "--json", stdin=stdin, exit_code=3).parse_json()
        assert document["gate_interval"]["lower"] <= filled.interval.lower
        assert document["gate_interval"]["lower"] > filled.interval.lower - 0.04
        run_command(*gate, "--allow-incomplete", stdin=stdin)


@pytest.mark.parametrize(
    "list_tests",
    [
        lambda n: [*range(40), *range(100 * n + 100, 100 * n + 100 + n)],  # private tests
        lambda n: range(100 * n, 100 * n + (90 if n else 5)),  # uneven shards
        lambda n: random.Random(n).sample(range(50), 40),  # equally large samples
        lambda n: random.Random(n).sample(range(500), 30 + n),  # small samples
        lambda n: range(40) if n else range(100, 130),  # another suite
        lambda n: range(4 * n, 4 * n + 40 + n % 3),  # uneven sliding shards
        lambda n: random.Random(n).sample(range(50), 40 + n % 3),  # uneven large samples
        lambda n: [*range(40), 50 + n % 2, *range(100 * n + 100, 101 * n + 100)],  # two forks
        lambda n: range(40 if n else 30),  # one shorter replicate
    ],
)
def test_designed_overlap_has_no_omitted_attempts(list_tests):
    records = [
        {"worker_id": f"w{n}", "scores": {f"t{test}": test % 2 for test in list_tests(n)}}
        for n in range(8)
    ]
    assert not gate_records(records).parts


def test_baseline_may_send_its_suite_in_several_records():
    baseline = [
        {"worker_id": f"w{seed}", "scores": {f"t{n}": n % 25 < 16 for n in range(part, 400, 2)}}
        for seed in range(5)
        for part in range(2)
    ]
    comparison = forkline.compare(build_seeds(5, None), baseline)
    assert comparison.verdict == "inconclusive"
    assert "attempts" in comparison.verdict_reason
    assert forkline.compare(build_seeds(5, 1), baseline).verdict == "a_higher"


def build_replicates(worker_count, prefix="w"):
    scores = {f"t{n}": n % 25 < 16 for n in range(400)}
    return [{"worker_id": f"{prefix}{n}", "scores": scores} for n in range(worker_count)]


@pytest.mark.parametrize(("worker_count", "prefix"), [(1, "w"), (3, "w"), (8, "w"), (5, "other")])
def test_omitted_failures_do_not_beat_a_baseline_of_other_workers(worker_count, prefix):
    baseline = build_replicates(worker_count, prefix)
    comparison = forkline.compare(build_seeds(5, None), baseline)
    assert (comparison.interval.lower > 0, comparison.verdict) == (True, "inconclusive")
    better = build_seeds(5, 1)
    del better[0]["scores"]["t0"]
    assert forkline.compare(better, baseline).verdict == "a_higher"


@pytest.mark.parametrize("test_count", [30, 200])
def test_short_worker_hides_no_omitted_attempt_of_the_others(test_count):
    def compute_verdict(omitted_score):
        records = build_seeds(5, omitted_score)
        records[0]["scores"] = dict(list(records[0]["scores"].items())[:test_count])
        return forkline.compare(records, build_replicates(1)).verdict

    assert (compute_verdict(None), compute_verdict(1)) == ("inconclusive", "a_higher")


def test_sharded_seed_hides_no_omitted_attempt_of_the_others():
    shards = [
        {"worker_id": f"shard{part}", "scores": {f"t{n}": n % 5 > 0 for n in range(part, 400, 2)}}
        for part in range(2)
    ]
    comparison = forkline.compare(build_seeds(4, None) + shards, build_replicates(1))
    assert (comparison.interval.lower > 0, comparison.verdict) == (True, "inconclusive")


@pytest.mark.parametrize("baseline_worker_count", [1, 8])
@pytest.mark.parametrize(
    "test_ranges",
    [
        [range(220), range(180, 400)],  # overlapping shards
        [range(400), range(30)],  # a partial repetition
        [range(400), range(400), range(100)],
        [range(n, 400, 4) for n in range(4)] * 3,  # shards of three seeds
        [range(400), range(400), range(240), range(240, 400)],  # a resumed seed
        [range(400), range(240), range(240, 400), range(160), range(160, 400)],  # two of them
        [range(400), *[range(201), range(201, 400)] * 2],  # unequal shards of two seeds
    ],
)
def test_shards_omit_no_attempt_of_a_baseline_of_other_workers(test_ranges, baseline_worker_count):
    records = [
        {"worker_id": f"w{index}", "scores": {f"t{n}": n % 10 > 0 for n in tests}}
        for index, tests in enumerate(test_ranges)
    ]
    assert not gate_difference(records, build_replicates(baseline_worker_count)).parts


def test_split_baseline_of_means_may_list_a_prompt():
    baseline = [
        {"worker_id": f"w{seed}", "scores": {f"t{n}": n % 25 < 16 for n in range(part, 400, 2)}}
        for seed in range(5)
        for part in range(2)
    ]
    a, b = (list(map(convert_to_mean, side)) for side in (build_seeds(5, None), baseline))
    for item in a + b:
        item["evidence"]["prompt"] = ["system"]
    assert "attempts" in forkline.compare(a, b, score_range=(0, 1)).verdict_reason


def test_verdicts_allow_for_omitted_attempts(client, run_on_cluster, run_id):
    baseline = [
        {"worker_id": f"w{seed}", "scores": {f"t{n}": n % 25 < 16 for n in range(400)}}
        for seed in range(5)
    ]
    create_run(client, run_id, records := build_seeds(5, None))
    create_run(client, f"{run_id}-b", baseline)
    for item in forkline.compare(records, baseline), client.compare(run_id, f"{run_id}-b"):
        assert (item.interval.lower > 0, item.verdict) == (True, "inconclusive")
        assert "attempts" in item.verdict_reason
    gate = "compare", run_id, f"{run_id}-b", "--at-least=0"
    run_on_cluster(*gate, exit_code=3)
    run_on_cluster(*gate, "--allow-different-tests", exit_code=3)
    run_on_cluster(*gate, "--repeats=planned")


@pytest.mark.parametrize("has_same_overlap", [False, True])
def test_short_worker_lacks_private_tests_unless_the_overlap_is_declared(has_same_overlap):
    records = build_records(BETTER)
    for item in records:
        item["scores"] |= {f"shared-{n}": n % 2 for n in range(50)}
    omitted = list(records[0]["scores"])[50 * has_same_overlap :][:40]
    records[0]["scores"] |= dict.fromkeys(omitted, 0)
    filled = forkline.pool(records, score_range=(0, 1))
    for test in omitted:
        del records[0]["scores"][test]
    gated = gate_records(records, expected_worker_tests=100, assume_same_overlap=has_same_overlap)
    assert "lacks 40 attempts" in gated.parts[0].description
    expected = min(filled.interval.lower, gated.present_interval.lower)
    assert expected - 0.01 < gated.interval.lower <= expected


def test_declared_overlap_does_not_merge_the_omitted_tests_of_shards():
    records = build_records(BASELINE)
    filled = forkline.pool(records, score_range=(0, 1))
    for item in records:
        item["scores"] = {test: score for test, score in item["scores"].items() if score}
    gated = gate_records(records, expected_worker_tests=50, assume_same_overlap=True)
    assert gated.interval.lower <= filled.interval.lower + 1e-9


def test_declared_overlap_does_not_give_a_minority_the_suite_of_the_majority():
    rng, records = random.Random(0), []
    for worker in range(40):
        scores = {f"{max(worker, 23)}-{n}": int(rng.random() < 0.6) for n in range(100)}
        records.append({"worker_id": f"w{worker}", "scores": scores})
    filled = forkline.pool(records, score_range=(0, 1))
    for item in records[24:]:
        item["scores"] = {test: score for test, score in item["scores"].items() if score}
    gated = gate_records(records, expected_worker_tests=100, assume_same_overlap=True)
    assert gated.interval.lower <= filled.interval.lower + 1e-9


def test_slice_is_pooled_with_the_attempts_outside_it_filled_in(run_command, write_records):
    records, kept_records = [], []
    for worker in range(40):
        rng = random.Random(worker)
        scores = {n: int(rng.random() < 0.6) for n in range(100)}
        kept = {n: score for n, score in scores.items() if score or rng.random() < 0.3}
        for target, items in (records, scores), (kept_records, kept):
            target.append(
                {
                    "worker_id": f"w{worker}",
                    "lineage": ["snapshot", f"fork-{worker % 16}", f"subfork-{worker // 16 % 2}"],
                    "scores": {f"s-{n}": score for n, score in items.items()},
                    "tags": {f"s-{n}": {"language": "py" if n % 3 else "go"} for n in items},
                }
            )
    filled = forkline.pool(records, where={"language": "go"})
    options = "--at-least=0.25", "--expected-worker-tests=100", "--where=language=go", "--json"
    fields = "worker_id", "lineage", "tags"
    roster = [{name: x[name] for name in fields} | {"tests": list(x["scores"])} for x in records]
    report = forkline.evaluate_gate(kept_records, roster=roster, where=filled.where, at_least=0.5)
    assert report.decision == "pass"
    document = run_command("check", write_records(kept_records), *options).parse_json()
    assert document["gate_interval"]["lower"] <= filled.interval.lower


def test_assumed_random_order_is_checked(client, run_on_cluster, run_id):
    look = ["--stop-early", "--max-wait=0", "--assume-random-order", "--at-least=0.5"]
    records = build_records(BASELINE, 100)
    by_score = sorted(records, key=lambda item: -sum(item["scores"].values()))
    for name, items, exit_code in (("a", records, 0), ("b", by_score, 4)):
        client.create_run(run_id + name, expected_workers=100)
        for item in items[:60]:
            client.submit(run_id + name, item)
        outcome = run_on_cluster("check", run_id + name, *look, exit_code=exit_code)
    assert "order is not random" in outcome.stderr


def test_assumed_random_order_is_checked_across_nodes(cluster, client, run_id):
    rng, count = random.Random(0), 1200
    client.create_run(run_id, expected_workers=10 * count, branch_depth=0)
    records = [
        {"worker_id": f"w{n}", "scores": {f"t{n}": rng.random() < 0.9 - 0.3 * n / count}}
        for n in range(count)
    ]
    for index in range(count // 20):
        url = cluster.urls[index % len(cluster.urls)]
        request = urllib.request.Request(
            f"{url}/v1/runs/{run_id}/records",
            json.dumps(records[20 * index :][:20]).encode(),
            {"Content-Type": "application/json"},
        )
        urllib.request.urlopen(request).close()
    with pytest.raises(forkline.ConflictError, match="order is not random"):
        client.evaluate_gate(run_id, at_least=0.5, assume_random_order=True)


def create_run_with_late_records(client, run_id, late_score):
    create_run(client, run_id, build_records(BETTER), expected_workers=20)
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, build_records({f"slow-{test}": late_score for test in BETTER}))


@pytest.mark.parametrize(("late_score", "exit_code"), [(0, 3), (1, 0)])
def test_gate_covers_late_records_of_reported_workers(
    client, run_on_cluster, run_id, late_score, exit_code
):
    create_run_with_late_records(client, run_id, late_score)
    run_on_cluster("check", run_id, "--at-least=0.7", exit_code=exit_code)
    run_on_cluster("check", run_id, "--at-least=0.7", "--allow-incomplete")
    for name in "export.csv", "export.jsonl":
        run_on_cluster("runs", "export", run_id, "-o", name)
        assert "late" in run_on_cluster("check", name, "--at-least=0.7", exit_code=4).stderr
    run_on_cluster("runs", "submit", f"{run_id}-copy", "export.jsonl", "--create", "--seal")
    run_on_cluster("runs", "export", f"{run_id}-copy", "-o", "copy.jsonl")
    for name in f"{run_id}-copy", "copy.jsonl":
        run_on_cluster("check", name, "--at-least=0.7", exit_code=4)


@pytest.mark.parametrize(("late_score", "expected"), [(0, "inconclusive"), (1, "a_higher")])
def test_verdict_covers_late_records(client, run_id, late_score, expected):
    create_run(client, run_id, build_records(BETTER), expected_workers=20)
    create_run(client, f"{run_id}-b", build_records(BASELINE))
    assert client.compare(run_id, f"{run_id}-b").verdict == "a_higher"
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, build_records(dict.fromkeys(BETTER, late_score)))
    assert client.compare(run_id, f"{run_id}-b").verdict == expected


def test_late_tests_of_the_baseline_are_missing_from_the_candidate(client, run_id):
    create_run(client, run_id, build_records(BETTER))
    create_run(client, baseline_id := f"{run_id}-b", build_records(BASELINE), expected_workers=20)
    assert client.compare(run_id, baseline_id).verdict == "a_higher"
    late_scores = {f"slow-{test}": score for test, score in BASELINE.items()}
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(baseline_id, build_records(late_scores))
    assert client.compare(run_id, baseline_id).verdict == "inconclusive"


def test_baseline_of_means_does_not_reweight_a_scored_run():
    shared = {f"shared-{n}": n % 20 > 0 for n in range(180)}
    private = {f"t{n}": n % 7 < 3 for n in range(2000)}
    worse = [item | {"scores": item["scores"] | shared} for item in build_records(private, 100)]
    better = shared | {f"t{n}": n % 7 < 4 for n in range(2000)}
    baseline = list(map(convert_to_mean, build_records(better)))
    assert forkline.pool(worse).interval.upper < forkline.pool(baseline).estimate
    assert forkline.compare(worse, baseline).verdict != "a_higher"
    assert forkline.compare(baseline, worse).verdict != "b_higher"


def test_comparison_without_a_bound_refuses_missing_workers(client, run_on_cluster, run_id):
    create_run(client, run_id, build_records(BETTER), expected_workers=40)
    create_run(client, f"{run_id}-b", build_records(BASELINE))
    run_on_cluster("compare", run_id, f"{run_id}-b", exit_code=4)


TEST_COUNT = 60
DESIGNS = {
    "shards": lambda w: [f"t{w}-{n}" for n in range(TEST_COUNT)],
    "pairs": lambda w: [f"t{w % 10}-{n}" for n in range(TEST_COUNT)],
    "replicated_shards": lambda w: [f"t{w % 4}-{n}" for n in range(TEST_COUNT)],
    "shared_core": lambda w: [f"t{w}-{n}" if n < 2 else f"core-{n}" for n in range(TEST_COUNT)],
}


def generate_records(design, rate, rng):
    return [
        {"worker_id": f"w{w}", "scores": {t: int(rng.random() < rate) for t in DESIGNS[design](w)}}
        for w in range(20)
    ]


def omit_attempts(records, score, fraction, rng):
    """The last ten workers omit `fraction` of their attempts that have `score`."""

    def select_scores(scores):
        return {t: x for t, x in scores.items() if x != score or rng.random() >= fraction}

    return records[:10] + [
        item | {"scores": select_scores(item["scores"])} for item in records[10:]
    ]


def gate_comparison(a, b, **options):
    return gate_difference(a, b, expected_worker_tests=TEST_COUNT, **options).interval


@pytest.mark.parametrize("convert", [dict, convert_to_mean])
@pytest.mark.parametrize("design", DESIGNS)
def test_comparison_covers_attempts_at_tests_of_other_workers(design, convert):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.65, 0.7))
    reported, a, b = (list(map(convert, item)) for item in (omit_attempts(a, 0, 0.8, rng), a, b))
    complete = forkline.compare(a, b, score_range=(0, 1)).interval
    assert gate_comparison(reported, b).lower <= complete.lower + 1e-9
    assert gate_comparison(b, reported).upper >= -complete.lower - 1e-9


@pytest.mark.parametrize("design", DESIGNS)
def test_comparison_with_other_workers_covers_omitted_attempts(design):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.65, 0.7))
    b = [item | {"worker_id": f"other-{item['worker_id']}"} for item in b]
    lower = forkline.compare(a, b).interval.lower
    assert gate_comparison(omit_attempts(a, 0, 0.8, rng), b).lower <= lower + 1e-9


@pytest.mark.parametrize("design", DESIGNS)
def test_few_omitted_attempts_leave_a_clear_winner(design):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.85, 0.55))
    assert gate_comparison(omit_attempts(a, 1, 0.01, rng), omit_attempts(b, 1, 0.01, rng)).lower > 0


def test_omitted_replica_weighs_more_than_a_new_test_below_a_mean_of_half():
    records = generate_records("pairs", 0.15, random.Random(0))
    complete = forkline.pool(records).interval
    passed = {test for item in records for test, score in item["scores"].items() if score}
    for item in records:
        item["scores"] = {t: x for t, x in item["scores"].items() if x or t not in passed}
    gated = gate_records(records, expected_worker_tests=TEST_COUNT)
    assert gated.interval.lower <= complete.lower + 0.005


def test_missing_worker_has_the_expected_tests(client, run_on_cluster, run_id):
    """If every unreported attempt fails, the score is 0.36."""
    client.create_run(run_id, expected_workers=100, score_range=(0, 1), branch_depth=0)
    scores = (dict.fromkeys(DESIGNS["shards"](w), 1) for w in range(60))
    client.submit_many(run_id, [{"worker_id": f"w{w}", "scores": x} for w, x in enumerate(scores)])
    gate = "check", run_id, "--expected-worker-tests=100", "--stop-early", "--max-wait=0"
    run_on_cluster(*gate, "--at-least=0.36", exit_code=3)
    run_on_cluster(*gate, "--at-least=0.3")


@pytest.mark.parametrize(("sample_count", "omitted_count"), [(40, 400), (60, 0), (120, 0), (1, 0)])
def test_flat_ids_beyond_the_sample_count_are_omitted_attempts(sample_count, omitted_count):
    records = [
        {"worker_id": f"w{w}", "estimate": 0.7 + w / 200, "precision": 200}
        | {"sample_count": sample_count, "evidence": [*DESIGNS["shards"](w), f"output-{w}"]}
        for w in range(20)
    ]
    gated = gate_records(records, expected_worker_tests=TEST_COUNT)
    assert bool(gated.parts) == bool(omitted_count)
    if omitted_count:
        assert f"lacks {omitted_count} attempts" in gated.parts[0].description
        assert gated.interval.lower < 0.5


@pytest.mark.parametrize("design", ["shards", "pairs"])
def test_allow_different_tests_waives_no_declared_attempt(design):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.65, 0.7))
    reported = omit_attempts(omit_attempts(a, 0, 0.8, rng)[::-1], 0, 0.8, rng)
    b.append({"worker_id": "further", "scores": {f"further-{n}": n % 2 for n in range(TEST_COUNT)}})
    lower = forkline.compare(a, b).interval.lower
    assert gate_comparison(reported, b, allow_different_tests=True).lower <= lower + 1e-9


@pytest.mark.parametrize("execution_count", [1, 2])
def test_unscored_flat_ids_weigh_one_sample_each(execution_count):
    """If the 20 unscored attempts of each worker fail, the score is about 0.5."""
    rng = random.Random(0)
    records = [
        {"worker_id": f"w{w}", "estimate": (mean := rng.uniform(0.63, 0.87))}
        | {"precision": 40 / (mean * (1 - mean))}
        | {"sample_count": 40, "evidence": DESIGNS["shards"](w)}
        for w in range(40)
        for _ in range(execution_count)
    ]
    assert gate_records(records, expected_worker_tests=TEST_COUNT).interval.lower < 0.5


def build_seed(worker_id, seed, flaky_pass_rate=0.45):
    """Return a record of 400 tests. It omits the failures of the 160 flaky ones."""
    rng = random.Random(seed)
    tests = [n for n in range(400) if n % 5 > 1 or rng.random() < flaky_pass_rate]
    return {"worker_id": worker_id, "scores": {f"t{n}": int(n % 5 != 2) for n in tests}}


def build_suite_seeds(flaky_pass_rate=0.45):
    """Return eight workers, by default with a true score of 0.58. The baseline has 0.64."""
    return [build_seed(f"s{n}", n, flaky_pass_rate) for n in range(8)]


def write_table(path, records):
    rows = [
        (item["worker_id"], test, int(score), ["go", "py"][int(test[1:]) % 2])
        for item in records
        for test, score in item["scores"].items()
    ]
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([("worker", "test_id", "score", "lang"), *rows])
    return path


def test_one_retry_worker_does_not_complete_eight_seeds():
    retry = {"worker_id": "retry", "scores": {f"t{n}": n % 2 for n in range(400) if n % 5 < 2}}
    gated = gate_difference([*build_suite_seeds(), retry], build_replicates(4))
    omitted_count = sum(400 - len(item["scores"]) for item in build_suite_seeds())
    assert any(f"{omitted_count} attempts" in part.description for part in gated.parts)


@pytest.mark.parametrize("execution_count", [3, 8, 16])
def test_re_executions_hide_no_omitted_attempt(execution_count):
    executions = [build_seed(f"s{n % 8}", 100 + n) for n in range(execution_count)]
    gated = gate_difference(build_suite_seeds() + executions, build_replicates(4))
    assert any("attempts" in part.description for part in gated.parts)


def test_re_executed_tests_do_not_cancel_as_many_omitted_ones():
    records = build_replicates(3, "s")
    scores = list(records[0]["scores"].items())
    records[0] = records[0] | {"scores": dict(scores[100:])}
    records.append(records[1] | {"scores": dict(scores[:100])})
    [part] = gate_difference(records, build_replicates(4)).parts
    assert "100 attempts" in part.description


def test_complete_run_with_re_executions_wins():
    records = [
        item | {"scores": dict(list(item["scores"].items())[start:end])}
        for item in build_suite_seeds(1.0)
        for start, end in ((0, 250), (200, 400))
    ]
    assert forkline.compare(records, build_replicates(4)).verdict == "a_higher"


@pytest.mark.parametrize("table_side", [0, 1])
@pytest.mark.parametrize(("flaky_pass_rate", "exit_code"), [(0.45, 3), (1.0, 0)])
def test_slice_of_a_table_and_a_run_omits_as_much_as_that_of_two_tables(
    run_on_cluster, run_id, table_side, flaky_pass_rate, exit_code
):
    sides = [
        write_table("a.csv", build_suite_seeds(flaky_pass_rate)),
        write_table("b.csv", build_replicates(4)),
    ]
    options = ["--at-least=0", "--where=lang=go", "--json"]

    def list_missing_counts():
        document = run_on_cluster("compare", *sides, *options, exit_code=exit_code).parse_json()
        return [part["description"].split(" lacks ")[1] for part in document["missing"]["parts"]]

    expected = list_missing_counts()
    run_on_cluster("runs", "submit", run_id, sides[1 - table_side], "--create", "--seal")
    sides[1 - table_side] = run_id
    assert list_missing_counts() == expected


@pytest.mark.parametrize(("kept_count", "candidate"), [(4, "run"), (6, "table")])
def test_table_export_keeps_the_tests_outside_a_slice(
    run_on_cluster, run_id, kept_count, candidate
):
    records = [
        {
            "worker_id": f"s{seed}",
            "scores": {
                f"t{n}": 1 for n in range(400) if n % 2 or (n // 2 + seed) % 10 < kept_count
            },
        }
        for seed in range(10)
    ]
    sides = {"table": write_table("a.csv", records), "run": run_id}
    baseline = write_table("b.csv", build_replicates(4))
    for name, path in (run_id, sides["table"]), (f"{run_id}-b", baseline):
        run_on_cluster("runs", "submit", name, path, "--create", "--seal")
    run_on_cluster("runs", "export", f"{run_id}-b", "-o", "export.csv")
    options = ["--at-least=0", "--where=lang=go"]
    outcome = run_on_cluster("compare", sides[candidate], "export.csv", *options, exit_code=3)
    assert "attempts" in outcome.stdout
