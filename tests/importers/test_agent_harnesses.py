"""The results of each agent harness give that harness's own number, or are refused."""

import gzip
import json

import pytest

import forkline
from forkline.errors import ConflictError, InvalidRecordError, RunIncompleteError
from forkline.importers import FileSet, ImportOptions
from forkline.importers.directories import expand_directory


def write_json(path, document):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(document, indent=1))
    return path


def pool_files(*paths, **options):
    with FileSet(paths, ImportOptions(**options), print) as files:
        return forkline.pool(files.iterate_records(), **files.get_pooling_arguments()), files.gaps


def write_harbor_job(directory, rewards_by_agent, job_id="job", **trial_fields):
    """Each agent has a list of rewards for each task. None is a trial that errored."""
    evaluations, count = {}, 0
    for agent, tasks in rewards_by_agent.items():
        trials = [
            (task, *item) for task, rewards in enumerate(tasks) for item in enumerate(rewards)
        ]
        for task, attempt, reward in trials:
            name = f"task-{task}__{agent}{attempt}"
            trial = {
                "task_name": f"task-{task}",
                "trial_name": name,
                "source": "suite",
                "agent_info": {"name": agent, "model_info": {"name": "llm"}},
                "agent_result": {"cost_usd": task + 0.5},
                "verifier_result": None if reward is None else {"rewards": {"reward": reward}},
            }
            write_json(directory / name / "result.json", trial | trial_fields)
            write_json(directory / name / "agent" / "trajectory.json", {"steps": []})
        mean = sum(reward or 0 for *_, reward in trials) / len(trials)
        evaluations[f"{agent}__llm__suite"], count = (
            {"metrics": [{"mean": mean}]},
            count + len(trials),
        )
    write_json(directory / "config.json", {"n_attempts": 2})
    job = {"id": job_id, "n_total_trials": count, "stats": {"evals": evaluations}}
    return write_json(directory / "result.json", job).parent


HARBOR_REWARDS = {"agent": [[1, 1], [1, None], [0, 0], [1, 0]]}


def test_harbor_job_counts_an_error_as_zero(tmp_path):
    result, gaps = pool_files(write_harbor_job(tmp_path, HARBOR_REWARDS))
    assert (result.estimate, result.missing_scores, gaps) == (0.5, None, [])
    assert result.repeated_pass_rates[0].pass_at_k.estimate == 0.75
    assert result.metrics["cost_usd"].estimate == 2
    result, _ = pool_files(tmp_path, has_missing_score=True, metric="reward")
    assert (result.metric, result.estimate, result.missing_scores.count) == ("reward", 0.625, 1)


@pytest.mark.parametrize("has_error", [False, True])
def test_stored_errors_refuse_another_missing_score(tmp_path, has_error):
    write_harbor_job(tmp_path, {"agent": [[1, 1], [1, None if has_error else 0], [0, 0]]})
    with FileSet([tmp_path], on_notice=lambda _: None) as files:
        stored = list(files.iterate_records())
    assert forkline.evaluate_gate(stored, at_least=0, missing_score=0).decision == "pass"
    if has_error:
        with pytest.raises(ConflictError, match="has its errors stored as 0"):
            forkline.evaluate_gate(stored, stored, at_least=0, missing_score="random")
    else:
        assert forkline.evaluate_gate(stored, at_least=0, missing_score="random").decision == "pass"


def test_harbor_jobs_are_replicates_and_a_copy_adds_nothing(tmp_path):
    write_harbor_job(tmp_path / "a", HARBOR_REWARDS)
    write_harbor_job(tmp_path / "b", {"agent": [[1, 1]] * 4}, "other")
    expected, _ = pool_files(tmp_path)
    write_harbor_job(tmp_path / "copy", HARBOR_REWARDS)
    assert (expected.estimate, pool_files(tmp_path)[0]) == (0.75, expected)


