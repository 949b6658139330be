"""A manifest beside the logs says which logs must be there."""

import json
from pathlib import Path

import pytest
from inspect_ai.log._file import write_log_listing

from forkline.errors import InvalidRecordError
from tests.importers.harness_files import write_harness_output
from tests.importers.inspect_logs import make_sample, write_eval_set
from tests.importers.table_files import change_directory, open_files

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
