"""`rank` names the wrong winner, and `trend` misses a fall or misorders its checkpoints."""

import math
from pathlib import Path

import inspect_ai
import numpy as np

import forkline
from forkline.tokens import create_token
from tests.cli.gate_inputs import create_run
from tests.importers.inspect_logs import fail_on_request, make_sample, scripted
from tests.importers.table_files import write_table
from tests.known_issues.commands import FAILED, INVALID, PASSED, REFUSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.means.builders import build_record as build_mean
from tests.pooling.scores.score_builders import build_record, name_scores

SECRET = "a secret that only this test uses"
STRATA = {"stratify_by": "domain", "stratum_weights": {"x": 1, "y": 1}}


def build_passes(percentage, count=500):
    return [int(index % 100 < percentage) for index in range(count)]


def build_run(percentage):
    return [build_record(0, name_scores(build_passes(percentage)))]


def build_domains(x_percentage, y_percentage):
    """Return a run with 4,500 tests of the domain x, and 500 of y."""
    scores = name_scores(build_passes(x_percentage, 4500) + build_passes(y_percentage))
    tags = name_scores([{"domain": "x"}] * 4500 + [{"domain": "y"}] * 500)
    return [build_record(0, scores, tags=tags)]


def write_steps(percentages):
    rows = [
        (step, f"t{index}", score)
        for step, percentage in percentages.items()
        for index, score in enumerate(build_passes(percentage))
    ]
    return write_table("steps.csv", "step test_id score", rows)


@xfail_with_trigger("a pair of runs is compared on its own tests, not on those of the suite")
def test_ranking_counts_tests_that_two_runs_lack(has_trigger):
    """On the whole suite, b is the best."""
    runs = {"a": build_run(80), "b": build_run(70)}
    runs["c"] = [build_record(0, name_scores(build_passes(50, 1000)))]
    try:
        ranking = forkline.rank_runs(runs, **({} if has_trigger else {"expected_tests": 1000}))
    except forkline.ConflictError:
        assert has_trigger
    else:
        assert_correct("b" in ranking.tied_for_best, ranking.tied_for_best)


@xfail_with_trigger("the logs of a group are read without the manifest of their eval set")
def test_ranking_by_model_counts_absent_tasks(write_log, try_command, has_trigger):
    tasks = [
        inspect_ai.Task(
            [make_sample([1], f"{name} {index}") for index in range(4)],
            name=name,
            solver=fail_on_request(),
            scorer=scripted(),
        )
        for name in ("easy", "hard")
    ]
    models = ["mockllm/a", "mockllm/b"]
    inspect_ai.eval_set(tasks, "logs", model=models, log_realtime=False, display="none")
    for path in Path("logs").glob("*_hard_*.eval") if has_trigger else ():
        path.unlink()
    outcome = try_command("rank", "logs/", "--by=model")
    assert_correct(outcome.exit_code == (REFUSED if has_trigger else PASSED), outcome)


@xfail_with_trigger("each pair takes the options of its own two runs")
def test_ranking_has_one_estimand(client, run_id, has_trigger):
    """By strata, c is better than a, and a than b. By tests, the order is reversed."""
    for name, percentages in {"a": (50, 70), "b": (60, 20), "c": (45, 95)}.items():
        options = STRATA if name == "a" or not has_trigger else {}
        create_run(client, run_id + name, build_domains(*percentages), **options)
    try:
        ranking = client.rank_runs([run_id + name for name in "abc"])
    except (forkline.ConflictError, forkline.InvalidRequestError):
        assert has_trigger
    else:
        assert_correct(list(ranking.tied_for_best) == [f"{run_id}c"], ranking.tied_for_best)


@xfail_with_trigger("each pair takes the options of its own two runs")
def test_trend_has_one_estimand(client, try_on_cluster, run_id, has_trigger):
    """By tests the series falls from 0.56 to 0.485, and by strata it rises from 0.4."""
    for step, percentages in enumerate([(60, 20), (55, 50), (45, 80)]):
        options = STRATA if step == 1 and has_trigger else {}
        create_run(client, f"{run_id}-{step}", build_domains(*percentages), **options)
    outcome = try_on_cluster("trend", "--prefix", run_id, "--check")
    assert has_trigger or outcome.exit_code == FAILED
    assert_correct(outcome.exit_code != PASSED or "0.5600" not in outcome.stdout, outcome.stdout)


def create_sharded_run(client, run_id, percentage, label):
    records = [
        build_record(n, name_scores(build_passes(percentage, 100), 100 * n)) for n in range(6)
    ]
    create_run(client, run_id, records, labels={"job": label}, branch_depth=0)


@xfail_with_trigger("an amendment whose original is deleted is ordered by its own creation")
def test_amendment_keeps_the_position_of_its_deleted_original(
    client, try_on_cluster, run_id, has_trigger
):
    for step, percentage in enumerate([70, 50, 50]):
        create_sharded_run(client, f"{run_id}-{step}", percentage, run_id)
    amendment = ["runs", "amend", f"{run_id}-0", f"{run_id}-0b", "--exclude-worker=w0"]
    assert try_on_cluster(*amendment).exit_code == PASSED
    if has_trigger:
        client.delete_run(f"{run_id}-0")
    outcome = try_on_cluster("trend", f"--label=job={run_id}", "--check", "--allow-different-tests")
    assert has_trigger or outcome.exit_code == FAILED
    assert_correct(outcome.exit_code != PASSED, outcome.stdout)