def test_harbor_job_with_two_agents_needs_a_choice(tmp_path):
    write_harbor_job(tmp_path, HARBOR_REWARDS | {"other": [[1, 1]] * 4})
    with pytest.raises(ConflictError, match="different models"):
        pool_files(tmp_path)
    assert pool_files(tmp_path, where={"model": "other@llm"})[0].estimate == 1


@pytest.mark.parametrize(
    ("retry_count", "policy", "is_partial"),
    [
        (2, {"exclude_exceptions": []}, True),
        (2, {"exclude_exceptions": None, "include_exceptions": ["AgentTimeoutError"]}, True),
        (0, {"exclude_exceptions": []}, False),
        (2, {"exclude_exceptions": None, "include_exceptions": ["DaytonaError"]}, False),
        (2, {"exclude_exceptions": ["AgentTimeoutError"]}, False),
        (2, {}, False),
    ],
)
def test_harbor_job_that_retried_timeouts_is_partial(tmp_path, retry_count, policy, is_partial):
    path = write_harbor_job(tmp_path, HARBOR_REWARDS) / "result.json"
    job = json.loads(path.read_text())
    write_json(path, job | {"stats": job["stats"] | {"n_retries": retry_count}})
    write_json(tmp_path / "config.json", {"retry": {"max_retries": 3} | policy})
    assert bool(pool_files(tmp_path)[1]) == is_partial


def test_harbor_job_without_a_failed_trial_is_partial(tmp_path):
    write_harbor_job(tmp_path, HARBOR_REWARDS)
    (tmp_path / "task-2__agent0" / "result.json").unlink()
    with pytest.raises(RunIncompleteError, match=r"reported score is 0\.5"):
        pool_files(tmp_path)
    assert "7 of its 8 trials" in pool_files(tmp_path, allow_incomplete=True)[1][0]


def test_harbor_reward_does_not_count_after_an_error_that_invalidates_it(tmp_path):
    write_harbor_job(
        tmp_path, HARBOR_REWARDS, exception_info={"policy": {"has_valid_reward": False}}
    )
    with pytest.raises(InvalidRecordError, match="mean of the samples is 0, but"):
        pool_files(tmp_path)


@pytest.mark.parametrize(("dataset_size", "gap"), [(4, None), (5, "4 of its 5"), (None, "without")])
def test_terminal_bench_run(tmp_path, dataset_size, gap):
    trials = [
        {"trial_name": f"t{index}.1-of-1", "task_id": f"t{index}", "is_resolved": is_resolved}
        for index, is_resolved in enumerate([True, False, None, False])
    ]
    write_json(tmp_path / "results.json", {"id": "run", "results": trials, "accuracy": 0.25})
    write_json(tmp_path / "t0" / "t0.1-of-1" / "results.json", trials[0])
    if dataset_size:
        write_json(tmp_path / "run_metadata.json", {"dataset_size": dataset_size, "n_attempts": 1})
    result, gaps = pool_files(tmp_path)
    assert result.estimate == 0.25
    assert [gap in item for item in gaps] == [True] * bool(gap)


def write_tau2_results(path, domain, rewards, user="user-llm", is_indexed=False):
    simulations = [
        {"id": f"{task}-{trial}", "task_id": str(task), "trial": trial}
        | ({"reward": reward or 0} if is_indexed else {"reward_info": {"reward": reward or 0}})
        | {"termination_reason": "infrastructure_error" if reward is None else "user_stop"}
        for task, trials in enumerate(rewards)
        for trial, reward in enumerate(trials)
    ]
    info = {"num_trials": 2, "user_info": {"llm": user}, "agent_info": {"llm": "agent-llm"}}
    results = {
        "info": info | {"environment_info": {"domain_name": domain}},
        "tasks": [{"id": str(task)} for task in range(len(rewards))],
        "simulation_index" if is_indexed else "simulations": simulations,
    }
    return write_json(path, results)


