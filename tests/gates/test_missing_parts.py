"""What a gate counts as missing beyond null scores, and what a declaration changes about it."""

import pytest

import forkline
from forkline.gates.missing_parts import list_missing_parts
from tests.cli.commands.test_gate_missing_records import build_replicates, build_seeds
from tests.gates.attempt_layouts import convert_to_mean
from tests.gates.builders import build_gate, gate_difference, gate_records


def build_single_task_records(test_count, trial_count, pass_period):
    return [
        {
            "worker_id": f"w{test}-{trial}",
            "lineage": ["root", f"task-{test}"],
            "scores": {f"t{test}": (test + trial) % pass_period > 0},
        }
        for trial in range(trial_count)
        for test in range(test_count)
    ]


def test_workers_that_omit_the_same_failures_gain_nothing():
    records = [
        {"worker_id": f"w{w}", "scores": {f"t{n}": 1 for n in range(400) if n < 200 or n % 10 == w}}
        for w in range(10)
    ]
    assert gate_records(records, expected_tests=400).interval.lower < 0.55
    assert not gate_records(records, expected_tests=400, repeats="planned").parts


def test_planned_repeats_waive_no_attempt_of_an_open_run():
    passes = [
        {
            "worker_id": f"w{w}",
            "trial": str(w),
            "scores": {f"t{n}": 1 for n in range(w, 400, 1 + w)},
        }
        for w in range(4)
    ]
    arguments = {"expected_tests": 400, "repeats": "planned"}
    evidence, gate = build_gate([passes], state="provisional", **arguments)
    [part] = list_missing_parts(evidence, gate)
    assert (part.option, part.share > 0.4) == ("--assume-random-order", True)
    assert not gate_records(passes, **arguments).parts


def test_omitted_failures_do_not_beat_a_baseline_of_one_worker():
    records = build_seeds(5, None)
    for index, record in enumerate(records):
        record["scores"] = dict(list(record["scores"].items())[index % 2 :: 2])
    comparison = forkline.compare(records, build_replicates(1))
    assert comparison.verdict == "inconclusive"
    assert "attempts" in comparison.verdict_reason


def test_missing_trials_weigh_as_attempts_if_the_suite_is_known():
    a, b = (build_single_task_records(125, 8, period)[4:] for period in (5, 2))
    attempt_share = pytest.approx(4 / (7 * 125 + 4))

    assert [part.share for part in gate_records(a, 4).parts] == [pytest.approx(4 / 129)]
    assert [part.share for part in gate_records(a, 4, expected_tests=125).parts] == [attempt_share]
    assert [part.share for part in gate_difference(a, b, (4, 4)).parts] == [attempt_share] * 2


def test_shard_that_both_runs_lack_counts_once():
    a, b = (build_single_task_records(100, 1, period)[5:] for period in (5, 2))
    assert sum(part.share for part in gate_difference(a, b, (5, 5)).parts) == pytest.approx(0.05)


def test_missing_worker_may_hold_only_tests_of_a_slice():
    records = [
        {"worker_id": f"w{w}", "scores": {f"t{w}-{n}": n > 2 for n in range(10)}}
        | {"tags": {f"t{w}-{n}": {"half": str(n % 2)} for n in range(10)}}
        for w in range(18)
    ]
    [part] = gate_records(records, 1, where={"half": "0"}).parts
    assert part.share == pytest.approx(10 / 100)


def test_workers_of_a_benchmark_outside_the_slice_lack_no_attempts():
    def build_benchmark(name):
        tests = [f"{name}{index}" for index in range(20)]
        scores = {test: index % 4 > 0 for index, test in enumerate(tests)}
        tags = {test: {"benchmark": name} for test in tests}
        return [{"worker_id": f"{name}{seed}", "scores": scores, "tags": tags} for seed in range(4)]

    baseline = build_benchmark("x")
    candidate = baseline + build_benchmark("y")
    assert not gate_difference(candidate, baseline, where={"benchmark": "x"}).parts


def test_resumed_seeds_with_unequal_attempts_need_a_declaration():
    test_ranges = range(400), range(240), range(235, 399), range(390), range(390, 400)
    records = [
        {"worker_id": f"w{index}", "scores": {f"t{n}": n % 10 > 0 for n in tests}}
        for index, tests in enumerate(test_ranges)
    ]
    assert gate_difference(records, build_replicates(1)).parts
    assert not gate_difference(records, build_replicates(1), repeats="planned").parts


def declare_trials(records, **fields):
    return [item | {"trial": item["worker_id"][-1]} | fields for item in records]


@pytest.mark.parametrize("declare", [list, declare_trials])
def test_sandboxes_that_never_report_are_missing_without_expected_workers(declare):
    complete = declare(build_single_task_records(100, 4, 3))
    passed = [
        item for index, item in enumerate(complete) if index % 2 or 1 in item["scores"].values()
    ]
    count = len(complete) - len(passed)
    for gated, expected in (
        (gate_records(passed, expected_tests=100), count),
        (gate_difference(passed, complete), count),
        (gate_difference(passed, complete[1:]), count - 1),
    ):
        assert [part.description for part in gated.parts] == [f"a lacks {expected} attempts"]


