"""A manifest beside the logs says which logs must be there."""

import itertools
import json
from pathlib import Path

import pytest
from inspect_ai.log import read_eval_log, write_eval_log
from inspect_ai.log._file import write_log_listing

import forkline
from forkline.errors import InvalidRecordError, RunIncompleteError
from forkline.importers import FileSet
from tests.importers.harness_files import write_harness_output
from tests.importers.inspect_logs import make_sample, write_eval_set
from tests.importers.table_files import change_directory, list_records, open_files

__all__ = ["change_directory"]

MANIFEST_NAMES = ("eval-set.json", "logs.json", "listing.json")


@pytest.fixture
def eval_set_paths(write_log):
    return write_eval_set("logs", ["easy", "medium", "hard"])


def test_each_manifest_shows_an_absent_log_for_any_arguments(eval_set_paths):
    directory = Path("logs")
    write_log_listing(str(directory))
    assert not open_files(directory).gaps + open_files(eval_set_paths[0]).gaps
    eval_set_paths[2].unlink()
    texts = {name: (directory / name).read_text() for name in MANIFEST_NAMES}
    for name, text in texts.items():
        for other_name in MANIFEST_NAMES:
            (directory / other_name).unlink(missing_ok=True)
        (directory / name).write_text(text)
        for paths in ["."], [directory], directory.glob("[!.]*"), eval_set_paths[:1]:
            (gap,) = open_files(*paths).gaps
            assert gap.endswith("without a log: hard")
        assert not open_files(directory, where={"task": "easy"}).gaps


def test_log_outside_the_eval_set_supplies_its_task(eval_set_paths, write_log):
    eval_set_paths[2].unlink()
    write_log([make_sample([0], "hard")], name="hard")
    assert not open_files("logs").gaps


def test_manifest_counts_tasks_by_their_id_and_model(eval_set_paths):
    path = Path("logs/eval-set.json")
    first, *others = json.loads(path.read_text())["tasks"]
    for model, gap_count in (first["model"], 1), ("mockllm/other", 0):
        tasks = [first, *others, first | {"task_id": "second", "model": model}]
        path.write_text(json.dumps({"eval_set_id": "set", "tasks": tasks}))
        assert len(open_files("logs").gaps) == gap_count
    path.write_text(path.read_text()[:-20])
    with pytest.raises(InvalidRecordError, match=r"eval-set\.json: not a readable manifest"):
        open_files("logs")


def test_only_remaining_samples_file_of_a_run_is_partial():
    present, absent = write_harness_output(Path("output"), {"math": [1], "law": [0]})
    assert not open_files(present).gaps
    absent.unlink()
    assert open_files(present).gaps[0].endswith("lacks the files of law")
    assert not open_files(present, where={"task": "math"}).gaps


def test_pattern_of_all_samples_files_shows_a_run_without_any():
    (present,) = write_harness_output(Path("output"), {"math": [1]})
    write_harness_output(Path("other"), {"law": [0]})
    next(Path("other").glob("results*")).rename("output/results_2026-02-02T03-04-05.678901.json")
    assert open_files(present).gaps[0].endswith("lacks the files of law")


def gate_records(records):
    return forkline.evaluate_gate(records, at_least=0.5)


def test_unfinished_log_of_an_eval_set_is_absent(eval_set_paths):
    log = read_eval_log(eval_set_paths[2])
    log.status = "error"
    write_eval_log(log, eval_set_paths[2])
    (gap,) = open_files(eval_set_paths[0]).gaps
    assert gap.endswith("without a log: hard")


def test_separate_submissions_are_refused_until_they_equal_the_directory(eval_set_paths):
    submissions = [list_records(path, expects_later_logs=True) for path in eval_set_paths]
    expected = gate_records(list_records("logs"))
    for count in 1, 2:
        for chosen in itertools.combinations(submissions, count):
            with pytest.raises(RunIncompleteError, match="lacks the logs of"):
                gate_records(itertools.chain(*chosen))
    report = gate_records(itertools.chain(*submissions))
    assert (report.decision, report.gate_interval) == (expected.decision, expected.gate_interval)
    for name in "estimate", "interval", "worker_count", "warnings", "missing_scores":
        assert getattr(report.result, name) == getattr(expected.result, name), name


@pytest.mark.parametrize("is_same_set", [False, True])
def test_task_with_a_new_id_meets_only_the_mark_of_its_own_set(eval_set_paths, is_same_set):
    """A resumed eval set gives a task that had not started a new ID. A shard is another set."""
    for path in eval_set_paths[2], Path("logs/logs.json"):  # An interrupted set has neither.
        path.unlink()
    records = list_records("logs", expects_later_logs=True)
    *_, path = write_eval_set("logs" if is_same_set else "shard", ["easy", "medium", "hard"])
    assert path.name != eval_set_paths[2].name
    records += list_records(*path.parent.glob("*.eval"), expects_later_logs=True)
    if is_same_set:
        assert gate_records(records).decision == "pass"
    else:
        with pytest.raises(RunIncompleteError, match="lacks the logs of hard"):
            gate_records(records)


def test_mark_outlasts_an_unmarked_copy_and_the_exclusion_of_any_worker(eval_set_paths):
    unmarked = list_records(*eval_set_paths[:2])
    eval_set_paths[2].unlink()
    records = unmarked + list_records("logs")
    for excluded_id in None, *{record.worker_id for record in records}:
        with pytest.raises(RunIncompleteError, match="lacks the logs of hard"):
            gate_records(record for record in records if record.worker_id != excluded_id)


@pytest.mark.parametrize("name", ["results_hard.json", "logs.json"])
def test_table_with_the_name_of_a_manifest_is_not_skipped(eval_set_paths, name):
    Path("logs", name).write_text(json.dumps([{"id": "a", "score": 0}]))
    with pytest.raises(InvalidRecordError, match=f"has eval logs and also .*{name}"):
        open_files("logs")


def test_only_a_results_file_is_left_out_and_with_a_notice():
    Path("a.jsonl").write_text(json.dumps({"id": "a", "score": 1}))
    Path("b.jsonl").write_text(json.dumps({"id": "b", "n-shot": 5, "score": 0}))
    Path("c.json").write_text(json.dumps({"results": {}, "n-shot": {}}))
    notices = []
    with FileSet(["."], on_notice=notices.append) as files:
        assert forkline.pool(files.iterate_records()).estimate == 0.5
    assert notices == ["c.json is left out: it has no per-sample scores"]
