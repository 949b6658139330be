"""The same Inspect AI logs give one result, or a refusal, however they reach a gate."""

import json
import random
import shutil
from dataclasses import asdict, dataclass
from pathlib import Path

import inspect_ai
import pytest
from inspect_ai._eval.loader import load_tasks
from inspect_ai.log import (
    ProvenanceData,
    exclude_samples,
    invalidate_samples,
    merge_eval_log_shards,
    read_eval_log,
    recompute_metrics,
    write_eval_log,
)

import forkline.live.inspect_hook  # noqa: F401
from forkline.live import inspect_reporter
from tests.importers.inspect_logs import write_log
from tests.known_issues.commands import PASSED, REFUSED, try_command, try_on_cluster

__all__ = ["try_command", "try_on_cluster", "write_log"]

# After these edits every route must decide. After the others, a run may refuse.
SOUND_EDITS = "none", "needless retry", "score later"
EDITS = *SOUND_EDITS, "rescore", "invalidate", "retry errors", "exclude", "merge"
COMPARED_FIELDS = "estimate", "interval", "repeated_pass_rates", "missing_scores"
PROVENANCE = ProvenanceData(author="operator", reason="review")
TASK_SOURCE = """
import json, os, random
from inspect_ai import Epochs, Task, task
from inspect_ai.dataset import Sample
from inspect_ai.scorer import Score, accuracy, scorer
from inspect_ai.solver import solver

def draw(*key):
    return random.Random(repr([os.environ["ROUND"], *key])).random()

@solver
def fail_sometimes(error_share):
    async def solve(state, generate):
        if draw("error", state.input, state.epoch) < error_share:
            raise RuntimeError("the sandbox failed")
        return state
    return solve

@scorer(metrics=[accuracy()])
def coin():
    async def score(state, target):
        chance = 0.9 if state.metadata["passage"] % 3 else 0.2
        return Score(value=int(draw(state.input, state.epoch) < chance))
    return score

def build_task(name):
    design = json.loads(os.environ["DESIGN"])
    samples = [
        Sample(
            f"{name} {index}",
            id=f"q{index}" if design["has_ids"] else None,
            metadata={"passage": index % design["passage_count"], "task": f"kind-{index % 2}"},
        )
        for index in range(design["sample_count"])
    ]
    epochs = Epochs(design["epoch_count"], design["reducer"])
    solve = fail_sometimes(design["error_share"])
    return Task(samples, solve, scorer=coin(), epochs=epochs, fail_on_error=False)

@task
def algebra():
    return build_task("algebra")

@task
def biology():
    return build_task("biology")
"""


@dataclass
class Design:
    edit: str
    tasks: list[str]
    shard_count: int
    has_ids: bool
    passage_count: int
    epoch_count: int
    reducer: str
    error_share: float
    sample_count: int = 42


def draw_design(seed):
    rng, edit = random.Random(seed), EDITS[seed % len(EDITS)]
    has_errors = edit == "retry errors" or (edit in ("none", "rescore") and rng.random() < 0.5)
    task_count, shard_count = rng.choice([(1, 2)] if edit == "merge" else [(1, 1), (1, 2), (2, 1)])
    return Design(
        edit=edit,
        tasks=["algebra", "biology"][:task_count],
        shard_count=shard_count,
        has_ids=rng.random() < 0.5,
        passage_count=rng.choice([6, 21, 42]),
        epoch_count=2 if edit == "exclude" else rng.choice([1, 2]),
        reducer="mean" if has_errors or edit == "exclude" else rng.choice(["mean", "max"]),
        error_share=0.1 * has_errors,
    )


def evaluate_tasks(design):
    size = design.sample_count // design.shard_count
    for task in design.tasks:
        for index in range(design.shard_count):
            inspect_ai.eval(
                f"tasks.py@{task}",
                model="mockllm/model",
                limit=(index * size, (index + 1) * size),
                score=design.edit != "score later",
                log_dir=f"logs/{task}.shards/{index}",
                log_realtime=False,
                display="none",
            )


