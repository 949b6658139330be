"""Results of agent harnesses: other versions and settings, repeated attempts, and refused files."""

import json

import pytest

from tests.importers.test_agent_harnesses import write_harbor_job, write_json
from tests.known_issues.commands import INVALID, PASSED, REFUSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

REWARDS = [int(index % 10 < 6) for index in range(20)]
HARBOR_REWARDS = {"agent": [[reward] for reward in REWARDS]}


def write_tau2_file(path, domain="airline", action="refund", day=1, **info):
    """The entries of `info` precede those by which the format is recognized."""
    tasks = [
        {
            "id": str(index),
            "user_scenario": {"instructions": f"request {index}"},
            "evaluation_criteria": {"actions": [{"name": action}]},
        }
        for index in range(len(REWARDS))
    ]
    simulations = [
        {"id": f"{day}-{index}", "task_id": str(index), "trial": 0}
        | {"termination_reason": "user_stop", "reward_info": {"reward": reward}}
        for index, reward in enumerate(REWARDS)
    ]
    info |= {"num_trials": 1, "user_info": {"llm": "user"}, "agent_info": {"llm": "agent"}}
    info |= {"environment_info": {"domain_name": domain}}
    results = {"timestamp": f"2026-01-0{day}T10:00:00", "info": info}
    return write_json(path, results | {"tasks": tasks, "simulations": simulations})


def write_harbor_checksum(directory, version):
    write_harbor_job(directory, HARBOR_REWARDS, directory.name, task_checksum=version * 64)


def write_tau2_criteria(directory, version):
    write_tau2_file(directory / "results.json", action=version)


def write_tau2_scorer(directory, version):
    write_tau2_file(directory / "results.json", communicate_scoring={"scorer": version})


@xfail_with_trigger("the version of a task and of its grading is not part of its identity")
@pytest.mark.parametrize("write", [write_harbor_checksum, write_tau2_criteria, write_tau2_scorer])
def test_two_versions_of_a_benchmark_are_not_compared(try_command, tmp_path, write, has_trigger):
    write(tmp_path / "old", "a")
    write(tmp_path / "new", "b" if has_trigger else "a")
    outcome = try_command("compare", "new/", "old/", "--at-least=-0.9")
    assert_correct(outcome.exit_code == (REFUSED if has_trigger else PASSED), outcome)


def write_harbor_sweep(directory, values):
    """Write one job, whose attempts have different arguments of the agent."""
    write_harbor_job(directory, {"agent": [[reward] * 2 for reward in REWARDS]})
    for attempt, value in enumerate(values):
        for path in directory.glob(f"*__agent{attempt}/result.json"):
            config = {"agent": {"name": "agent", "kwargs": {"max_turns": value}}}
            write_json(path, json.loads(path.read_text()) | {"config": config})


def write_harbor_timeouts(directory, values):
    for index, value in enumerate(values):
        config = {"agent": {"name": "agent", "override_timeout_sec": value}}
        write_harbor_job(directory / str(index), HARBOR_REWARDS, str(index), config=config)


def write_tau2_retrieval(directory, values):
    for day, value in enumerate(values, 1):
        write_tau2_file(directory / f"{day}/results.json", day=day, retrieval_config=f"top{value}")


@xfail_with_trigger("only three settings of the first trial are compared")
@pytest.mark.parametrize("write", [write_harbor_sweep, write_harbor_timeouts, write_tau2_retrieval])
def test_different_settings_of_an_agent_are_not_pooled(try_command, tmp_path, write, has_trigger):
    write(tmp_path / "jobs", [10, 500 if has_trigger else 10])
    outcome = try_command("pool", "jobs/")
    assert_correct(outcome.exit_code == (REFUSED if has_trigger else PASSED), outcome)


@xfail_with_trigger("a test is identified by its domain and its number, not by its content")
def test_equal_tasks_of_two_tau2_domains_count_once(try_command, tmp_path, has_trigger):
    write_tau2_file(tmp_path / "a.json", "telecom")
    write_tau2_file(tmp_path / "b.json", "telecom-workflow" if has_trigger else "telecom", day=2)
    outcome = try_command("pool", "a.json", "b.json", "--json")
    if not (has_trigger and outcome.exit_code == REFUSED):
        test_count = outcome.parse_json()["design"]["test_count"]
        assert_correct(test_count == len(REWARDS), test_count)


@xfail_with_trigger("a trial is named after all run IDs of its file, and its position")
def test_attempts_in_two_metr_files_count_once(try_command, write_records, tmp_path, has_trigger):
    rows = [
        {"task_id": f"family/{index // 2}", "run_id": f"r{index}", "alias": "model"}
        | {"score_binarized": index % 2}
        for index in range(42)
    ]
    for name, count in ("later", 42), ("earlier", 40 if has_trigger else 42):
        (tmp_path / name).mkdir()
        write_records(rows[:count], f"{name}/runs.jsonl")
    expected = try_command("pool", "later/", "--json").parse_json()["repeated_pass_rates"]
    outcome = try_command("pool", "earlier/", "later/", "--json")
    if not (has_trigger and outcome.exit_code == REFUSED):
        rates = outcome.parse_json()["repeated_pass_rates"]
        assert_correct(rates == expected, rates)


@xfail_with_trigger("a JSON file whose name starts with a time is taken for an Inspect AI log")
def test_directory_of_tau2_files_with_default_names_is_read(try_command, tmp_path, has_trigger):
    prefix = "2025-10-07T09:15:02.123456_" * has_trigger
    for domain in "airline", "retail":
        write_tau2_file(tmp_path / "results" / f"{prefix}{domain}_llm_agent.json", domain, domain)
    outcome = try_command("pool", "results/")
    assert outcome.exit_code in (PASSED, INVALID)
    assert_correct(outcome.exit_code == PASSED, outcome.stderr)


@xfail_with_trigger("the format is recognized by keys in the first MiB of a file")
def test_tau2_file_with_a_long_header_is_read(try_command, tmp_path, has_trigger):
    persona = "x" * (2**21 if has_trigger else 10)
    write_tau2_file(tmp_path / "results.json", language_tasks={"0": {"persona": persona}})
    outcome = try_command("pool", "results.json")
    assert outcome.exit_code in (PASSED, INVALID)
    assert_correct(outcome.exit_code == PASSED, outcome.stderr)
