"""No missing score lets a worse model pass a gate, and a few missing scores do not block it."""

import dataclasses
import json
import random
from pathlib import Path

import numpy as np
import pytest
from markdown_it import MarkdownIt
from msgspec.structs import replace
from scipy import stats

import forkline
from forkline import Record, compare
from forkline.cli.views.result_views import WARNINGS, list_warnings
from forkline.errors import ConflictError
from forkline.results import ResultWarning
from tests.cli.gate_inputs import (
    BASELINE,
    BETTER,
    DIFFICULTIES,
    WORSE,
    assert_covers_omitted_failures,
    build_forked_run,
    build_records,
    convert_to_mean,
    create_run,
)
from tests.gates import test_bounds
from tests.gates.builders import build_gate, compute_interval, gate_difference, gate_records

CRASHED_TESTS = {test for test, difficulty in DIFFICULTIES.items() if 0.6 <= difficulty < 0.85}
PASSED_TESTS = [test for test, score in WORSE.items() if score]


def omit_tests(scores, tests):
    return {test: score for test, score in scores.items() if test not in tests}


def add_costs(scores):
    return {test: {"resolved": scores[test], "cost": 2 + DIFFICULTIES[test]} for test in scores}


@pytest.fixture
def write_scores(write_records):
    """A function that saves scores, by test ID, as the records of `WORKER_COUNT` shards."""
    names = (f"scores-{index}.jsonl" for index in range(100))
    return lambda scores: write_records(build_records(scores), next(names)).name


def hide_scores(scores, form, probability, is_hidden, rng):
    """Return `scores`, which are lists of repeats, with some of the selected scores missing."""
    hidden = {
        test: [None if is_hidden(item) and rng.random() < probability else item for item in repeats]
        for test, repeats in scores.items()
    }
    if form == "null":
        return hidden
    present = {test: [item for item in hidden[test] if item is not None] for test in hidden}
    if form == "other_metric":
        return {
            test: {"cost": 1} | ({"score": item} if item else {}) for test, item in present.items()
        }
    return {test: item for test, item in present.items() if item}


@pytest.mark.parametrize("seed", range(40))
def test_hiding_scores_never_improves_a_bound(seed):
    rng = random.Random(seed)
    test_count, repeat_count = rng.choice([60, 300, 1000]), rng.choice([1, 1, 4])
    rate, probability = rng.choice([0.1, 0.6, 0.97]), rng.choice([0.03, 0.3, 1])
    difficulties = [rng.random() for _ in range(test_count)]
    a, b = (
        {
            f"t{index}": [
                int((difficulty if rng.random() < 0.7 else rng.random()) < rate)
                for _ in range(repeat_count)
            ]
            for index, difficulty in enumerate(difficulties)
        }
        for _ in "ab"
    )
    form, hidden_score = rng.choice(["null", "other_metric", "omitted"]), rng.choice([0, 1])
    if repeat_count > 1 and form != "null":
        a["t0"] = b["t0"] = [1 - hidden_score] * repeat_count  # shows the number of repeats
    hidden_a = hide_scores(a, form, probability, lambda item: item == hidden_score, rng)
    hidden_b = hide_scores(b, "null", rng.choice([0, 0.1]), lambda item: item != hidden_score, rng)
    whole = forkline.compare(build_records(a, 1), build_records(b, 1))
    partial = build_records(hidden_a, 1), build_records(hidden_b, 1)

    pairs = [(gate_difference(*partial).interval, whole.interval)]
    if form != "omitted":  # Only the other run shows that a test is omitted.
        pairs.append((gate_records(partial[0], metric="score").interval, whole.a.interval))
    for gated, expected in pairs:
        tolerance = 0.05 * (expected.upper - expected.lower)
        assert gated.lower <= expected.lower + tolerance
        assert gated.upper >= expected.upper - tolerance


@pytest.mark.parametrize("missing_count", [1, 10, 400])
def test_null_failures_give_the_bound_of_reported_failures(missing_count):
    scores = {f"t{index}": None if index < missing_count else 1 for index in range(1000)}
    expected = stats.binomtest(1000 - missing_count, 1000).proportion_ci().low

    interval = gate_records(build_records(scores), branch_depth=0).interval

    assert expected - 0.002 < interval.lower <= expected
    assert interval.upper == 1