@xfail_with_trigger("only the direct original of an existing amendment is removed")
def test_original_stays_replaced_after_its_first_amendment_is_deleted(
    client, try_on_cluster, run_id, has_trigger
):
    for name in "ab":
        create_sharded_run(client, run_id + name, 70, run_id)
    for index, (source, target) in enumerate([("b", "b2"), ("b2", "b3")]):
        amendment = [
            "runs",
            "amend",
            run_id + source,
            run_id + target,
            f"--exclude-worker=w{index}",
        ]
        assert try_on_cluster(*amendment).exit_code == PASSED
    if has_trigger:
        client.delete_run(f"{run_id}b2")
    names = [entry.name for entry in client.rank_runs(labels={"job": run_id}).entries]
    assert f"{run_id}a" in names
    assert_correct(f"{run_id}b" not in names, names)


@xfail_with_trigger("the label amended_from is trusted, whoever has set it")
def test_label_of_another_team_removes_no_run_from_a_ranking(start_cluster, has_trigger):
    urls = start_cluster(1, secret=SECRET).urls
    for team in "abc":
        labels = {"job": "j"} | ({"amended_from": "a.model"} if has_trigger and team == "c" else {})
        with forkline.Client(
            urls, token=create_token(SECRET, "operate", run_prefix=f"{team}.")
        ) as client:
            try:
                create_run(client, f"{team}.model", build_run(50), labels=labels)
            except (forkline.ForbiddenError, forkline.InvalidRequestError):
                assert "amended_from" in labels
    with forkline.Client(urls, token=create_token(SECRET, "read")) as client:
        ranking = client.rank_runs(labels={"job": "j"})
    names = [entry.name for entry in (*ranking.entries, *ranking.excluded)]
    assert_correct("a.model" in " ".join([*names, *ranking.notes]), names)


@xfail_with_trigger("a step with a prefix is sorted by its digits, and an exponent is ignored")
def test_trend_orders_steps_with_exponents(try_command, has_trigger):
    prefix = "step-" * has_trigger
    path = write_steps({f"{prefix}2e3": 80, f"{prefix}5e3": 80, f"{prefix}1e4": 50})
    outcome = try_command("trend", path, "--by=step", "--check")
    assert_correct(outcome.exit_code == FAILED, outcome.stdout)


@xfail_with_trigger("steps are read as decimals where they may be versions")
def test_trend_refuses_steps_whose_decimal_and_version_order_differ(try_command, has_trigger):
    path = write_steps({"1.8": 80, "1.9": 80, "1.11" if has_trigger else "2.1": 50})
    outcome = try_command("trend", path, "--by=step", "--check")
    assert_correct(outcome.exit_code == (INVALID if has_trigger else FAILED), outcome.stdout)


@xfail_with_trigger("steps are compared as text")
def test_trend_refuses_two_spellings_of_one_step(try_command, has_trigger):
    path = write_steps({"500": 80, "1k" if has_trigger else "2k": 50, "1000": 80})
    outcome = try_command("trend", path, "--by=step")
    assert_correct(outcome.exit_code == (INVALID if has_trigger else PASSED), outcome.stdout)


@xfail_with_trigger("a table without rows yields no checkpoint")
def test_trend_does_not_drop_a_checkpoint_with_an_empty_table(try_command, has_trigger):
    for step in 100, 200:
        rows = name_scores(build_passes(70)).items()
        write_table(f"results/step={step}/scores.csv", "test_id score", rows)
    rows = [] if has_trigger else name_scores([""] * 500).items()
    write_table("results/step=300/scores.csv", "test_id score", rows)
    outcome = try_command("trend", "results/", "--by=step", "--check")
    assert_correct(outcome.exit_code != PASSED, outcome.stdout)


@xfail_with_trigger("an export of many runs marks each run, but not their number")
def test_trend_does_not_pass_an_export_without_its_last_run(
    client, try_on_cluster, run_id, has_trigger
):
    for step, percentage in enumerate([70, 70, 40]):
        create_run(client, f"{run_id}-{step}", build_run(percentage), labels={"step": str(step)})
    assert try_on_cluster("runs", "export", "--prefix", run_id, "-o", "runs.csv")[0] == PASSED
    if has_trigger:
        lines = Path("runs.csv").read_text().splitlines(keepends=True)
        assert all(f"{run_id}-2" in line for line in lines[-500:])
        Path("runs.csv").write_text("".join(lines[:-500]))
    outcome = try_on_cluster("trend", "runs.csv", "--by=run_id", "--order-by=step", "--check")
    assert has_trigger or outcome.exit_code == FAILED
    assert_correct(outcome.exit_code != PASSED, outcome.stdout)


@xfail_with_trigger("blocks of means are averaged as if their tests' effects were independent")
def test_chance_change_of_means_on_the_same_tests_raises_no_alarm(has_trigger):
    """The 50 tests' effects change once. In 15% of such series, that lowers the mean by 0.2."""
    levels = np.repeat([0.2 * has_trigger, 0], 48)
    evidence = {"test_case": [*name_scores(range(50))]}
    runs = {
        str(step): [build_mean("w", mean, 50, evidence=evidence, sample_count=50)]
        for step, mean in enumerate(np.random.default_rng(0).normal(levels, math.sqrt(0.001)))
    }
    regressions = forkline.find_regressions(runs).regressions
    assert_correct(not regressions, regressions)
