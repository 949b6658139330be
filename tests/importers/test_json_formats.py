"""A format is recognized by the keys of a file's first object, and not by its text or its name."""

import gzip
import random

import pytest

from tests.importers.generated_results import generate_job, write_json_lines, write_tau2
from tests.importers.harness_files import write_harness_output
from tests.importers.table_files import pool_files


@pytest.mark.parametrize(
    "fields",
    [
        {"doc_id": "d"},
        {"doc_id": "d", "doc": "text"},
        {"doc_id": "d", "doc": {"title": "text"}},
        {"retrieved": [{"doc_id": "d", "doc": "text"}]},
        {"answer": '{"doc_id": 1, "eval": {"created": 1}}'},
        {"status": "ok", "eval": {"task": "quiz"}, "response": {"created": 1}},
    ],
)
def test_json_table_with_the_keys_of_a_log_is_a_table(tmp_path, fields):
    rows = [fields | {"question_id": f"q{index}", "score": index % 2} for index in range(20)]
    path = write_json_lines(tmp_path / "a.jsonl", rows)
    assert pool_files(path, test_columns=["question_id"]).estimate == 0.5


def test_tables_that_are_named_like_logs_are_read_with_the_other_tables(tmp_path):
    names = "samples_a.jsonl", "2026-01-01T10-00-00.json", "b.jsonl"
    for score, name in enumerate(names):
        write_json_lines(tmp_path / name, [{"id": f"{name}/{x}", "score": score} for x in "abc"])
    assert pool_files(tmp_path).estimate == 1


def test_renamed_samples_file_is_read_with_the_other_logs(tmp_path):
    _, path = write_harness_output(tmp_path, {"quiz": [1] * 5, "math": [0] * 5})
    path.rename(tmp_path / "math.jsonl")
    assert pool_files(tmp_path, allow_incomplete=True).estimate == 0.5


def test_directory_of_tau2_files_with_default_names_is_read(tmp_path):
    jobs = [generate_job(random.Random(number), number) for number in (1, 2)]
    for job, domain in zip(jobs, ["airline", "retail"], strict=True):
        write_tau2(tmp_path, job, domain, f"2025-10-07T09:15:02.123456_{domain}_llm_agent.json")
    assert pool_files(tmp_path).estimate == pytest.approx((jobs[0].mean + jobs[1].mean) / 2)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_tau2_file_with_a_long_header_is_read(tmp_path, is_compressed):
    fields = {"language_tasks": {"0": {"persona": "x" * 5 * 2**20}}}
    path = write_tau2(tmp_path, job := generate_job(random.Random(0), 1, extra_fields=fields))
    write_json_lines(tmp_path / "simulations" / "0.json", [{"task_id": "0", "reward": 1}])
    if is_compressed:
        path.with_suffix(".json.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()
    assert pool_files(tmp_path).estimate == pytest.approx(job.mean)