def test_crashed_tests_do_not_pass(run_command, write_scores):
    omitted, nulls = omit_tests(WORSE, CRASHED_TESTS), WORSE | dict.fromkeys(CRASHED_TESTS)
    for candidate in (omitted, nulls):
        for baseline in (BASELINE, omit_tests(BASELINE, PASSED_TESTS[:1])):
            gate = ["compare", write_scores(candidate), write_scores(baseline), "--at-least", -0.01]
            run_command(*gate, exit_code=3)
    run_command(*gate, "--allow-different-tests", exit_code=3)
    # On the tests that remain, the two models are equal.
    gate += ["--branch-depth", 0]
    run_command(*gate, "--allow-incomplete")
    gate[1] = write_scores(omitted)
    run_command(*gate, "--allow-incomplete", exit_code=3)
    run_command(*gate, "--allow-different-tests")


def test_tests_that_crash_on_both_sides_do_not_pass(run_command, write_scores):
    pair = (write_scores(scores | dict.fromkeys(CRASHED_TESTS)) for scores in (WORSE, BASELINE))
    run_command("compare", *pair, "--at-least", -0.01, exit_code=3)


def test_baseline_that_omits_its_passes_is_not_beaten(run_command, write_scores):
    baseline = omit_tests(BETTER, {test for test in BETTER if BETTER[test] > WORSE[test]})
    gate = ["compare", write_scores(WORSE), write_scores(baseline), "--at-least", -0.01]
    run_command(*gate, exit_code=3)


@pytest.mark.parametrize(("precision", "exit_code"), [(None, 3), (200, 4)])
def test_crashed_tests_do_not_pass_against_means(
    run_command, write_records, write_scores, precision, exit_code
):
    baseline = write_records([convert_to_mean(item, precision) for item in build_records(BASELINE)])
    gate = [
        "compare",
        write_scores(omit_tests(WORSE, CRASHED_TESTS)),
        baseline,
        "--at-least",
        -0.01,
    ]
    run_command(*gate, exit_code=exit_code)
    run_command(*gate, "--score-range", "0,1", exit_code=3)


def test_tests_without_the_metric_do_not_pass(run_command, write_scores):
    scores = add_costs(WORSE) | {test: {"cost": 2} for test in CRASHED_TESTS}
    gate = ["check", write_scores(scores), "--metric", "resolved", "--at-least"]
    document = run_command(*gate, 0.7, "--json", exit_code=3).parse_json()
    assert document["result"]["estimate"] == pytest.approx(0.8)
    assert document["missing"]["parts"][0]["share"] == pytest.approx(0.25)
    run_command(*gate, 0.55)
    run_command(*gate, 0.9, exit_code=1)


def test_dropped_repeats_do_not_pass(run_command, write_scores):
    rng = random.Random(0)
    worse, baseline = (
        {test: [int(rng.random() < rate) for _ in range(4)] for test in DIFFICULTIES}
        for rate in (0.6, 0.7)
    )
    dropped = {test: [s for s in worse[test] if s or rng.random() < 0.5] or [0] for test in worse}
    gate = ["compare", write_scores(dropped), write_scores(baseline), "--at-least", -0.01]
    run_command(*gate, exit_code=3)


def test_three_missing_tests_move_the_bound_and_do_not_block_a_gain(run_command, write_scores):
    omitted, baseline = omit_tests(BETTER, PASSED_TESTS[:3]), build_records(BASELINE)
    records, filled_lowers = build_records(omitted), []
    for index, item in enumerate(records):  # Any one worker may have failed all three.
        failed = item | {"scores": item["scores"] | dict.fromkeys(PASSED_TESTS[:3], 0)}
        filled = [*records[:index], failed, *records[index + 1 :]]
        filled_lowers.append(forkline.compare(filled, baseline).interval.lower)
    filled_shift = min(filled_lowers) - forkline.compare(records, baseline).interval.lower
    for candidate, (min_shift, max_shift) in (
        (omitted, (filled_shift - 0.002, filled_shift + 0.001)),
        (BETTER | dict.fromkeys(PASSED_TESTS[:3]), (-0.005, -0.003)),
    ):
        gate = ["compare", write_scores(candidate), write_scores(BASELINE), "--at-least", 0]
        document = run_command(*gate, "--json").parse_json()
        (part,), shift = document["missing"]["parts"], document["missing"]["lower_shift"]
        assert part["share"] == pytest.approx(0.003)
        assert min_shift < shift < max_shift
        assert document["gate_interval"]["lower"] == document["interval"]["lower"] + shift
        sentence = f"Missing scores move the lower bound by {shift:+.4f}"
        assert sentence in run_command(*gate).stdout
        assert sentence in MarkdownIt().render(run_command(*gate, "--markdown").stdout)
    for options in ([], ["--markdown"]):
        assert "lacks 3 scores" in run_command("check", gate[1], "--at-least", 0.7, *options).stdout


