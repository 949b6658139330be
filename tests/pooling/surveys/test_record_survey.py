"""The survey of an index, against its definition on the records."""

import random
from collections import Counter

import pytest

from forkline.importers import FileSet, ImportOptions
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.comparison import survey_reduction
from forkline.pooling.pool import LocalReduction, encode_records, run_rounds
from forkline.pooling.surveys.record_survey import compute_survey
from forkline.records.formats.batch import pack_batch, pack_coded_batch

START_TIME = 10**12


def build_record(worker_id, tests, **fields):
    return {"worker_id": worker_id, "scores": dict.fromkeys(tests, 1), "trial": "0"} | fields


def survey_records(records, partition_count=1):
    reduction = LocalReduction(encode_records(records), partition_count=partition_count)
    return survey_reduction(reduction)


@pytest.mark.parametrize(
    ("executions", "retry_worker_count"),
    [
        ([("ab", START_TIME), ("cd", START_TIME + 1)], 0),
        ([("abc", 0), ("abd", 0)], 0),
        ([("ab", 0), ("ab", 0)], 1),
        ([("abc", 0), ("def", 0), ("ad", 0)], 1),  # the failures of two shards
        ([("a", START_TIME), ("abc", START_TIME + 1)], 1),  # an interrupted execution
        ([("a", 0), ("bc", 1)], 1),  # a numbered retry that resumes
    ],
)
@pytest.mark.parametrize("is_streamed", [False, True])
def test_worker_counts_only_if_it_adds_a_test(executions, retry_worker_count, is_streamed):
    records = [
        build_record(f"w{index}", part, retry=retry)
        for index, (tests, retry) in enumerate(executions)
        for part in (tests if is_streamed else [tests])
    ]
    records.append(build_record("other trial", "ab", trial="1"))
    records += [build_record(name, "ab", trial=None) for name in ("undeclared", "undeclared too")]
    assert survey_records(records).summary.retry_worker_count == retry_worker_count


@pytest.mark.parametrize("partition_count", [1, 3])
@pytest.mark.parametrize(
    ("test_lists", "expected_size"),
    [
        (["a", "b", "c", "abc"], 3),
        (["a", "ab", "abc", "abcd"], 4),
        (["a", "b", "cd", "efg"], 7),
        (["a", "b", "c", "d", "ab", "cde"], 5),
    ],
)
def test_size_of_a_worker_omits_records_that_add_no_test(
    test_lists, expected_size, partition_count
):
    records = [build_record(worker, tests) for worker in "vw" for tests in test_lists]
    records.append(build_record("v", "a", trial="1"))
    sizes = survey_records(records, partition_count).summary.worker_counts_by_size
    assert sizes == {expected_size: 1, 1: 1}  # The second worker only repeats the first.


def count_reported_workers(records, partition_count=1):
    worker_count = len({record["worker_id"] for record in records})
    return worker_count - survey_records(records, partition_count).summary.retry_worker_count


@pytest.mark.parametrize(
    ("executions", "reported_count"),
    [
        ([("ab", 0), ("cd", 0), ("ef", 0), ("gh", 0)], 4),
        ([("ab", 0), ("cd", 0), ("ab", 0), ("c", 0)], 2),  # a copy, and an interrupted execution
        ([("abc", 0), ("def", 0), ("ad", START_TIME)], 2),  # the failures of two shards
        ([("abcdefgh", 0), ("a", START_TIME), ("b", START_TIME)], 1),
    ],
)
def test_worker_that_lists_the_whole_suite_counts_by_the_tests_that_it_reports(
    executions, reported_count
):
    records = [
        build_record(f"{trial}{index}", tests, trial=trial, retry=retry)
        | {"evidence": {"test_case": list("abcdefgh")}}
        for index, (tests, retry) in enumerate(executions)
        for trial in "xy"
    ]
    assert count_reported_workers(records) == 2 * reported_count


def test_numbered_retries_of_failures_do_not_stand_in_for_a_lost_worker():
    records = [build_record(tests, tests) for tests in ("abc", "def")]
    records += [build_record(f"retry of {test}", test, retry=1) for test in "abdef"]
    assert count_reported_workers(records) == 2


@pytest.mark.parametrize("retried_count", [1, 3])
def test_resumed_worker_beside_retries_does_not_stand_in_for_a_lost_worker(retried_count):
    records = [build_record(tests, tests) for tests in ("abc", "def")]
    records += [build_record(tests, tests[:retried_count], retry=1) for tests in ("abc", "def")]
    assert count_reported_workers([*records, build_record("resumed", "z", retry=1)]) == 2


