"""Random results in the layouts of the agent harnesses, lm-evaluation-harness and score tables."""

import json
import random
import uuid
from dataclasses import dataclass, field, replace
from pathlib import Path

from tests.importers.harness_files import DATE
from tests.importers.table_files import write_table
from tests.importers.test_agent_harnesses import write_json


@dataclass(frozen=True)
class Job:
    """One attempt at each test. A format writes the fields that it can record."""

    rewards: dict[int, int]  # by test
    number: int  # It decides the job's ID, seed and start time.
    attempt_seed: int  # It decides the IDs of the attempts.
    model: str = "model-a"
    setting: int = 10
    grader: str = "grader-a"
    changed_tests: frozenset[int] = frozenset()  # of which it has another version
    neutral_value: int = 1
    extra_fields: dict = field(default_factory=dict)  # of Harbor's `config` or tau2-bench's `info`

    def get_version(self, test):
        return 2 if test in self.changed_tests else 1

    def get_attempt_id(self, test):
        return str(uuid.UUID(int=random.Random(f"{self.attempt_seed}/{test}").getrandbits(128)))

    @property
    def start_time(self):
        return f"2026-01-{self.number:02}T10:00:00"

    @property
    def mean(self):
        return sum(self.rewards.values()) / len(self.rewards)


def generate_job(rng, number, test_count=30, **fields):
    rewards = {test: rng.randrange(2) for test in range(test_count)}
    return replace(Job(rewards, number, attempt_seed=number), **fields)


def write_harbor(directory, job):
    for test, reward in job.rewards.items():
        name = f"task-{test}__{job.get_attempt_id(test)[:7]}"
        agent = {"name": "agent", "override_timeout_sec": job.setting, "kwargs": {}}
        agent |= {"n_concurrent": job.neutral_value, "env": {"API_KEY": f"k{job.neutral_value}"}}
        config = {"trial_name": name, "job_id": job.number, "task": {"path": f"/{name}"}}
        config |= {"agent": agent, "verifier": {"env": {"JUDGE_MODEL": job.grader}}}
        trial = {
            "id": job.get_attempt_id(test),
            "task_name": f"task-{test}",
            "trial_name": name,
            "source": "suite",
            "task_checksum": f"{test}-{job.get_version(test)}",
            "config": config | job.extra_fields,
            "agent_info": {"name": "agent", "model_info": {"name": job.model}},
            "verifier_result": {"rewards": {"reward": reward}},
        }
        write_json(directory / name / "result.json", trial)
    totals = {"id": f"job-{job.number}", "started_at": job.start_time, "stats": {}}
    write_json(directory / "result.json", totals | {"n_total_trials": len(job.rewards)})


def write_tau2(directory, job, domain="airline", name="results.json"):
    info = {"num_trials": 1, "seed": job.neutral_value, "max_errors": job.setting}
    info |= {"communicate_scoring": {"scorer": "semantic", "judge": {"model": job.grader}}}
    info |= {"user_info": {"llm": "user"}, "agent_info": {"llm": job.model}}
    tasks = [
        {"id": str(test), "user_scenario": {"instructions": f"request {test}"}}
        | {"evaluation_criteria": {"actions": [job.get_version(test)]}}
        | {"description": f"note {job.neutral_value}"}
        for test in job.rewards
    ]
    simulations = [
        {"id": job.get_attempt_id(test), "task_id": str(test), "reward_info": {"reward": reward}}
        for test, reward in job.rewards.items()
    ]
    # The extra fields precede those by which the format is recognized.
    info = job.extra_fields | info | {"environment_info": {"domain_name": domain}}
    results = {"timestamp": job.start_time, "info": info | job.extra_fields, "tasks": tasks}
    return write_json(directory / name, results | {"simulations": simulations})


def write_terminal_bench(directory, job):
    trials = [
        {"id": job.get_attempt_id(test), "task_id": f"task-{test}", "trial_name": f"task-{test}.1"}
        | {"is_resolved": bool(reward)}
        for test, reward in job.rewards.items()
    ]
    write_json(directory / "results.json", {"id": f"run-{job.number}", "results": trials})
    metadata = {"dataset_name": "core", "dataset_version": str(1 + bool(job.changed_tests))}
    metadata |= {"model_name": job.model, "start_time": job.start_time}
    write_json(directory / "run_metadata.json", metadata | {"dataset_size": len(trials)})
    lock = {"created_at": job.start_time, "agent": {"extra_kwargs": {"max_episodes": job.setting}}}
    lock |= {"run_config": {"n_concurrent_trials": job.neutral_value}}
    write_json(directory / "tb.lock", lock)


def write_json_lines(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def list_metr_runs(job):
    return [
        {"task_id": f"family/{test}", "run_id": job.get_attempt_id(test), "alias": job.model}
        | {"score_binarized": reward, "task_version": f"0.{job.get_version(test)}"}
        | {"scaffold": f"scaffold-{job.setting}", "equal_task_weight": job.neutral_value}
        for test, reward in job.rewards.items()
    ]


def write_metr(directory, job):
    write_json_lines(directory / "runs.jsonl", list_metr_runs(job))


def write_swe_bench(directory, job):
    report = {"total_instances": len(job.rewards), "resolved_instances": sum(job.rewards.values())}
    for name, expected in ("resolved_ids", 1), ("unresolved_ids", 0):
        report[name] = [f"a__b-{test}" for test, x in job.rewards.items() if x == expected]
    write_json(directory / f"{job.model}.run{job.number}.json", report)


def write_lm_eval(directory, job):
    rows = [
        {"doc_id": test, "doc": {"question": f"{test}, version {job.get_version(test)}"}}
        | {"resps": [job.get_attempt_id(test)], "filter": "none", "metrics": ["acc"], "acc": reward}
        for test, reward in job.rewards.items()
    ]
    write_json_lines(directory / f"samples_quiz_{DATE}.jsonl", rows)
    task = {"num_fewshot": job.setting, "process_results": job.grader}
    results = {"results": {"quiz": {"acc,none": job.mean}}, "configs": {"quiz": task}}
    results |= {"config": {"random_seed": job.number, "batch_size": job.neutral_value}}
    results |= {"model_name": job.model, "date": 1e9 + job.number}
    write_json(directory / f"results_{DATE}.json", results)


def write_numbered_table(directory, job):
    rows = [
        (test, f"set-{job.get_version(test)}", job.model, job.number, f"w{job.number}", reward)
        for test, reward in job.rewards.items()
    ]
    write_table(Path(directory, "scores.csv"), "id dataset model trial worker score", rows)