def test_complete_input_is_gated_on_its_own_interval(run_command, write_scores):
    document = run_command("check", write_scores(BETTER), "--at-least", 0.7, "--json").parse_json()
    assert document["gate_interval"] == document["result"]["interval"]
    assert document["missing"] == {"lower_shift": 0, "upper_shift": 0, "parts": []}


def test_missing_scores_need_a_range_and_a_weight(run_command, write_records, write_scores):
    gate = ["check", write_scores(DIFFICULTIES | {"t0": None}), "--at-least", 0.4]
    assert "--score-range" in run_command(*gate, exit_code=4).stderr
    run_command(*gate, "--score-range", "0,1")
    run_command(*gate, "--allow-incomplete")
    records = build_records(BETTER | {"t1": None})
    path = write_records([convert_to_mean(records[0]), *records[1:]])
    gate = ["check", path, "--at-least", 0.4, "--score-range", "0,1"]
    assert "lacks 1 score" in run_command(*gate).stdout


def test_gate_needs_to_know_the_metric_of_means(run_command, write_records, write_scores):
    means = [convert_to_mean(item) for item in build_records(BASELINE)]
    baseline, costed = write_records(means, "means.jsonl"), write_scores(add_costs(WORSE))
    mixed = write_records([means[0], *build_records(add_costs(WORSE))[1:]], "mixed.jsonl")
    for gate in (["compare", costed, baseline], ["compare", baseline, costed], ["check", mixed]):
        assert "metric" in run_command(*gate, "--at-least", 0, exit_code=2).stderr
        run_command(*gate, "--at-least", 0.9, "--metric", "resolved", exit_code=1)
    for gate in (["check", baseline], ["compare", baseline, baseline]):
        outcome = run_command(*gate, "--metric", "reslved", "--at-least", -0.5, exit_code=2)
        assert "'reslved'" in outcome.stderr


def test_sides_must_have_one_unit(run_command, write_records, write_scores):
    percentages = write_scores({test: 100 * score for test, score in WORSE.items()})
    costs = write_scores({test: {"cost": 2 + DIFFICULTIES[test]} for test in WORSE})
    means = write_records([convert_to_mean(item) for item in build_records(BASELINE)])
    for gate in ([percentages, write_scores(BASELINE)], [costs, means]):
        assert "units" in run_command("compare", *gate, "--at-least", 0, exit_code=2).stderr
        run_command("compare", *gate, "--at-least", 0, "--score-range", "0,100")


def test_bound_must_be_a_possible_value(run_command, write_scores):
    path = write_scores(BASELINE)
    for gate in (["check", path, "--at-most", 65], ["compare", path, path, "--at-least", -2]):
        assert "must be a possible value" in run_command(*gate, exit_code=2).stderr


@pytest.mark.parametrize(
    ("mean", "bound", "exit_code"),
    [(0.58, 65, 2), (0.72, 65, 2), (0.08, 5, 2), (0.58, 0.65, 0), (0.58, 3, 2), (0.03, 1, 0),
     (0.002, 5, 0), (0.8, 500, 0), (2.4, 65, 0), (0.3, 2, 2)],
)  # fmt: skip
def test_bound_that_fits_only_as_a_percentage_needs_a_range(
    run_command, write_records, mean, bound, exit_code
):
    record = {"worker_id": "w", "estimate": mean, "precision": 2500 / mean**2, "sample_count": 99}
    path = write_records([record | {"evidence": ["ab" * 32]}])
    outcome = run_command("check", path, "--at-most", bound, exit_code=exit_code)
    if exit_code:
        assert f"--at-most {bound / 100:g} if it is" in outcome.stderr
        run_command("check", path, "--at-most", bound, "--score-range", f"0,{min(100, 20 * bound)}")


