"""Every sample of an input becomes a score, a null or a refusal."""

import cProfile
import gzip
import math
import random
import statistics
from collections import Counter, defaultdict
from pathlib import Path

import pandas as pd
import pytest
from inspect_ai.scorer import mean, scorer

import forkline
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet, ImportOptions
from forkline.records import Record
from tests.importers.harness_files import NO_METRICS, write_harness_output
from tests.importers.inspect_logs import ERROR, make_sample, make_samples, read_score

TRIAL_COLUMNS = ["task_id", "trial", "reward"]


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@scorer(metrics={"*": [mean()]})
def scripted_judge():
    async def score(state, target):
        return await read_score(state, target)

    return score


def write_table(name, columns, rows):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    frame = pd.DataFrame(rows, columns=columns)
    (frame.to_parquet if name.endswith(".parquet") else frame.to_csv)(name, index=False)
    return name


def open_files(*paths, **options):
    return FileSet(paths, ImportOptions(**options), lambda _: None)


def pool_files(*paths, **options):
    files = open_files(*paths, **options)
    return forkline.pool(files.iterate_records(), **files.get_pooling_arguments())


def count_values(files, **tags):
    """Count each value of the selected metric in the distinct records, as a run holds them."""
    files.remove_other_metrics()
    records = {item.record_id: item for item in map(Record.from_stored, files.iterate_records())}
    counts = Counter()
    for record in records.values():
        for test_id, value in record.scores.items():
            if not tags.items() <= (record.tags or {}).get(test_id, {}).items():
                continue
            (value,) = value.values() if isinstance(value, dict) else [value]
            counts.update(value if isinstance(value, list) else [value])
    return counts


@pytest.mark.parametrize("seed", range(40))
def test_rows_are_kept_however_they_are_split(seed):
    rng, rows_by_file = random.Random(seed), defaultdict(list)
    trial_count, file_count = rng.randint(1, 4), rng.choice([1, 3, 1000])
    columns = [*TRIAL_COLUMNS, "language", "worker_id"][: rng.choice([4, 5])]
    expected = {"go": Counter(), "rust": Counter()}
    for test in range(rng.randint(4, 12)):
        language = ("go", "rust")[test % 2]
        for trial in range(trial_count):
            score = rng.choice([0, 1, None] if test > 1 else [0, 1])
            expected[language][score] += 1
            tag = None if score is None and language == "go" else language
            row = f"{test}-case", trial, score, tag, f"w{rng.randrange(3)}"
            rows_by_file[rng.randrange(file_count)].append(row[: len(columns)])
    for index, rows in rows_by_file.items():
        suffix = rng.choice(["csv", "parquet"])
        write_table(f"output/{index}.{suffix}", columns, rng.sample(rows, len(rows)))
    files = open_files("output", test_columns=["task_id"], tag_columns=["language"])
    assert (count_values(files), files.gaps) == (expected["go"] + expected["rust"], [])
    files = open_files("output", test_columns=["task_id"], where={"language": "go"})
    assert count_values(files, language="go") == expected["go"]


@pytest.mark.parametrize("seed", range(3))
def test_epochs_of_an_inspect_log_are_kept(write_log, seed):
    rng = random.Random(seed)
    choices = [({"correct": score, "style": 1}, score) for score in (0, 1)]
    choices += [({"correct": math.nan, "style": style}, None) for style in (1, math.nan)]
    epochs = [rng.choices([*choices, (ERROR, None)], k=seed + 1) for _ in range(20)]
    samples = make_samples(*([value for value, _ in item] for item in epochs))
    log = write_log(samples, scorer=scripted_judge(), epochs=seed + 1, fail_on_error=False)
    files = open_files(log.location, score_key="correct")
    assert count_values(files) == Counter(score for item in epochs for _, score in item)


@pytest.mark.parametrize("seed", range(10))
def test_documents_of_a_samples_file_are_kept(seed):
    choices = [(0, 0), (True, 1), (math.nan, None), (None, None), (NO_METRICS, None)]
    pairs = random.Random(seed).choices(choices, k=30)
    write_harness_output(Path("output"), {"quiz": [value for value, _ in pairs]})
    assert count_values(open_files("output")) == Counter(score for _, score in pairs)


def test_shard_without_any_score_is_imported(write_log):
    for name, value in (("a", 1), ("b", ERROR)):
        write_log([make_sample([value], name, name)], fail_on_error=False)
        write_table(f"tables/{name}.csv", ["task_id", "score"], [(name, {"a": 1}.get(name))])
    for directory in ("logs", "tables"):
        assert pool_files(directory).missing_scores.count == 1


