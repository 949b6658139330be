"""A table as real tools write it gives the right mean and test count, or a refusal with a remedy.

Unless a case says otherwise, 15 of 20 tests pass.
"""

import csv
import statistics
from collections import defaultdict
from pathlib import Path

import duckdb
import pandas as pd
import pytest

from forkline.errors import ForklineError
from forkline.importers import FileSet, ImportOptions
from forkline.records import Record

PASSED = [int(index % 4 > 0) for index in range(20)]
EXPECTED = (0.75, 20)
TESTS = pd.DataFrame({"task_id": [f"t{index}" for index in range(20)], "reward": PASSED})
NAMED_TESTS = TESTS.assign(task_id=[f"{letter}-sort" for letter in "abcdefghijklmnopqrst"])
NUMBERED_TESTS = TESTS.assign(task_id=range(20))
FIRST_TRIAL, SECOND_TRIAL = (NUMBERED_TESTS.assign(trial=trial) for trial in (0, 1))
TRIALS = TESTS.merge(pd.DataFrame({"trial": range(3)}), how="cross")
ATTEMPT_IDS = [f"{index * 2654435761 % 2**32:x}z" for index in range(len(TRIALS))]
FAILING = TESTS.assign(reward=0)


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def to_csv(frame, **options):
    return frame.to_csv(**{"index": False} | options)


def to_parquet(frame):
    return frame.to_parquet()


def stack(column, first, second):
    """Return the rows of `TESTS` and of `FAILING`, told apart by `column`."""
    return pd.concat([TESTS.assign(**{column: first}), FAILING.assign(**{column: second})])


def list_records(files, **options):
    """Import a directory with `files`: one content, or contents by name."""
    for name, content in (files if isinstance(files, dict) else {"scores.csv": files}).items():
        content = to_csv(content) if isinstance(content, pd.DataFrame) else content
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_bytes(content.encode() if isinstance(content, str) else content)
    with FileSet(["."], ImportOptions(**options), lambda _: None) as file_set:
        file_set.remove_other_metrics()
        return list(map(Record.from_stored, file_set.iterate_records()))


def compute_mean_and_test_count(files, **options):
    repeats = defaultdict(list)
    for record in list_records(files, **options):
        for test_id, value in record.scores.items():
            (value,) = value.values() if isinstance(value, dict) else [value]
            repeats[test_id] += value if isinstance(value, list) else [value]
    return statistics.mean(map(statistics.mean, repeats.values())), len(repeats)


READABLE_TABLES = {
    "trials": TRIALS,
    "pandas-index": TRIALS.to_csv(),
    "pandas-index-saved-twice": TRIALS.rename_axis("Unnamed: 0").to_csv(),
    "pandas-shuffled-parquet": TRIALS.sample(frac=1, random_state=0).to_parquet(),
    "r-quoted": TRIALS.to_csv(quoting=csv.QUOTE_ALL),
    "camel-case": TRIALS.rename(columns={"task_id": "taskId", "trial": "trialIndex"}),
    "trial-name": TRIALS.assign(trial_name=ATTEMPT_IDS),
    "one-trial-name-each": TESTS.assign(trial_name=ATTEMPT_IDS[:20]),
    "task-name": TRIALS.rename(columns={"task_id": "task_name"}),
    "id-and-question": TESTS.rename(columns={"task_id": "id"}).assign(question=NAMED_TESTS.task_id),
    "constant-task": TESTS.rename(columns={"task_id": "doc_id"}).assign(task="quiz"),
    "constant-run-and-agent": TRIALS.assign(run="r1", agent="a", model="m"),
    "subject": TESTS.rename(columns={"task_id": "id"}).assign(subject=["a", "b"] * 10),
    "cost-without-repeats": TESTS.assign(cost=range(20)),
    "text-result": TESTS.assign(result="some output"),
    "floats": to_csv(FIRST_TRIAL) + to_csv(SECOND_TRIAL.astype(float), header=False),
    "decimal-comma-ids": to_csv(FIRST_TRIAL, sep=";")
    + to_csv(SECOND_TRIAL.astype(float), sep=";", decimal=","),
    "measurements-of-trials": TRIALS.assign(cost=range(60), answer=ATTEMPT_IDS),
    "metadata-rows": "Model,m1\nDate,2026-01-01\n\n" + to_csv(TRIALS),
    "function-named-sum": NAMED_TESTS.replace({"c-sort": "sum", "e-sort": "running total"}),
    "multiline-csv": TESTS.assign(answer='Hello, world\nand "1", 0'),
    "multiline-tsv": to_csv(TESTS.assign(answer='"def f():\n\treturn 1"'), sep="\t"),
    "inch-marks-tsv": "task_id\tanswer\treward\n"
    + "".join(f't{index}\t5" disk\t{score}\n' for index, score in enumerate(PASSED)),
    "shards": {"a.csv": NUMBERED_TESTS[:8], "nested/b.parquet": to_parquet(NUMBERED_TESTS[8:])},
    "copy": {"a.csv": NUMBERED_TESTS, "b.CSV": NUMBERED_TESTS},
    "file-for-each-seed": {
        "a.csv": NUMBERED_TESTS.assign(seed=1, reward=[1, 0] * 10),
        "b.csv": NUMBERED_TESTS.astype(float).assign(seed=2, reward=1),
    },
    "hidden-and-other-files": {"a.csv": TESTS, ".old/a.csv": FAILING, "README.md": "# Scores"},
    "records-and-table": {
        "a.csv": TESTS[1:],
        "b.jsonl": '{"worker_id": "w", "scores": {"t0": 0}}',
    },
}