@pytest.mark.parametrize("is_indexed", [False, True])
def test_tau2_domains_have_their_own_tasks(tmp_path, is_indexed):
    write_tau2_results(tmp_path / "a.json", "airline", [[1, 1], [1, 0]], is_indexed=is_indexed)
    write_tau2_results(tmp_path / "b.json", "retail", [[0, 0], [1, None]], is_indexed=is_indexed)
    result, gaps = pool_files(tmp_path)
    assert (result.estimate, result.missing_scores.count, gaps) == (0.625, 1, [])


@pytest.mark.parametrize("cause", ["error_ids", "incomplete_ids"])
def test_swe_bench_report_counts_every_instance(tmp_path, cause):
    report = {
        "total_instances": 4,
        "resolved_instances": 1,
        "resolved_ids": ["a__b-1"],
        "unresolved_ids": ["a__b-2"],
        "empty_patch_ids": ["c__d-e-3"],
        cause: ["c__d-e-4"],
    }
    result, gaps = pool_files(write_json(tmp_path / "model.run.json", report))
    assert (result.estimate, bool(gaps)) == (0.25, cause == "incomplete_ids")


def write_swe_bench_report(path, indexes, is_resolved):
    report = {"total_instances": len(indexes), "resolved_ids": [], "unresolved_ids": []}
    for index in indexes:
        report["resolved_ids" if is_resolved(index) else "unresolved_ids"].append(f"a__b-{index}")
    write_json(path, report | {"resolved_instances": len(report["resolved_ids"])})


@pytest.mark.parametrize("adds_tests", [False, True])
def test_rerun_that_is_larger_than_the_swe_bench_shards_does_not_count(tmp_path, adds_tests):
    for shard in range(4):
        indexes = range(10 * shard, 10 * shard + 10)
        write_swe_bench_report(tmp_path / f"m.shard{shard}.json", indexes, lambda index: index % 2)
    indexes = range(0, 44 if adds_tests else 40, 2)
    write_swe_bench_report(tmp_path / "m.rerun.json", indexes, lambda index: index % 4)
    if adds_tests:
        with pytest.raises(ConflictError, match="1 to 2 trials"):
            pool_files(tmp_path)
    else:
        assert pool_files(tmp_path)[0].estimate == 0.5


def test_swe_bench_reports_of_two_models_are_not_pooled(tmp_path):
    for name, divisor in ("new-4.1", 2), ("old", 3):
        write_swe_bench_report(tmp_path / f"{name}.run.json", range(9), divisor.__rmod__)
    with pytest.raises(forkline.ForklineError, match=r"new-4\.1.*old|old.*new-4\.1"):
        pool_files(tmp_path)


def test_reports_of_single_swe_bench_instances_are_partial(tmp_path):
    for name in "a__b-1", "a__b-2":
        report = {name: {"patch_successfully_applied": True, "resolved": name == "a__b-1"}}
        write_json(tmp_path / name / "report.json", report)
    result, gaps = pool_files(tmp_path)
    assert result.estimate == 0.5
    assert "report of the whole run" in gaps[0]


def write_metr_runs(path):
    attempts = [("a", 0), ("a", 1), ("a", 1), ("a", 1), ("b", 0), ("b", 1)]
    runs = [
        {"task_id": task, "run_id": f"{alias}{index}", "alias": alias, "score_binarized": score}
        for alias in ("Old", "New")
        for index, (task, score) in enumerate(attempts)
    ]
    path.write_text("\n".join(map(json.dumps, runs)))
    return path


def test_every_metr_run_of_a_task_counts(tmp_path):
    result, _ = pool_files(write_metr_runs(tmp_path / "runs.jsonl"), where={"alias": "New"})
    assert (result.estimate, result.missing_scores) == (0.625, None)