def test_list_is_one_score_of_its_sample(write_log):
    values = [[True], [True, False], [True, False, False, False]]
    expected = statistics.mean(map(statistics.mean, values))
    write_harness_output(Path("output"), {"parts": values}, {"parts": expected})
    write_log(make_samples(*([value] for value in values)))
    assert pool_files("output").estimate == pytest.approx(expected)
    assert pool_files("logs", ignore_reported_score=True).estimate == pytest.approx(expected)


@pytest.mark.parametrize(
    "groups", [{}, {"all": ["a", "b", "c"]}, {"all": ["ab", "c"], "ab": ["a", "b"]}]
)
def test_harness_run_without_one_of_its_files_is_partial(groups):
    values = {task: [1] for task in "abc"}
    paths = write_harness_output(Path("output"), values, {"ab": 1}, groups)
    assert not open_files("output").gaps + open_files(*paths[:2]).gaps
    for name in ("c", "b, c"):
        paths.pop().unlink()
        (gap,) = open_files("output").gaps
        assert gap.endswith(f"lacks the files of {name}")


@pytest.mark.parametrize(("task", "gap_count"), [("law", 1), ("math", 0)])
def test_harness_run_without_any_samples_file_is_partial_unless_it_was_repeated(task, gap_count):
    write_harness_output(Path("output"), {"math": [1, 0]})
    (path,) = write_harness_output(Path("output/second"), {task: [0, 0]})
    path.unlink()
    for paths in ["output"], Path("output").rglob("*.json*"):
        gaps = open_files(*paths).gaps
        assert [gap.endswith("lacks the files of law") for gap in gaps] == [True] * gap_count


@pytest.mark.parametrize("is_compressed", [True, False])
def test_truncated_samples_file_is_partial_without_a_plain_results_file(is_compressed):
    (path,) = write_harness_output(Path("output"), {"quiz": [1, 1]})
    path.write_text(path.read_text().splitlines()[0])
    (results,) = path.parent.glob("results*")
    if is_compressed:
        Path(f"{results}.gz").write_bytes(gzip.compress(results.read_bytes()))
    results.unlink()
    (gap,) = open_files("output").gaps
    assert ("1 of the 2 samples" if is_compressed else "--ignore-reported-score") in gap


def test_directory_holds_a_log_with_a_prefixed_name(write_log):
    for name in "ab":
        path = Path(write_log([make_sample([1], name, name)], log_format="json").location)
    path.rename(path.with_name(f"host2_{path.name}"))
    assert count_values(open_files("logs")) == {1: 2}


def test_small_files_keep_the_tags_of_large_ones():
    rows = [(f"{index}-case", ("go", "rust")[index % 2], int(index < 20)) for index in range(22)]
    for name, part in (("large", rows[:20]), ("small", rows[20:])):
        write_table(f"output/{name}.csv", ["test_id", "language", "passed"], part)
    result = forkline.pool(open_files("output").iterate_records(), where={"language": "go"})
    assert result.estimate == 10 / 11


def test_scored_row_without_the_tag_of_its_test_needs_an_option():
    write_table("a.csv", [*TRIAL_COLUMNS, "suite"], [("t", 0, 1, "a"), ("t", 1, 0, None)])
    with pytest.raises(InvalidRecordError, match=r"line 3.*--tag-column suite"):
        open_files("a.csv", where={"suite": "a"})
    assert pool_files("a.csv", where={"suite": "a"}, tag_columns=["suite"]).estimate == 0.5
    assert pool_files("a.csv", where={"suite": "a"}, repeat_columns=["suite"]).estimate == 1


RETRIED_ROWS = [("a", 2, 0.75), ("a", 1, 0.25), ("b", 1, 0.75), ("c", 2, 1), ("c", 1, 0.5)]


@pytest.mark.parametrize(("column", "prefix"), [("retry", ""), ("round", ""), ("attempt", "try-")])
def test_repeats_are_ordered_by_their_numbers(column, prefix):
    rows = [(test, f"{prefix}{number}", score) for test, number, score in RETRIED_ROWS]
    write_table("a.csv", ["task_id", column, "score"], rows)
    assert pool_files("a.csv", repeat_columns=[column]).estimate == 0.5


def test_numbered_retries_keep_their_order_across_files_and_workers():
    rows = [(*row, f"w{index}") for index, row in enumerate(RETRIED_ROWS)]
    write_table("workers.csv", [*TRIAL_COLUMNS, "worker_id"], rows)
    for number in (1, 2):
        rows = [row for row in RETRIED_ROWS if row[1] == number]
        write_table(f"rounds/{number}.csv", TRIAL_COLUMNS, rows)
    for path in ("workers.csv", "rounds"):
        assert pool_files(path).estimate == 0.5
    assert "1 to 2 attempts" in open_files("workers.csv").gaps[0]
    assert pool_files("rounds").missing_scores.count == 1