@pytest.mark.parametrize("files", READABLE_TABLES.values(), ids=READABLE_TABLES)
def test_table_with_one_reading_needs_no_option(files):
    assert compute_mean_and_test_count(files) == EXPECTED


SUBJECTS = {"algebra": NUMBERED_TESTS[:12], "history": NUMBERED_TESTS[12:].assign(task_id=range(8))}
BY_FILE = {"test_columns": [":file", "task_id"]}
# The files, a pattern of the refusal, and the options with which they give `EXPECTED`.
AMBIGUOUS_TABLES = {
    **{
        f"{attempt}-beside-{test}": (
            TRIALS.drop(columns="trial")
            .rename(columns={"task_id": test})
            .assign(**{attempt: ATTEMPT_IDS}),
            f"'({attempt}|{test})' .* or '({attempt}|{test})' .*--test-column",
            {"test_columns": [test]},
        )
        for attempt, test in [
            *(("id", "task_name"), ("id", "task_id"), ("id", "env_name"), ("id", "challenge")),
            *(("id", "prompt"), ("sample_id", "id"), ("sample_id", "problem_id")),
        ]
    },
    "random-id-beside-any-column": (
        TRIALS.drop(columns="trial")
        .rename(columns={"task_id": "kata"})
        .assign(id=[f"{item[:-1]:0>8}" for item in ATTEMPT_IDS]),
        "'id' .* or 'kata' .*--test-column",
        {"test_columns": ["kata"]},
    ),
    "one-of-two-runs-in-files": (
        {"a.csv": TESTS.assign(run="a"), "b.csv": FAILING.assign(run="b")},
        "--where run=VALUE",
        {"where": {"run": "a"}},
    ),
    "attempt-id-beside-trial": (
        TRIALS.rename(columns={"task_id": "kata"}).assign(instance_id=ATTEMPT_IDS),
        "'trial' has several values, but no 'instance_id'.*--test-column.*--retry-column trial",
        {"test_columns": ["kata"], "repeat_columns": ["instance_id"]},
    ),
    **{
        f"two-of-{column}": (
            stack(column, "a", "b"),
            f"differ in {column}: .*--where {column}=VALUE",
            {"where": {column: "a"}},
        )
        for column in ("run", "run_id", "filter", "variant", "measure", "judge", "prompt_version")
    },
    **{
        f"two-of-{column}": (stack(column, "a", "b"), "different models", {"where": {column: "a"}})
        for column in ("agent", "adapter", "agent_name", "checkpoint")
    },
    "two-agents-of-one-model": (
        stack("agent", "a", "b").assign(model="m"),
        "'a@m'.*'b@m'",
        {"where": {"agent": "a"}},
    ),
    "two-temperatures": (
        to_parquet(stack("temperature", 0.0, 0.7)),
        "temperature",
        {"where": {"temperature": "0.0"}},
    ),
    "empty-and-set-column": (stack("tuning", "a", None), "tuning", {"where": {"tuning": "a"}}),
    "runs-with-distinct-trials": (
        stack("run", "a", "b").assign(trial=[0] * 20 + [1] * 20),
        "differ in run",
        {"where": {"run": "a"}},
    ),
    "metric-name": (stack("metric_name", "em", "cost"), "--metric.*'cost', 'em'", {"metric": "em"}),
    "metric-and-scorer": (
        stack("scorer", "a", "b").assign(metric="accuracy"),
        "differ in scorer",
        {"where": {"scorer": "a"}},
    ),
    "replicate-files": (
        {"a.csv": TESTS.assign(reward=[1, 0] * 10), "b.csv": TESTS.assign(reward=1)},
        "two models, use `forkline compare`.*--repeat-column :file",
        {"repeat_columns": [":file"]},
    ),
    "unnumbered-attempts": (
        TRIALS.drop(columns="trial"),
        "line 2 and line 3 have the same test 't0'.*if it is a copy.*--repeat-column :row",
        {"repeat_columns": [":row"]},
    ),
    "runs-in-files": (
        {"a.csv": TESTS.assign(run="a"), "b.csv": TESTS.assign(run="b")},
        r"a\.csv: .*run 'a' at line 2 and 'b' at line 2 of b\.csv",
        {"repeat_columns": ["run"]},
    ),
    "metrics-in-files": (
        {"a.csv": FIRST_TRIAL, "b.csv": SECOND_TRIAL.rename(columns={"reward": "accuracy"})},
        "'reward' and 'accuracy'.*--metric score",
        {"metric": "score"},
    ),
    "subject-files-with-column": (
        {f"{name}.csv": frame.assign(subject=name) for name, frame in SUBJECTS.items()},
        "--test-column subject --test-column task_id",
        {"test_columns": ["subject", "task_id"]},
    ),
    "subject-files": (
        {f"{name}.csv": frame for name, frame in SUBJECTS.items()},
        "--test-column :file --test-column task_id",
        BY_FILE,
    ),
    "subject-directories-of-equal-size": (
        {
            "algebra/scores.csv": NUMBERED_TESTS[:10],
            "history/scores.csv": NUMBERED_TESTS[10:].assign(task_id=range(10)),
        },
        "same numbers",
        BY_FILE,
    ),
    "subject-files-with-prefix": (
        {"a.csv": TESTS[:12], "b.csv": TESTS[12:].assign(task_id=TESTS.task_id[:8].to_list())},
        "same numbers",
        BY_FILE,
    ),
    "numbered-replicate-files": (
        {
            "a.csv": NUMBERED_TESTS.assign(reward=[1, 0] * 10),
            "b.csv": NUMBERED_TESTS.assign(reward=1),
        },
        "--repeat-column :file",
        {"repeat_columns": [":file"]},
    ),
    "row-ids-that-continue-in-a-file": (
        {
            f"{start}.csv": TESTS.rename(columns={"task_id": "task"}).assign(
                id=range(start, start + 20)
            )
            for start in (0, 20)
        },
        "'id' and 'task' both may name the test",
        {"test_columns": ["task"]},
    ),
    "status-beside-score": (
        TESTS.rename(columns={"reward": "f1"}).assign(success=True),
        "'success', 'f1'.*--score-column",
        {"score_columns": ["f1"]},
    ),
    "data-row-with-header-words": (
        TESTS.rename(columns={"reward": "em"}).assign(split="test", status="success"),
        "--score-column.*'task_id', 'em'",
        {"score_columns": ["em"]},
    ),
    "data-row-of-words-only": (
        pd.DataFrame({"name": TESTS.task_id, "split": "test", "verdict": PASSED}).replace(
            {0: "fail", 1: "pass"}
        ),
        "header has 'name', 'split', 'verdict'",
        {"test_columns": ["name"], "score_columns": ["verdict"]},
    ),
    "last-test-named-mean": (
        NAMED_TESTS.replace({"t-sort": "mean"}),
        "line 21: .*--no-summary-rows",
        {"no_summary_rows": True},
    ),
}


