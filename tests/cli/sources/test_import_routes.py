"""The same results give the same estimate or a refusal, however they reach a gate."""

import random
from dataclasses import replace
from pathlib import Path

import pandas as pd
import pytest

import forkline
from forkline import Client
from forkline.importers import FileSet
from tests.importers import generated_results as results
from tests.importers.table_files import write_table
from tests.known_issues.commands import INVALID, PASSED, REFUSED, try_command, try_on_cluster

__all__ = ["try_command", "try_on_cluster"]

# The differences between two jobs that each format records, other than "none" and "model".
RECORDED_DIFFERENCES = {
    results.write_harbor: ["setting", "grader", "version", "attempts"],
    results.write_tau2: ["setting", "grader", "version", "attempts"],
    results.write_terminal_bench: ["setting", "version", "attempts"],
    results.write_metr: ["setting", "version", "attempts"],
    results.write_swe_bench: [],
    results.write_lm_eval: ["setting", "grader", "version"],
    results.write_numbered_table: ["version"],
}
CASES = [
    pytest.param(write, difference, id=f"{write.__name__}-{difference}")
    for write, differences in RECORDED_DIFFERENCES.items()
    for difference in ["none", "model", *differences]
]


def write_two_jobs(write, difference):
    """Write the directories jobs/a and jobs/b, and return the means of their jobs."""
    rng = random.Random(f"{write.__name__}/{difference}")
    test_count = rng.randrange(20, 120)
    first = results.generate_job(rng, 1, test_count)
    second = results.generate_job(rng, 2, test_count, neutral_value=2)
    # The later job also has a further test, so that it is no mere copy.
    overlapping = {"attempt_seed": 1, "rewards": first.rewards | {test_count: 1}}
    changes = {
        "model": {"model": "model-b"},
        "setting": {"setting": 500},
        "grader": {"grader": "grader-b"},
        "version": {"changed_tests": frozenset([rng.randrange(test_count)])},
        "attempts": overlapping,
    }
    jobs = [first, replace(second, **changes.get(difference, {}))]
    rng.shuffle(jobs)
    for name, job in zip("ab", jobs, strict=True):
        write(Path("jobs", name), job)
    return [job.mean for job in jobs]


def submit_unchecked(cluster, run_id, paths, late_paths=()):
    """Import each path alone, and store it as a submit token does, which cannot read the run."""

    def submit_path(path):
        with FileSet([path], on_notice=print) as files:
            files.alias_metric("score")
            client.submit_many(run_id, files.iterate_records())

    with Client(cluster.urls) as client:
        client.create_run(run_id)
        for path in paths:
            submit_path(path)
        client.seal(run_id)
        for path in late_paths:
            with pytest.raises(forkline.RunSealedError):
                submit_path(path)


def read_estimate(outcome):
    """Return the estimate of a gate, or None for a refusal."""
    assert outcome.exit_code in (PASSED, INVALID, REFUSED), outcome
    if outcome.exit_code != PASSED:
        return None
    document = outcome.parse_json()
    return document["result"]["estimate"] if "result" in document else document["difference"]


@pytest.mark.parametrize(("write", "difference"), CASES)
def test_pooled_jobs_have_one_outcome(try_on_cluster, cluster, run_id, write, difference):
    run, means = try_on_cluster, write_two_jobs(write, difference)
    submit_unchecked(cluster, run_id, ["jobs/a", "jobs/b"])
    submit_unchecked(cluster, f"{run_id}-late", ["jobs/b"], late_paths=["jobs/a"])
    assert run("runs", "amend", f"{run_id}-late", f"{run_id}-amended", "--add-late")[0] == PASSED
    sources = ["jobs/", run_id, f"{run_id}-amended"]
    for name in "export.jsonl", "export.csv":
        assert run("runs", "export", run_id, "-o", name).exit_code == PASSED
        sources.append(name)
    estimates = {x: read_estimate(run("check", x, "--at-least=0", "--json")) for x in sources}
    for order in "ab", "ba":
        name = f"{run_id}-{order}"
        outcomes = [run("runs", "submit", name, f"jobs/{job}", "--create") for job in order]
        assert [item.exit_code for item in outcomes] == [
            PASSED,
            PASSED if difference == "none" else REFUSED,
        ]
    expected = pytest.approx(sum(means) / 2) if difference == "none" else None
    assert estimates == dict.fromkeys(sources, expected)


@pytest.mark.parametrize(("write", "difference"), [x for x in CASES if "attempts" not in x.id])
def test_compared_jobs_have_one_outcome(try_on_cluster, run_id, write, difference):
    run, means = try_on_cluster, write_two_jobs(write, difference)
    sides = []
    for job in "ab":
        name = f"{run_id}-{job}"
        assert run("runs", "submit", name, f"jobs/{job}", "--create", "--seal").exit_code == PASSED
        for suffix in "jsonl", "csv":
            assert run("runs", "export", name, "-o", f"{job}.{suffix}").exit_code == PASSED
        sides.append([f"jobs/{job}/", name, f"{job}.jsonl", f"{job}.csv"])
    pairs = [*zip(*sides, strict=True), *zip(sides[0], sides[1][1:] + sides[1][:1], strict=True)]
    estimates = {x: read_estimate(run("compare", *x, "--at-least=-1", "--json")) for x in pairs}
    try:
        frames = (pd.read_csv(f"{job}.csv") for job in "ab")
        estimates["frames"] = forkline.evaluate_gate(*frames, at_least=-1).estimate
    except forkline.ConflictError:
        estimates["frames"] = None
    is_comparable = difference not in ("grader", "version")
    expected = pytest.approx(means[0] - means[1], abs=1e-12) if is_comparable else None
    assert estimates == dict.fromkeys(estimates, expected)


@pytest.mark.parametrize("value_count", [1, 20], ids=["tag", "omitted field"])
def test_run_id_selects_a_run_whose_table_had_such_a_column(try_on_cluster, run_id, value_count):
    for name, score in ("a", 1), ("b", 0):
        rows = [(f"q{index}", f"job-{index % value_count}", score) for index in range(20)]
        path = write_table(f"{name}.csv", "id run_id score", rows)
        command = "runs", "submit", run_id + name, path, "--test-column=id", "--create", "--seal"
        assert try_on_cluster(*command).exit_code == PASSED
    assert try_on_cluster("runs", "export", "--prefix", run_id, "-o", "runs.csv")[0] == PASSED
    command = "check", "runs.csv", f"--where=run_id={run_id}a", "--at-least=0.5", "--json"
    assert read_estimate(try_on_cluster(*command)) == 1


def write_timed_table(hour, score, tests=range(20)):
    rows = [(f"t{test}", f"w{hour}", f"2026-01-01T{hour}:00:00", score) for test in tests]
    return write_table(f"{hour}.csv", "test_id worker started score", rows)


@pytest.mark.parametrize("order", [1, -1])
def test_retry_times_of_another_submission_are_refused(try_on_cluster, run_id, order):
    first, second = [write_timed_table(10, 0), write_timed_table(11, 1, range(5))][::order]
    submit = "runs", "submit", run_id, "--create", "--retry-column=started"
    for path in first, first, write_timed_table(12, 0, range(20, 40)):
        assert try_on_cluster(*submit, path).exit_code == PASSED
    outcome = try_on_cluster(*submit, second)
    assert (outcome.exit_code, "orders times only within one" in outcome.stderr) == (REFUSED, True)