@pytest.mark.parametrize("sign", ["cancelled trial", "finished_at", None])
def test_interrupted_harbor_job_is_partial(tmp_path, sign):
    def update_document(path, **fields):
        write_json(path, json.loads(path.read_text()) | fields)

    write_harbor_job(tmp_path, HARBOR_REWARDS)
    exception_type = "CancelledError" if sign == "cancelled trial" else "AgentTimeoutError"
    error = {"exception_type": exception_type}
    update_document(tmp_path / "task-1__agent1" / "result.json", exception_info=error)
    finished_at = None if sign == "finished_at" else "2026-01-01T00:00:00"
    update_document(tmp_path / "result.json", finished_at=finished_at)
    assert len(pool_files(tmp_path, allow_incomplete=True)[1]) == bool(sign)


@pytest.mark.parametrize("name", ["retail.json.gz", "retail/results.json", "a/b/retail.json"])
def test_job_directory_hides_no_other_results(tmp_path, name):
    write_tau2_results(tmp_path / "results.json", "airline", [[1, 1]])
    path = write_tau2_results(tmp_path / name, "retail", [[0, 0]])
    if name.endswith(".gz"):
        path.write_bytes(gzip.compress(path.read_bytes()))
    (tmp_path / "scores.csv").write_text("id,score\na,0\n")
    notices = []
    with FileSet([tmp_path], on_notice=notices.append) as files:
        assert forkline.pool(files.iterate_records()).estimate == 0.5
    assert ["scores.csv is left out" in notice for notice in notices] == [True]


def test_unrelated_results_file_makes_no_trial_directory(tmp_path):
    write_tau2_results(tmp_path / "results.json", "airline", [[1, 1]])
    write_tau2_results(tmp_path / "hard/retail.json", "retail", [[0, 0]])
    write_json(tmp_path / "hard/results.json", {"status": "finished"})
    assert pool_files(tmp_path)[0].estimate == 0.5


@pytest.mark.parametrize("name", ["hard/scores.csv", "artifacts/x.json.gz", "hard.csv.bz2"])
def test_only_files_of_trials_are_left_out_silently(tmp_path, name):
    write_harbor_job(tmp_path, {"agent": [[1], [0]]})
    write_json(tmp_path / "unfinished/config.json", {"trial_name": "unfinished"})
    write_json(tmp_path / "unfinished/agent/trajectory.json", {"steps": []})
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("id,score\na,0\n")
    notices = []
    assert expand_directory(tmp_path, notices.append) == [tmp_path / "result.json"]
    (notice,) = notices
    assert name in notice
    assert "unfinished" not in notice


def test_truncated_results_below_a_job_are_refused(tmp_path):
    write_tau2_results(tmp_path / "results.json", "airline", [[1, 1]])
    path = write_tau2_results(tmp_path / "hard/retail.json.gz", "retail", [[0, 0]])
    path.write_bytes(gzip.compress(path.read_bytes())[:-12])
    with pytest.raises(InvalidRecordError, match=r"retail\.json\.gz"):
        pool_files(tmp_path)


@pytest.mark.parametrize("is_copy", [False, True])
def test_surplus_attempts_hide_no_absent_task(tmp_path, is_copy):
    path = write_tau2_results(tmp_path / "a.json", "airline", [[1, 0], [1, 1]])
    results = json.loads(path.read_text())
    first = results["simulations"][:2]
    results["simulations"] = first + [x | {"id": x["id"] + "x" * (not is_copy)} for x in first]
    assert "2 of its 4 attempts" in pool_files(write_json(path, results))[1][0]


def import_separately(*paths, **options):
    """Return the records of a run that has received each of `paths` from its own command."""
    records = []
    for path in paths:
        with FileSet([path], ImportOptions(**options), print) as files:
            records += files.iterate_records()
    return records


def write_graded_job(directory, reward, source=None):
    """Write 100 trials with IDs. They are regrades of those of the job `source`, if it is given."""
    write_harbor_job(directory, {"agent": [[reward]] * 100}, directory.name)
    for path in directory.glob("*/result.json"):
        fields = {"id": f"{directory.name}/{path.parent.name}"}
        if source:
            source_trial = {"action": "regrade", "trial_id": f"{source}/{path.parent.name}"}
            fields["config"] = {"source_trial": source_trial}
        write_json(path, json.loads(path.read_text()) | fields)
    return directory