@pytest.mark.parametrize(
    ("files", "message", "options"), AMBIGUOUS_TABLES.values(), ids=AMBIGUOUS_TABLES
)
def test_table_with_several_readings_needs_an_option(files, message, options):
    with pytest.raises(ForklineError, match=message):
        list_records(files)
    assert compute_mean_and_test_count(files, **options) == EXPECTED


def insert_line(frame, index, line):
    lines = to_csv(frame).splitlines(keepends=True)
    return "".join([*lines[:index], f"{line}\n", *lines[index:]])


GRADED_TESTS = NAMED_TESTS.assign(reward=[index / 23 for index in range(20)])
SUMMARY_ROWS = {
    "total-and-rate": to_csv(TESTS) + "Total,15\nPass rate,75%\n",
    "first-row": insert_line(TESTS, 1, "Overall,0.75"),
    "subtotal": insert_line(TESTS, 9, "algebra Total,6"),
    "all-passed": to_csv(TESTS.assign(reward=1)) + "ALL,1\n",
    "bold": to_csv(TESTS) + "**Average**,0.75\n",
    "german-sum": to_csv(NAMED_TESTS) + "Summe,15\n",
    "french-mean": to_csv(NAMED_TESTS) + "Moyenne,0.75\n",
    "percent-points": to_csv(TESTS) + "Quote,75\n",
    "failure-count": to_csv(TESTS) + "Failures,5\nRuns,20\n",
    "numbered-label": to_csv(TESTS) + "pass@1,0.75\n",
    "appended-by-index": to_csv(NUMBERED_TESTS) + "20,15\n",
    "graded-mean": to_csv(GRADED_TESTS) + f"Schnitt,{GRADED_TESTS.reward.mean():.4f}\n",
    "graded-sum": to_csv(GRADED_TESTS) + f"Gesamt,{GRADED_TESTS.reward.sum():.2f}\n",
    "pivot-margins": TRIALS.pivot_table("reward", "task_id", margins=True).to_csv(),
    "mean-of-trials": insert_line(TRIALS, 4, "t0,0,mean"),
    "parquet": to_parquet(pd.concat([TESTS, pd.DataFrame({"task_id": ["TOTAL"], "reward": 15})])),
}


