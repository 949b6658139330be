"""Gates and verdicts on inputs whose gaps have another weight, or leave a less obvious trace."""

import pytest
from msgspec.structs import replace

import forkline
from tests.cli.test_gate_rule import (
    BASELINE,
    BETTER,
    CRASHED_TESTS,
    add_costs,
    build_records,
    convert_to_mean,
    omit_tests,
)
from tests.gates.builders import gate_difference

VERDICTS_BY_EXIT_CODE = {0: "a_higher", 1: "b_higher"}


@pytest.fixture
def client(cluster):
    with forkline.Client(cluster.urls) as client:
        yield client


def create_run(client, run_id, records, is_sealed=True, **config):
    client.create_run(run_id, **config)
    client.submit_many(run_id, records)
    return client.seal(run_id, allow_incomplete=True) if is_sealed else client.get_result(run_id)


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