@pytest.mark.parametrize("test_count", [10, 400])
@pytest.mark.parametrize("options", [{}, {"expected_tests": 400}, {"expected_worker_tests": 400}])
def test_retry_by_another_worker_lacks_nothing(test_count, options):
    epochs = declare_trials(build_replicates(3))
    scores = dict.fromkeys(list(epochs[0]["scores"])[:test_count], 1)
    retry = epochs[0] | {"worker_id": "other", "retry": 1, "scores": scores}
    assert not gate_difference([*epochs, retry], epochs, **options).parts


@pytest.mark.parametrize("options", [{}, {"repeats": "planned"}])
def test_open_run_may_still_send_the_trials_of_its_baseline(options):
    epochs = [item | {"worker_id": "w"} for item in declare_trials(build_replicates(3))]
    [part] = list_missing_parts(*build_gate([epochs[:1], epochs], state="provisional", **options))
    assert part.description == "a lacks 800 attempts"


def test_worker_should_have_its_expected_tests_in_each_trial():
    records = declare_trials(build_seeds(4, None), worker_id="w")
    count = sum(400 - len(item["scores"]) for item in records)
    [part] = gate_records(records, expected_worker_tests=400).parts
    assert part.description == f"a lacks {count} attempts"


def test_omitted_stratum_is_not_random_by_its_number_of_tests():
    def build_log(tests):
        tags = {f"t{n}": {"kind": "hard" if n < 20 else "easy"} for n in tests}
        return [{"worker_id": "w", "scores": dict.fromkeys(tags, 1), "tags": tags}]

    options, baseline = {"stratify_by": "kind", "missing_score": "random"}, build_log(range(400))
    with pytest.raises(forkline.RunIncompleteError, match="--stratify-by is unknown"):
        gate_difference(build_log(range(20, 400)), baseline, **options)
    assert not gate_difference(build_log(range(398)), baseline, **options).parts


def test_null_without_its_stratum_is_refused_for_its_weight():
    tags = {f"t{n}": {"kind": str(n % 2)} for n in range(100)}
    records = [{"worker_id": "w", "scores": dict.fromkeys(tags, 1) | {"u": None}, "tags": tags}]
    with pytest.raises(forkline.RunIncompleteError, match="weight"):
        gate_records(records, stratify_by="kind")


def test_untagged_nulls_with_a_declared_score_may_be_in_the_slice():
    tags = {f"t{n}": {"language": "go"} for n in range(100)}
    scores = dict.fromkeys(tags, 1) | {f"u{n}": None for n in range(25)} | {"untagged": 1}
    records = [{"worker_id": "w", "scores": scores, "tags": tags}]
    [part] = gate_records(records, where={"language": "go"}, missing_score=0).parts
    assert part.share == pytest.approx(0.2)


def test_one_further_trial_of_the_baseline_excuses_no_absent_trials():
    candidate = declare_trials(build_seeds(4, None), worker_id="w")
    scores = dict.fromkeys(set().union(*(item["scores"] for item in candidate)), 1)
    baseline = [item | {"scores": scores} for item in candidate]
    [expected] = gate_difference(candidate, baseline).parts
    further = {"worker_id": "w", "trial": "further", "scores": {min(scores): 1}}
    parts = gate_difference(candidate, [*baseline, further]).parts
    assert parts[0].description == expected.description


@pytest.mark.parametrize("score", [1, 2.5])
def test_null_without_its_stratum_is_not_random(score):
    tags = {f"t{n}": {"kind": str(n % 2)} for n in range(100)}
    records = [{"worker_id": "w", "scores": dict.fromkeys(tags, score) | {"u": None}, "tags": tags}]
    with pytest.raises(forkline.RunIncompleteError, match="under --stratify-by is unknown"):
        forkline.evaluate_gate(records, stratify_by="kind", missing_score="random", at_least=0.5)


def test_means_without_a_common_test_are_compared_under_a_roster():
    records = [{"worker_id": x, "scores": {f"{x}{n}": n % 2 for n in range(50)}} for x in "ab"]
    roster = [{"worker_id": item["worker_id"], "tests": [*item["scores"]]} for item in records]
    sides = ([convert_to_mean(record)] for record in records)
    report = forkline.evaluate_gate(*sides, at_least=0, allow_different_tests=True, roster=roster)
    assert report.decision == "inconclusive"


@pytest.mark.parametrize("allow_incomplete", [False, True])
def test_null_without_its_stratum_in_a_copy_is_treated_as_in_the_original(allow_incomplete):
    def build_side(period):
        scores = [{f"t{50 * x + n}": n % period > 0 for n in range(50)} for x in range(8)]
        return [
            {"worker_id": f"w{n}", "scores": x, "tags": {t: {"domain": t[-1]} for t in x}}
            for n, x in enumerate(scores)
        ]

    candidate, baseline = build_side(4), build_side(3)
    scores = candidate[0]["scores"] | {"crashed": None}
    candidate.append(candidate[0] | {"worker_id": "copy", "scores": scores})
    options = {"stratify_by": "domain", "allow_incomplete": allow_incomplete, "at_least": -0.3}
    if allow_incomplete:
        assert forkline.evaluate_gate(candidate, baseline, **options).decision == "pass"
        return
    with pytest.raises(forkline.RunIncompleteError, match="weight under --stratify-by"):
        forkline.evaluate_gate(candidate, baseline, **options)