@pytest.mark.parametrize("content", SUMMARY_ROWS.values(), ids=SUMMARY_ROWS)
def test_summary_row_is_refused(content):
    with pytest.raises(ForklineError, match=r"(line|row) \d+: .* looks like a summary"):
        list_records(content)


def join_unquoted(delimiter, answers):
    rows = [(f"t{index}", answers.get(index, "a"), str(x)) for index, x in enumerate(PASSED)]
    return "\n".join(map(delimiter.join, [("task_id", "answer", "score"), *rows]))


GRADES = "task_id,grade\na,A\nb,B\nc,C\n"
REFUSED_TABLES = {
    **{
        f"unquoted-{name}": (join_unquoted(delimiter, answers), {}, "line 5: a quote joins")
        for name, delimiter, answers in [
            ("tsv", "\t", {3: '"cut off', 12: 'ends"'}),
            ("csv", ",", {3: '"cut off', 12: 'ends"'}),
            ("adjacent", "\t", {3: '"', 4: '"'}),
            ("closed-within-a-cell", "\t", {3: '"cut off', 19: 'a 5" disk'}),
        ]
    },
    "no-header": ("t0,test,success,1\nt1,test,success,0\n", {}, "may lack a header"),
    "header-sorted-among-rows": ("a,1\nb,0\ntask_id,score\nz,1\n", {}, "header has 'a', '1'"),
    "keys-of-concat": (
        pd.concat([TESTS, FAILING], keys=[1, 2]).to_csv(),
        {},
        "differ in column 1",
    ),
    "rounded-ids": ("id,score\n1.23457E+15,1\n1.23457E+15,0\n", {}, "rounded by a spreadsheet"),
    "leading-zeros": ({"a.csv": "id,score\n007,1", "b.csv": "id,score\n7,0"}, {}, "'007'.*'7'"),
    "composed-accent": (
        {"a.csv": "id,score\n\xe9,1", "b.csv": "id,score\ne\u0301,0"},
        {},
        "spell them alike",
    ),
    "empty-selection": (TRIALS, {"where": {"trial": "9"}}, "--where selects no row"),
    "grade-c": (GRADES, {"score_values": {"A": 4, "B": 3}}, "line 4: .*--score-value.*'C'"),
    "none-beside-own-scale": ("id,score\na,low\nb,none\n", {"score_values": {"low": 1}}, "'none'"),
    "inverted-words": ("id,score\na,yes\nb,no\n", {"score_values": {"yes": 0}}, "'no'"),
    "inverted-bools": (
        to_parquet(TESTS.astype({"reward": bool})),
        {"score_values": {"False": 1}},
        "row 2: .*--score-value",
    ),
    **{
        f"option-{name}": (TRIALS, {name: value}, f"--{name.replace('_', '-')} applies")
        for name, value in [
            *(("reducer", "max"), ("filter", "strict"), ("scorer", "a"), ("score_key", "a")),
            *(("test_id", "name"), ("ignore_reported_score", True)),
        ]
    },
    "table-option-for-records": (
        {"a.jsonl": '{"worker_id": "w", "scores": {"t0": 0}}'},
        {"score_columns": ["cost"]},
        "--score-column applies to none",
    ),
    "logs-beside-tables": ({"a.eval": "", "b.csv": TESTS}, {}, r"eval logs and also b\.csv"),
    "spreadsheet-in-directory": (
        {"a.csv": TESTS, "b.xlsx": b"PK\x03\x04 [Content_Types].xml"},
        {},
        "spreadsheet",
    ),
}