def test_missing_workers_are_at_the_ends_of_the_range():
    records = build_records(BETTER, 200)
    failed = [item | {"scores": dict.fromkeys(item["scores"], 0)} for item in records[190:]]

    gated = gate_records(records[:190], 10)

    assert [part.share for part in gated.parts] == [pytest.approx(0.05)]
    expected = forkline.pool(records[:190] + failed, branch_depth=1).interval.lower
    assert gated.interval.lower == pytest.approx(expected, abs=0.005)
    assert gate_records(records[:190], 10, allow_incomplete=True).interval == gated.present_interval


def test_tests_of_missing_workers_count_once():
    records = build_records(BETTER)
    gated = gate_difference(records[:18], build_records(BASELINE), (2, 0))
    assert [part.share for part in gated.parts] == [pytest.approx(0.1)]


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("assume_random_order", [False, True])
def test_open_run_does_not_hide_omitted_tests(is_shared, assume_random_order):
    scores = omit_tests(WORSE, CRASHED_TESTS)
    records = build_records(scores)[:19]
    if is_shared:
        records = [item | {"scores": scores} for item in records[:10]]
    evidence, gate = build_gate(
        [records, build_records(BASELINE)],
        (20 - len(records), 0),
        "provisional",
        assume_random_order=assume_random_order,
    )

    if assume_random_order:  # The baseline shows that the omitted tests are the hard ones.
        with pytest.raises(ConflictError, match="order is not random"):
            compute_interval(evidence, gate)
        comparison = replace(evidence.document, b=replace(evidence.document.b, estimate=0.8))
        evidence = dataclasses.replace(evidence, document=comparison)

    gated = compute_interval(evidence, gate)

    assert gated.parts[-1].share == pytest.approx(0.25, abs=0.01)
    assert gated.interval.lower < -0.25


def test_informative_branch_size_needs_its_option():
    evidence, gate = build_gate([build_records(BETTER), build_records(BASELINE)])
    result = replace(evidence.document.b, warnings=("informative_branch_size",))
    for count, document in enumerate([result, replace(evidence.document, b=result)], start=1):
        warned = dataclasses.replace(evidence, document=document, inputs=evidence.inputs[:count])
        with pytest.raises(ConflictError, match="--allow-informative-branch-size"):
            compute_interval(warned, replace(gate, allow_informative_branch_size=False))
        assert compute_interval(warned, gate).interval == document.interval


def test_every_warning_has_a_text():
    assert set(WARNINGS) == set(ResultWarning.__args__)
    result = forkline.pool(build_records(BETTER | {"t0": None}))
    assert list_warnings(result) == ["the run lacks 1 score (0.1% of the weight)"]


def test_comparison_shows_a_small_slice_that_collapses(run_command, write_records):
    repositories = [f"r{index:02}" for index in range(60) for _ in range(4 + index)]
    tags = {f"t{index}": {"repo": name} for index, name in enumerate(repositories)}
    paths = [
        write_records(
            [
                {
                    "worker_id": "w",
                    "scores": {t: tags[t]["repo"] != name for t in tags},
                    "tags": tags,
                }
            ],
            f"{name}.jsonl",
        )
        for name in ("r00", "none")
    ]
    for options in ([], ["--markdown"]):
        assert "repo=r00" in run_command("compare", *paths, *options).stdout
    slices = run_command("compare", *paths, "--json").parse_json()["slices"]
    assert [item["difference"] for item in slices if item["value"] == "r00"] == [-1]


def test_workers_that_disagree_need_a_branch_depth(run_command, write_records):
    records = [
        {"worker_id": f"w{rate}", "scores": {f"{rate}-{n}": n < rate * 5 for n in range(500)}}
        for rate in (55, 65, 75, 85, 95)
    ]
    gate = ["check", write_records(records), "--at-least", 0.7]
    outcome = run_command(*gate, exit_code=3)
    assert "--branch-depth 0" in outcome.stderr
    run_command(*gate, "--branch-depth", 0)
    run_command(*gate, "--branch-depth", 1, exit_code=3)


def test_good_parents_that_are_forked_more_are_refused(run_command, write_records):
    rng = random.Random(0)
    records = [
        {
            "worker_id": f"w{branch}-{worker}",
            "lineage": ["root", f"b{branch}"],
            "scores": {
                f"{branch}-{worker}-{n}": rng.random() < 0.3 + branch / 40 for n in range(20)
            },
        }
        for branch in range(24)
        for worker in range(1 + branch)
    ]
    gate = ["check", write_records(records), "--at-least", 0.6]
    assert "--allow-informative-branch-size" in run_command(*gate, exit_code=4).stderr
    # With equal weights for the branches, the rate is 0.59.
    outcome = run_command(*gate, "--allow-informative-branch-size", exit_code=3)
    assert "predicts its score" in outcome.stderr
    run_command(*gate[:-1], 0.45, "--allow-informative-branch-size")