@pytest.mark.parametrize("resumed_tests", ["xyz", ("stu", "vwx", "yz")])
def test_resumed_tests_do_not_stand_in_for_a_lost_worker(resumed_tests):
    records = [build_record(tests, tests) for tests in ("abc", "def")]
    records += [build_record(tests, tests, retry=1) for tests in resumed_tests]
    assert count_reported_workers(records) == 2


@pytest.mark.parametrize("seed", range(30))
def test_delayed_execution_of_a_shard_never_lowers_a_complete_count(seed):
    rng, has_stable_ids = random.Random(seed), seed % 2
    records = [
        build_record(
            f"{trial}{tests}{'' if has_stable_ids else retry}", tests, trial=trial, retry=retry
        )
        for trial in "xy"
        for tests in ("ab", "cde", "fg", "hi")
        for retry in range(3)
    ]
    rng.shuffle(records)
    counts = [count_reported_workers(records[:end], 1 + end % 2) for end in range(1, 25)]
    for end, count in enumerate(counts, 1):
        assert count <= len({(item["trial"], *item["scores"]) for item in records[:end]})
    assert max(counts) == 8
    assert set(counts[counts.index(8) :]) == {8}


@pytest.mark.parametrize("seed", range(30))
def test_counts_follow_their_definition_in_any_order_and_partition_count(seed):
    rng = random.Random(seed)
    records = [
        build_record(
            f"w{index}",
            rng.sample("abcdefghijkl", rng.randint(1, 6)),
            trial=str(rng.randrange(3)),
            retry=START_TIME + index,
            evidence={"observation": [f"o{index}"]},
        )
        for index in range(25)
    ]
    slots, sizes = set(), Counter()
    for record in sorted(records, key=lambda item: (-len(item["scores"]), item["retry"])):
        if not slots >= (own := {(record["trial"], test) for test in record["scores"]}):
            slots |= own
            sizes[len(own)] += 1

    records += rng.choices(records, k=5)
    summary = survey_records(rng.sample(records, len(records)), rng.randint(1, 3)).summary

    assert summary.worker_counts_by_size == sizes
    assert summary.retry_worker_count == 25 - sizes.total()
    assert summary.total_test_count == sum(len(item["scores"]) for item in records[:25])


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("gaps", "expected_gaps"), [(["b", None], []), (["b", "aa"], ["b"]), (["b", "a"], ["a"])]
)
@pytest.mark.parametrize("has_scores", [False, True])
def test_marks_are_those_of_the_smallest_copy(gaps, expected_gaps, step, has_scores):
    mean = {"worker_id": "w", "estimate": 1, "precision": 1, "sample_count": 2, "evidence": [*"ab"]}
    record = build_record("w", "ab") if has_scores else mean
    copies = [record | {"metadata": gap and {"forkline_incomplete": gap}} for gap in gaps[::step]]
    index = RunIndex(0)
    index.add_batches(pack_batch(list(encode_records(copies))))
    order = index.sort_records()

    coded = run_rounds(compute_survey(index.build_columns(order)), [index.take_snapshot(order)])

    assert coded == survey_records(copies)
    assert coded.summary.marked_gaps == expected_gaps


def test_live_samples_form_one_definition_with_all_tests_and_digests():
    def describe(digests, shard_hash):
        definition = {"kind": "Inspect AI log", "task": "task"}
        fields = {"sample_digests": digests, "shard_hash": shard_hash}
        return {"imported_from": {"version": 1, "definition": definition} | fields}

    records = [
        build_record("w", [f"t{n}"], trial=trial, metadata=describe({f"k{n}": "d"}, f"hash-{n}"))
        for n in range(50)
        for trial in "01"
    ]
    [(_, _, tests, digests)] = survey_records(records).imports.groups
    assert (len(tests), digests) == (50, {(f"k{n}", "d") for n in range(50)})

    records.append(build_record("w", "a", metadata=describe([], None)))
    assert "sample_digests" in survey_records(records).import_error
    assert not survey_records([build_record("w", "a", metadata={"imported_from": "s3"})]).imports


@pytest.mark.parametrize("score", [None, 0.5, 1 / 3, 1])
def test_imported_scores_are_read_from_coded_batches(tmp_path, score):
    for name in "ab":
        rows = [f"{name}{index},{score if index % 2 else 0}" for index in range(40)]
        (tmp_path / f"{name}.csv").write_text("\n".join(["id,score", *rows]).replace("None", ""))
    with FileSet([tmp_path], ImportOptions(), print) as files:
        records = list(files.iterate_records())
    index = RunIndex(fixed_mask=0, partition=0, partition_count=1)
    index.add_batches(pack_coded_batch(records))
    order = index.sort_records()
    survey = run_rounds(compute_survey(index.build_columns(order)), [index.take_snapshot(order)])
    assert survey.imports == survey_records(records).imports