@pytest.mark.parametrize("options", [{}, {"test_id": "name"}, {"worker_id": "job"}])
@pytest.mark.parametrize("sources", [(None, "a"), ("c", "c"), ("c", "a")])
def test_harbor_attempt_is_not_pooled_with_its_regrade(tmp_path, sources, options):
    first = write_graded_job(tmp_path / "a", 1, sources[0])
    regrade = write_graded_job(tmp_path / "b", 0, sources[1])
    with pytest.raises(ConflictError, match="graded twice"):
        pool_files(tmp_path, **options)
    with pytest.raises(ConflictError, match="graded twice"):
        forkline.evaluate_gate(import_separately(first, regrade, **options), at_least=0)
    with pytest.raises(ConflictError, match=r"graded twice.*--allow-mixed-scoring"):
        forkline.evaluate_gate(import_separately(first), import_separately(regrade), at_least=0)


def test_harbor_regrade_is_pooled_with_other_attempts_and_with_its_copy(tmp_path):
    regrade = write_graded_job(tmp_path / "b", 0, "a")
    copy = write_graded_job(tmp_path / "copy" / "b", 0, "a")
    assert pool_files(regrade, copy, write_graded_job(tmp_path / "c", 1))[0].estimate == 0.5


@pytest.mark.parametrize("name", ["b/results.json", "b/results.json.gz", "m.run.json"])
def test_swe_bench_report_without_a_model_is_not_pooled_with_another(tmp_path, name):
    paths = tmp_path / "a" / "results.json", tmp_path / name
    write_swe_bench_report(paths[0], range(20), lambda index: True)
    write_swe_bench_report(paths[1], range(20), lambda index: False)
    if name.endswith(".gz"):
        paths[1].write_bytes(gzip.compress(paths[1].read_bytes()))
    with pytest.raises(ConflictError, match=r"names no model.*MODEL\.RUN_ID\.json"):
        pool_files(*paths)
    with pytest.raises(ConflictError, match="names no model"):
        forkline.evaluate_gate(import_separately(*paths), at_least=0)
    for options in {"allow_mixed_models": True}, {"has_planned_repeats": True}:
        assert pool_files(*paths, **options)[0].estimate == 0.5
        records = import_separately(*paths, **options)
        assert forkline.evaluate_gate(records, at_least=0).decision == "pass"
    sides = map(import_separately, paths)
    assert forkline.evaluate_gate(*sides, at_least=0).decision == "pass"


def test_shards_and_copies_of_swe_bench_reports_need_no_model(tmp_path):
    for name, start in ("a", 0), ("copy", 0), ("b", 10):
        write_swe_bench_report(tmp_path / name / "results.json", range(start, start + 10), bool)
    assert pool_files(tmp_path)[0].estimate == 0.95


def test_compressed_swe_bench_report_has_the_model_of_its_name(tmp_path):
    write_swe_bench_report(tmp_path / "m.a.json", range(10), bool)
    write_swe_bench_report(path := tmp_path / "m.b.json.gz", range(10, 20), bool)
    path.write_bytes(gzip.compress(path.read_bytes()))
    assert pool_files(tmp_path)[0].estimate == 0.95


def test_rerun_of_failures_does_not_count_under_the_worker_id_of_its_report(tmp_path):
    paths = tmp_path / "m.first.json", tmp_path / "m.rerun.json"
    write_swe_bench_report(paths[0], range(20), lambda index: index < 8)
    write_swe_bench_report(paths[1], range(8, 20), lambda index: True)
    assert pool_files(*paths, worker_id="job")[0].estimate == 0.4
    with pytest.raises(ConflictError, match="1 to 2 trials"):
        forkline.evaluate_gate(import_separately(*paths, worker_id="job"), at_least=0)