@pytest.mark.parametrize(
    ("files", "options", "message"), REFUSED_TABLES.values(), ids=REFUSED_TABLES
)
def test_table_is_refused(files, options, message):
    with pytest.raises(ForklineError, match=message):
        list_records(files, **options)


def test_own_scale_replaces_the_built_in_words():
    assert compute_mean_and_test_count(GRADES, score_values={"A": 4, "B": 3, "C": 2}) == (3, 3)


def test_repeats_are_in_the_order_of_their_attempts():
    (record,) = list_records("test,attempt,score\nt,10,1\nt,2,0\nt,3,\n")
    assert record.scores == {"t": [0, None, 1]}


@pytest.mark.parametrize(
    "value",
    ["interval 3 second", "[interval 3 second]", "{'time': interval 1 day}", "uuid()", "now()"],
)
def test_parquet_column_of_any_type_is_harmless(value, capfd):
    rows = "select i as task_id, i % 4 > 0 as score, {} as extra from range(20) t(i)"
    duckdb.sql(f"copy ({rows.format(value)}) to 'scores.parquet'")
    assert compute_mean_and_test_count({}) == EXPECTED
    assert not capfd.readouterr().err
    if "interval" in value:
        with pytest.raises(ForklineError, match="'extra' has an unreadable type"):
            list_records({}, score_columns=["extra"])


def test_export_declares_its_columns():
    header = "worker_id,lineage,execution,test_id,metric,repeat,score,task,correct\n"
    rows = "w,,0,7,score,0,1,a,1\nw,,0,7.0,score,0,0,a,\n"
    rows += "w,,1,7.0,score,0,,a,1\nw,,1,Total,score,0,1,b,\n"
    scores = [record.scores for record in list_records(header + rows)]
    assert scores == [{"7": 1, "7.0": 0}, {"7.0": None, "Total": 1}]


def test_export_keeps_a_tag_whose_values_do_not_repeat():
    header = "worker_id,lineage,execution,test_id,metric,repeat,score,repo\n"
    (record,) = list_records(header + "w,,0,a,score,0,1,x\nw,,0,b,score,0,0,z\n")
    assert record.tags == {"a": {"repo": "x"}, "b": {"repo": "z"}}


def test_incomplete_export_has_a_gap():
    list_records(TESTS.assign(part=["a", "b"] * 10, forkline_incomplete=["no seal", None] * 10))
    assert FileSet(["scores.csv"], ImportOptions(where={"part": "b"})).gaps == [
        "scores.csv: no seal"
    ]