VERDICTS_BY_EXIT_CODE = {0: "a_higher", 1: "b_higher"}


@pytest.mark.parametrize("convert", [dict, convert_to_mean])
def test_missing_worker_may_have_tests_of_its_own(
    run_on_cluster, client, run_id, write_records, convert
):
    records = [
        convert({"worker_id": f"w{n}", "scores": BETTER | {f"own-{n}": 1}}) for n in range(99)
    ]
    create_run(client, run_id, records, expected_workers=100)
    baseline = write_records([convert({"worker_id": "w", "scores": BASELINE})])
    for gate in (
        ["check", run_id, "--at-least", 0.65],
        ["compare", run_id, baseline, "--allow-different-tests", "--at-least", -0.1],
    ):
        if gate[0] == "compare" and convert is dict:  # Tests that the baseline lacks do not count.
            run_on_cluster(*gate)
        else:
            assert "--assume-same-overlap" in run_on_cluster(*gate, exit_code=3).stdout
        run_on_cluster(*gate, "--assume-same-overlap")


def test_null_tests_do_not_cancel_omitted_tests():
    candidate = omit_tests(BETTER, CRASHED_TESTS) | {f"new-{n}": None for n in range(250)}
    gated = gate_difference(build_records(candidate), build_records(BASELINE))
    assert [part.share for part in gated.parts] == pytest.approx([0.25, 0.2])


@pytest.mark.filterwarnings("error")
def test_huge_equal_scores_have_a_missing_share():
    missing = forkline.pool(
        [{"worker_id": "w", "scores": {"a": 3e29, "b": [3e29] * 3 + [None]}}]
    ).missing_scores
    assert (missing.share, missing.present_mean) == pytest.approx((0.5, 3e29))


def test_expected_tests_that_no_record_names_are_missing(run_command, write_records):
    path = write_records(build_records(omit_tests(BETTER, CRASHED_TESTS)))
    for gate in ["check", path, "--at-least", 0.7], ["compare", path, path, "--at-least", -0.1]:
        run_command(*gate, "--expected-tests", 750)
        output = run_command(*gate, "--expected-tests", 1000, "--json", exit_code=3).parse_json()
        assert [part["share"] for part in output["missing"]["parts"]] == [0.25]


def test_mean_that_names_more_tests_than_samples_lacks_scores(run_command, write_records):
    records = [convert_to_mean(item) | {"sample_count": 40} for item in build_records(BETTER)]
    outcome = run_command("check", write_records(records), "--at-least", 0.5, exit_code=4)
    assert "lacks 200 scores" in outcome.stderr


def test_means_are_pooled_only_in_the_metric_of_their_run(
    run_on_cluster, client, run_id, write_records
):
    scored = build_records(add_costs(BETTER))
    create_run(
        client, run_id, [*scored[1:], convert_to_mean(build_records(BETTER)[0])], metric="resolved"
    )
    for command in ["check", run_id], ["compare", write_records(scored), run_id]:
        outcome = run_on_cluster(*command, "--metric", "cost", "--at-most", 200, exit_code=2)
        assert "'resolved'" in outcome.stderr
    with pytest.raises(forkline.InvalidRequestError, match="only a mean"):
        client.compare(run_id, run_id, metric="cost")


def test_late_records_show_that_a_run_lacks_workers(run_on_cluster, client, run_id, write_records):
    records = build_records(BETTER)
    create_run(client, run_id, records[:10])
    run_on_cluster("check", run_id, "--at-least", 0.5)
    run_on_cluster("runs", "submit", run_id, write_records(records[10:]), exit_code=4)

    assert "--add-late" in run_on_cluster("check", run_id, "--at-least", 0.5, exit_code=4).stderr
    assert "late records" in client.compare(run_id, run_id).verdict_reason
    for option, exit_code in ("--add-late", 0), ("--exclude-worker=w0", 4):
        run_on_cluster("runs", "amend", run_id, f"{run_id}-{exit_code}", option)
        run_on_cluster("check", f"{run_id}-{exit_code}", "--at-least", 0.5, exit_code=exit_code)


