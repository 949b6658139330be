"""Inspect AI logs, written by Inspect AI with its mock model."""

from pathlib import Path

import inspect_ai
import pytest
from inspect_ai.dataset import Sample
from inspect_ai.scorer import Score, accuracy, scorer, stderr
from inspect_ai.solver import solver

ERROR = "raise an error"  # as the value of an epoch


@solver
def fail_on_request():
    async def solve(state, generate):
        if state.metadata["values"][state.epoch - 1] == ERROR:
            raise RuntimeError("the sandbox failed")
        return state

    return solve


async def read_score(state, target):
    return Score(value=state.metadata["values"][state.epoch - 1])


@scorer(metrics=[accuracy(), stderr()])
def scripted():
    return read_score


def make_sample(values, text="question", sample_id=None, target="answer", **metadata):
    """Return a sample whose epochs have the score `values`."""
    return Sample(input=text, id=sample_id, target=target, metadata={"values": values, **metadata})


def make_samples(*epoch_values):
    return [make_sample(values, f"question {index}") for index, values in enumerate(epoch_values)]


@pytest.fixture
def write_log(tmp_path, monkeypatch):
    """A function that evaluates samples and returns the log."""
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def write(samples, log_format="eval", model="mockllm/model", eval_options=None, **task_options):
        task_options = {"solver": fail_on_request(), "scorer": scripted()} | task_options
        (log,) = inspect_ai.eval(
            inspect_ai.Task(samples, **task_options),
            model=model,
            log_dir=str(tmp_path / "logs"),
            log_format=log_format,
            log_realtime=False,
            display="none",
            **eval_options or {},
        )
        return log

    return write


def write_eval_set(directory, task_names):
    """Evaluate a task of 20 passes for each name, and return the logs. Request `write_log` too."""
    tasks = [
        inspect_ai.Task(
            [make_sample([1], f"{name} {index}") for index in range(20)],
            name=name,
            solver=fail_on_request(),
            scorer=scripted(),
        )
        for name in task_names
    ]
    inspect_ai.eval_set(tasks, directory, model="mockllm/model", log_realtime=False, display="none")
    return [next(Path(directory).glob(f"*_{name}_*.eval")) for name in task_names]
