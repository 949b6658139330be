"""`rank` takes too small a suite, or a run that an amendment replaces."""

import pytest
from scipy import stats

import forkline
from forkline.analysis.gate_queries import AnalyzedRun
from forkline.analysis.step_order import sort_by_step
from tests.analysis.score_series import build_record, build_worker_runs, draw_scores
from tests.cli.gate_inputs import create_run
from tests.gates.worker_designs import draw_sampled_run
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger


def build_run(percentage, extra_name="t", extra_count=0):
    names = [f"t{x}" for x in range(1000)] + [f"{extra_name}{x}" for x in range(extra_count)]
    scores = {name: int(index % 100 < percentage) for index, name in enumerate(names)}
    return [{"worker_id": "w", "scores": scores}]


@xfail_with_trigger("gates return no test IDs, so the suite is the largest union of two runs")
def test_suite_has_the_tests_of_more_than_two_runs(has_trigger):
    """On 1,400 tests, b may be the best."""
    runs = {"a": build_run(90), "b": build_run(55)}
    runs |= {name: build_run(5, name, 100) for name in "cdef"}
    ranking = forkline.rank_runs(runs, **({} if has_trigger else {"expected_tests": 1400}))
    assert_correct("b" in ranking.tied_for_best, ranking.tied_for_best)


@xfail_with_trigger("a gate that has expected_tests expects every worker on every private test")
def test_run_that_lacks_one_private_test_at_random_lacks_no_attempts(has_trigger):
    runs = build_worker_runs([0.5, 0.7], "private")
    if has_trigger:
        del runs["1"][0]["scores"]["t80"]
    trend = forkline.find_regressions(runs, missing_score="random")
    assert_correct(trend.is_conclusive, trend.checkpoints[1].missing)


@xfail_with_trigger("release 0.5.0 wrote no label amended_original, and a tombstone has no labels")
def test_amendment_of_an_earlier_release_replaces_its_first_original(client, run_id, has_trigger):
    for index in range(3):
        labels = {"amended_from": f"{run_id}-{index - 1}"} if index else {}
        create_run(client, f"{run_id}-{index}", build_run(70), labels=labels)
    if has_trigger:
        client.delete_run(f"{run_id}-1")
    names = [entry.name for entry in client.rank_runs(prefix=run_id).entries]
    assert_correct(names == [f"{run_id}-2"], names)


@xfail_with_trigger("release 0.5.0 stored no count of late records, and exclusions hide it")
def test_earlier_amendment_with_exclusions_hides_no_late_record(client, run_id, has_trigger):
    create_run(client, f"{run_id}-other", build_run(50))
    create_run(client, run_id, build_run(70))
    changes = "1 worker excluded" if has_trigger else "0 workers excluded"
    labels = {"amended_from": run_id, "amendment": changes}
    create_run(client, f"{run_id}-copy", build_run(70), labels=labels)
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, build_run(0))
    best = client.rank_runs(prefix=run_id).tied_for_best
    assert_correct(best != [f"{run_id}-copy"], best)


@xfail_with_trigger("a test that no worker drew counts as missing, which leaves a trend open")
def test_trend_of_sampled_runs_decides_with_one_undrawn_test(has_trigger):
    runs = {f"step-{step}": draw_sampled_run(step, 0.5 + step / 10) for step in range(3)}
    for record in runs["step-1"] if has_trigger else ():
        scores = record["scores"]
        if "t0-0" in scores:
            other_test = next(f"t{n}-0" for n in range(100) if f"t{n}-0" not in scores)
            scores[other_test] = scores.pop("t0-0")
    trend = forkline.find_regressions(runs)
    assert_correct(trend.is_conclusive, trend.checkpoints[1].missing)


@xfail_with_trigger("as versions, 0.5 would precede 0.25")
def test_fractional_epochs_are_ordered(has_trigger):
    steps = ["0.25", "0.5", "0.75", "1.0"] if has_trigger else ["0.25", "0.50", "0.75", "1.00"]
    with expect_no_error(forkline.InvalidRequestError):
        runs = sort_by_step([AnalyzedRun(step, step) for step in reversed(steps)], "epoch")
    assert [run.step for run in runs] == steps


@xfail_with_trigger("a trend's error rate is for one look at the series")
def test_looks_after_each_checkpoint_raise_few_false_alarms(has_trigger):
    """A confidence of 0.8 shows the excess in few series."""
    series_count, lengths = 24, range(2, 11) if has_trigger else [10]
    alarm_count = 0
    for seed in range(0, 100 * series_count, 100):
        runs = [(str(n), [build_record(draw_scores(0.5, seed + n, 60))]) for n in range(10)]
        trends = (forkline.find_regressions(dict(runs[:n]), confidence=0.8) for n in lengths)
        alarm_count += any(trend.regressions for trend in trends)
    assert_correct(alarm_count <= stats.binom.ppf(0.95, series_count, 0.2), alarm_count)