def edit_logs(design, monkeypatch):
    paths = sorted(Path("logs").rglob("*.eval"))
    log = read_eval_log(paths[0])
    if design.edit == "merge":
        task = inspect_ai.task_with(load_tasks(["tasks.py@algebra"])[0], model="mockllm/model")
        merge_eval_log_shards("logs/algebra.shards", task, sample_count=design.sample_count)
    elif design.edit == "score later":
        for path in paths:
            log = read_eval_log(path)
            for sample in log.samples:
                sample.scores = {"coin": inspect_ai.scorer.Score(value=len(sample.input) % 2)}
            recompute_metrics(log)
            write_eval_log(log, path)
    elif design.edit in ("rescore", "exclude"):
        sample = next(item for item in log.samples if item.scores)
        if design.edit == "exclude":
            exclude_samples(log, [(sample.id, sample.epoch)], PROVENANCE)
        for item in log.samples if design.edit == "rescore" else ():
            if item.id == sample.id and item.scores:
                item.scores["coin"].value = 1 - item.scores["coin"].value
        recompute_metrics(log)
        write_eval_log(log, paths[0])
    elif design.edit != "none":
        if design.edit == "invalidate":
            uuids = [sample.uuid for sample in log.samples[::2]]
            write_eval_log(invalidate_samples(log, uuids, PROVENANCE), paths[0])
        monkeypatch.setenv("ROUND", "retry")
        inspect_ai.eval_retry(str(paths[0]), log_dir=str(paths[0].parent), display="none")


@pytest.mark.parametrize("seed", range(2 * len(EDITS)))
def test_every_route_has_the_result_of_the_directory(
    write_log, try_on_cluster, run_id, monkeypatch, seed
):
    def read_figures(*arguments):
        outcome = try_on_cluster("check", *arguments, "--at-least=0", "--json")
        if outcome.exit_code == REFUSED:
            return outcome.stdout + outcome.stderr
        assert outcome.exit_code == PASSED, outcome
        result = outcome.parse_json()["result"]
        return {name: result.get(name) for name in COMPARED_FIELDS}

    def submit_files(run, paths):
        """Return whether the run has accepted all of them."""
        codes = [try_on_cluster("runs", "submit", run, x, "--create").exit_code for x in paths]
        assert set(codes) <= {PASSED, REFUSED}
        return set(codes) == {PASSED}

    design, rng = draw_design(seed), random.Random(seed)
    monkeypatch.setattr(inspect_reporter, "REQUEST_TIMEOUT_SECONDS", 60)
    monkeypatch.setenv("DESIGN", json.dumps(asdict(design)))
    monkeypatch.setenv("ROUND", str(seed))
    monkeypatch.setenv("FORKLINE_RUN", live := f"{run_id}-live")
    Path("tasks.py").write_text(TASK_SOURCE)
    evaluate_tasks(design)
    shutil.copytree("logs", "before")
    edit_logs(design, monkeypatch)
    paths = sorted([*Path("before").rglob("*.eval"), *Path("logs").rglob("*.eval")])
    rng.shuffle(paths)
    expected = read_figures("logs/")
    assert isinstance(expected, dict), expected

    # A run needs a score before it accepts an unscored log. Otherwise any order is allowed.
    if design.edit == "score later":
        paths.sort(key=lambda path: path.parts[0] != "logs")
    parts, amended = f"{run_id}-parts", f"{run_id}-amended"
    # Only an edit of a file needs a submission to reach the live run.
    is_file_edit = design.edit in ("score later", "rescore", "exclude", "merge")
    is_accepted = {
        live: submit_files(live, ["logs/"] * is_file_edit) or not is_file_edit,
        parts: submit_files(parts, paths),
    }
    assert submit_files(f"{run_id}-whole", ["logs/"])
    assert try_on_cluster("runs", "seal", f"{run_id}-whole").exit_code == PASSED
    assert read_figures(f"{run_id}-whole") == expected

    # The amendment unites two halves of the files, which no submission has compared.
    middle = len(paths) // 2
    if submit_files(amended, paths[:middle]):
        assert try_on_cluster("runs", "seal", amended).exit_code == PASSED
        is_accepted[f"{amended}-2"] = True
        for path in paths[middle:]:
            outcome = try_on_cluster("runs", "submit", amended, path)
            is_accepted[f"{amended}-2"] &= outcome.exit_code == PASSED or "late" in outcome.stderr
        try_on_cluster("runs", "amend", amended, f"{amended}-2", "--add-late")
    for run, has_all_files in is_accepted.items():
        assert try_on_cluster("runs", "seal", run).exit_code == PASSED, run
        figures = read_figures(run)
        is_refused = not has_all_files or isinstance(figures, str)
        if design.edit in SOUND_EDITS or not is_refused:
            assert (has_all_files, figures) == (True, expected), (run, design)
        if has_all_files:
            assert try_on_cluster("runs", "export", run, "--output", f"{run}.jsonl")[0] == PASSED
            exported = read_figures(f"{run}.jsonl")
            assert isinstance(exported, str) if is_refused else exported == expected, run