def test_early_gate_does_not_take_the_range_from_early_scores(run_on_cluster, client, run_id):
    create_run(client, run_id, build_records(BETTER, 100)[:80], False, expected_workers=100)
    look = ["check", run_id, "--stop-early", "--max-wait", 0, "--at-least", 0.5]
    look.append("--expected-worker-tests=10")
    assert "--score-range" in run_on_cluster(*look, exit_code=4).stderr
    run_on_cluster(*look, "--score-range=0,1")
    run_on_cluster(*look, "--score-range=-1,1", exit_code=3)


@pytest.mark.parametrize("depth", [2, 3])
def test_workers_of_one_fork_have_no_sequential_interval(client, run_id, depth):
    records = [
        item | {"lineage": ["snapshot", f"fork-{index // 10}", f"sub-{index % 2}"][:depth]}
        for index, item in enumerate(build_records(BETTER))
    ]
    assert not create_run(
        client, run_id, records[:10], False, expected_workers=50
    ).sequential_interval
    assert client.get_result(run_id, branch_depth=2).sequential_interval
    client.submit_many(run_id, records)
    assert client.get_result(run_id).sequential_interval


def test_bytes_that_an_earlier_method_sealed_pass_no_gate(
    run_on_cluster, client, run_id, write_records, monkeypatch
):
    sealed = create_run(client, run_id, build_records(BASELINE))
    wrong = forkline.pool(build_records(BETTER))
    stored = replace(
        sealed, method="forkline-scores/2", estimate=wrong.estimate, interval=wrong.interval
    )
    monkeypatch.setattr(forkline.Client, "get_result", lambda *_: stored)
    run_on_cluster("check", run_id, "--at-least", 0.75, exit_code=1)
    run_on_cluster(
        "compare", run_id, write_records(build_records(BASELINE)), "--at-least", 0.05, exit_code=1
    )


@pytest.mark.parametrize(
    ("scores", "config", "exit_code"),
    [
        (BETTER, {}, 0),
        (BETTER | {"t0": None}, {}, 0),
        (dict.fromkeys(BETTER, 0), {}, 1),
        (BETTER | dict.fromkeys(list(BETTER)[:300]), {}, 3),
        (omit_tests(BETTER, list(BETTER)[:300]), {}, 3),
        (BETTER, {"expected_workers": 30}, 3),
        (BETTER, {"is_sealed": False}, 4),
        (BETTER, {"is_sealed": False, "expected_workers": 20}, 0),
        (BETTER, {"labels": {"incomplete_import": "a partial log"}}, 4),
        ({f"other-{test}": score for test, score in BETTER.items()}, {}, 4),
        ({test: 100 * score for test, score in BETTER.items()}, {}, 2),
    ],
)
def test_verdict_is_the_decision_of_a_gate(
    run_on_cluster, client, run_id, scores, config, exit_code
):
    a, b = build_records(scores), build_records(BASELINE)
    create_run(client, run_id, a, **config)
    create_run(client, f"{run_id}-b", b)
    gate = ["compare", run_id, f"{run_id}-b", "--at-least", 0, "--stop-early", "--max-wait", 0]
    run_on_cluster(*gate, exit_code=exit_code)

    expected = VERDICTS_BY_EXIT_CODE.get(exit_code, "inconclusive")
    for item in [
        client.compare(run_id, f"{run_id}-b"),
        *([] if config else [forkline.compare(a, b)]),
    ]:
        assert (item.verdict, bool(item.verdict_reason)) == (expected, exit_code > 1)
        assert {each.verdict for each in item.metrics.values()} <= {expected}
        assert item.all_tests.verdict in (expected, "inconclusive")


def test_other_metric_with_missing_scores_has_no_winner():
    a, b = ({t: {"score": x, "other": x} for t, x in item.items()} for item in (BETTER, BASELINE))
    a |= {test: {"score": BETTER[test]} for test in list(a)[:300]}
    metrics = forkline.compare(build_records(a), build_records(b)).metrics
    assert metrics["other"].interval.lower > 0
    assert (metrics["score"].verdict, metrics["other"].verdict) == ("a_higher", "inconclusive")