def test_number_that_names_a_sandbox_drops_no_score():
    for trial in range(3):
        rows = [(test, trial, 1) for test in ("shared", f"private-{trial}")]
        write_table(f"output/{trial}.csv", TRIAL_COLUMNS, rows)
    files = open_files("output")
    assert (count_values(files), files.gaps) == ({1: 6}, [])


def test_trials_that_a_queue_spread_over_workers_are_complete():
    rng = random.Random(0)
    rows = [(f"t{i // 4}", i % 4, rng.randrange(2), f"w{rng.randrange(3)}") for i in range(200)]
    result = pool_files(write_table("a.csv", [*TRIAL_COLUMNS, "worker_id"], rows))
    assert (result.missing_scores, result.worker_count) == (None, 3)


def test_equal_files_beside_a_different_one_need_an_option():
    for index, score in enumerate([0, 0, 0, 1]):
        write_table(f"output/{index}.csv", ["task_id", "score"], [("sort", score)])
    with pytest.raises(ConflictError, match="--repeat-column :file"):
        open_files("output")
    assert pool_files("output", repeat_columns=[":file"]).estimate == 0.25


def test_file_column_does_not_change_when_its_directory_grows():
    record_sets = []
    for subject in ("algebra", "history"):
        write_table(f"output/{subject}/scores.csv", ["id", "score"], [(0, 1)])
        record_sets.append(
            set(open_files("output", test_columns=[":file", "id"]).iterate_records())
        )
    assert record_sets[0] < record_sets[1]


def test_partition_directories_are_columns():
    frame = pd.DataFrame({"model": ["org/a", "org/b"], "task_id": "sort", "score": [0, 1]})
    frame.to_parquet("scores.parquet", partition_cols=["model"])
    with pytest.raises(ConflictError, match="different models"):
        open_files("scores.parquet")
    assert count_values(open_files("scores.parquet", where={"model": "org/b"})) == {1: 1}


SECTION_ROWS = [(f"{index}-case", 0, int(index % 4 > 0)) for index in range(40)]


@pytest.mark.parametrize(
    ("name", "rows", "message"),
    [
        ("a.csv", [("1.23457e+09", 0, 1)], "rounded"),
        ("a.parquet", [(2.0**60, 0, 1)], "rounded"),
        ("a.csv", [("a", 0, 1), ("a", 1, 0)] * 2, "line 2 and line 4"),
        ("a.csv", [("a", 0, "801,5"), ("b", 0, "2.100")], "thousands separator"),
        ("a.csv", [*SECTION_ROWS[:20], ("Teil 1", 0, 15), *SECTION_ROWS[20:]], "line 22.*summary"),
    ],
)
def test_table_with_merged_or_extra_samples_is_refused(name, rows, message):
    with pytest.raises(InvalidRecordError, match=message):
        open_files(write_table(name, TRIAL_COLUMNS, rows))


@pytest.mark.parametrize(
    ("index", "evidence"),
    [
        ([1000, 1001], {"observation": ["transcript"]}),
        (pd.MultiIndex.from_tuples([("a", 0), ("a", 1)]), {"prompt": ["system"]}),
        (["a", "b"], ["model-7"]),
        ([1, 2], iter(["a", "b"])),
    ],
)
def test_series_does_not_lose_its_tests(index, evidence):
    with pytest.raises(InvalidRecordError, match=r"scores|evidence"):
        Record.from_scores(pd.Series([0, 1], index), evidence, worker_id="w")


def test_half_credit_is_no_summary():
    rows = [(f"{index}-case", score) for index, score in enumerate([0, 1] * 10 + [0.5])]
    assert count_values(open_files(write_table("a.csv", ["task_id", "score"], rows)))[0.5] == 1


def test_tables_with_different_metric_columns_need_a_declaration():
    for metric, score in ("resolved", 0), ("timeout", 1):
        write_table(
            f"tables/{metric}.csv", ["task_id", "metric", "value"], [(f"t{score}", metric, score)]
        )
    with pytest.raises(ConflictError, match="the metrics resolved, timeout"):
        open_files("tables")
    assert pool_files("tables", metric="score").estimate == 0.5


@pytest.mark.parametrize("test_format", ["q{}", "{}-case"])
def test_function_calls_grow_linearly_with_the_number_of_tables(test_format):
    def count_calls(file_count):
        for index in range(file_count):
            rows = [(test_format.format(bit), index >> bit & 1) for bit in range(8)]
            write_table(f"output/{index}.csv", ["test_id", "score"], rows[index % 2 :])
        with cProfile.Profile() as profile:
            assert len(open_files("output", repeat_columns=[":file"]).logs) == file_count
        return sum(entry.callcount for entry in profile.getstats())

    assert 4.2 * count_calls(50) > count_calls(200)