def test_excluded_retry_does_not_lower_the_expected_workers(run_on_cluster, client, run_id):
    records = [{"worker_id": f"w{n}", "trial": "0", "scores": {f"t{n}": 1}} for n in range(8)]
    retry = records[0] | {"worker_id": "speculative", "retry": 1}
    create_run(client, run_id, [*records, retry], expected_workers=10)
    exclusions = "--exclude-worker=speculative", "--exclude-worker=w7", "--allow-incomplete"
    run_on_cluster("runs", "amend", run_id, f"{run_id}-amended", *exclusions)
    assert client.get_run(f"{run_id}-amended").expected_workers == 9


@pytest.mark.parametrize("fork_sizes", [[10] * 6 + [1], [20, 1], [30, 2]])
@pytest.mark.parametrize("shared_count", [0, 200])
def test_gates_cover_failures_that_the_smallest_fork_omits(fork_sizes, shared_count):
    assert_covers_omitted_failures(fork_sizes, shared_count, 17)


def test_comparison_covers_omitted_tests_that_outweigh_their_fork():
    test_bounds.test_comparison_covers_filled_omitted_tests(1114, list)


@pytest.mark.parametrize(("slope", "expected"), [(0, "a_higher"), (0.03, "inconclusive")])
def test_subset_verdict_respects_informative_branch_size(slope, expected):
    rng, sizes = random.Random(1), (1, 2, 3, 4, 6, 8, 10, 12)

    def build_run(rate, slope):
        def draw_score(size, index):
            shift = slope * (size - 6)  # it cancels between the two slices of `score`
            score_rate = rate + (shift if index % 2 else -shift)
            return {"score": rng.random() < score_rate, "safe": rng.random() < rate + shift}

        return [
            item | {"tags": {test: {"half": str(int(test[-1]) % 2)} for test in item["scores"]}}
            for item in build_forked_run(sizes, 0, 300, draw_score)
        ]

    comparison = forkline.compare(build_run(0.7, slope), build_run(0.2, 0))

    assert comparison.verdict == "a_higher"
    subsets = [comparison.metrics["safe"], *comparison.slices]
    assert [(item.interval.lower > 0, item.verdict) for item in subsets] == [(True, expected)] * 3


SCORES = np.random.default_rng(0).integers(0, 2, (20, 50))


def build_flat_means(omitted_count, other_ids):
    return [
        Record.from_scores(
            np.sort(row)[omitted_count:].tolist(),
            [*(f"t{index}-{offset}" for offset in range(len(row))), *other_ids],
            worker_id=f"w{index}",
        )
        for index, row in enumerate(SCORES)
    ]


@pytest.mark.parametrize("other_ids", [[], ["model"]])
def test_omitted_failures_win_no_comparison(run_command, other_ids):
    sides = {"a.json": build_flat_means(15, other_ids), "b.json": build_flat_means(0, other_ids)}
    for name, records in sides.items():
        Path(name).write_text(json.dumps([item.to_dict() for item in records]))
    assert compare(*sides.values()).verdict == "inconclusive"
    gate = ["compare", *sides, "--at-least", 0]
    assert "their 700 samples" in run_command(*gate, exit_code=4).stderr
    run_command(*gate, "--expected-worker-tests", 50, exit_code=3)
    run_command(*gate, "--allow-different-tests")
    run_command("compare", "b.json", "b.json", "--at-least", -0.2)


def test_shorter_lists_with_equally_many_other_ids_are_compared():
    def build_side(pass_count, last_size):
        sizes = [40, *[45] * 18, last_size]
        return [
            Record.from_scores(
                [offset < pass_count for offset in range(size)],
                [*(f"t{(index * 10 + offset) % 200}" for offset in range(size)), "prompt"],
                worker_id=f"w{index}",
            )
            for index, size in enumerate(sizes)
        ]

    assert compare(build_side(38, 44), build_side(10, 45)).verdict == "a_higher"


def test_omissions_of_large_shards_beside_small_replicates_are_refused():
    def build_side(omits_failures):
        for index in range(100):
            size, suite = (100 + 12 * index, index) if index < 20 else (20, "shared")
            scores = [1, 1, 1] if omits_failures and index < 20 else [1, 1, 1, 0]
            ids = [f"{prefix}-{n}" for prefix in (f"t{suite}", f"log{index}") for n in range(size)]
            yield Record.from_scores(scores * (size // 4), ids, worker_id=f"w{index}")

    comparison = compare(list(build_side(True)), list(build_side(False)))
    assert comparison.verdict == "inconclusive"
