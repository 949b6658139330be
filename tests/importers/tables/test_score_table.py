"""Score tables as people save them give the clean table's result, or name the cause."""

import gzip
import io
import sys

import pandas as pd
import pytest

from forkline import compare, pool
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet, ImportOptions, read_records
from forkline.records import Record, record_limits
from tests.importers.joined_records import join_trials

CLEAN = "task_id,trial,reward,repo\n1,0,1,x\n1,1,0.5,x\né 2,0,0,x\né 2,1,0,x\n"
SCORES = {"1": [1, 0.5], "é 2": [0, 0]}


@pytest.fixture
def open_table(tmp_path):
    def open_(content, name="scores.csv", **options):
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return FileSet([tmp_path / name], ImportOptions(**options), pytest.fail)

    return open_


def list_records(files):
    return [Record.from_stored(stored) for stored in files.iterate_records()]


@pytest.mark.parametrize(
    "content",
    [
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", ";").replace("0.5", "0,5"),
        CLEAN.replace(",", " | "),
        CLEAN.replace("\n", "\r"),
        "\ufeffsep=,\r\n" + CLEAN.replace("\n", "\r\n"),
        "[draft] Scores; nightly,,,\nreward by task\n,,,\n" + CLEAN,
        "\n" + CLEAN.replace("\n", "\n\n,,,\n"),
        CLEAN.replace("\n", ",,\n"),
        CLEAN.replace("task_id", "Task ID").replace("reward", " Reward "),
        CLEAN.replace("1,0,1", '"1", "0", "TRUE"').replace("0.5", "50%").replace("0,x", "fail,x"),
        CLEAN.replace("é 2,0", "task_id,trial,reward,repo\né 2,0"),
        CLEAN.encode("utf-16"),
        gzip.compress(CLEAN.encode()),
        pd.read_csv(io.StringIO(CLEAN), dtype={"repo": "category"}).to_parquet(),
        gzip.compress(pd.read_csv(io.StringIO(CLEAN)).to_parquet(compression="zstd")),
    ],
    ids=[
        *("tabs", "decimal-comma", "pipes", "cr", "bom", "title", "empty-rows", "empty-columns"),
        *("header-case", "words", "concatenated", "utf-16", "gzip", "parquet", "parquet-gzip"),
    ],
)
def test_saved_table_gives_the_record_of_the_clean_table(open_table, content):
    expected = join_trials(open_table(CLEAN).iterate_records())
    assert (expected.scores, expected.tags["1"]) == (SCORES, {"repo": "x"})
    assert list_records(open_table(content)) == list_records(open_table(CLEAN))


def test_table_is_recognized_without_a_suffix(open_table, monkeypatch):
    monkeypatch.setattr(sys, "stdin", io.TextIOWrapper(io.BytesIO(gzip.compress(CLEAN.encode()))))
    assert list_records(FileSet(["-"])) == list_records(open_table(CLEAN, "scores"))


def test_options_name_the_columns(open_table):
    text = "suite,n,ok,usd,host,top,fork,lang\na,1,1,0.5,h1,s,f1,go\nb,1,0,,h2,s,f2,c\n"
    files = open_table(
        text,
        test_columns=["suite", "n"],
        score_columns=["ok", "usd"],
        worker_column="host",
        lineage_columns=["top", "fork"],
        tag_columns=["lang"],
    )
    assert (files.get_pooling_arguments(), files.gaps) == ({"metric": "ok"}, [])
    fields = [record.to_dict() | {"metadata": None} for record in list_records(files)]
    assert list(map(Record.from_dict, fields)) == [
        Record(
            "h1",
            lineage=["s", "f1"],
            scores={"a/1": {"ok": 1, "usd": 0.5}},
            tags={"a/1": {"lang": "go", "suite": "a"}},
        ),
        Record(
            "h2",
            lineage=["s", "f2"],
            scores={"b/1": {"ok": 0, "usd": None}},
            tags={"b/1": {"lang": "c", "suite": "b"}},
        ),
    ]


def test_long_text_can_name_a_test_or_a_cluster(open_table):
    rows = "".join(f"{'q' * 2000}{index},1,{'p' * 2000}{index // 2}\n" for index in range(4))
    (record,) = list_records(open_table(f"question,score,passage\n{rows}", cluster_by="passage"))
    assert (len(record.scores), len({tags["passage"] for tags in record.tags.values()})) == (4, 2)


def test_parquet_types_are_read(open_table):
    columns = {"test_id": [1.0, 2.0], "score": [[True, False], [True]], "lineage": [["s", "f"]] * 2}
    (record,) = list_records(open_table(pd.DataFrame(columns).to_parquet()))
    assert (record.scores, record.lineage) == ({"1": [1, 0], "2": 1}, ["s", "f"])


def test_row_for_each_metric_is_not_a_repeat(open_table):
    text = "id,metric,value\nt,solved,1\nt,cost,30\n"
    with pytest.raises(InvalidRecordError, match=r"--metric.*'cost', 'solved'"):
        open_table(text)
    (record,) = list_records(open_table(text, metric="cost"))
    assert record.scores == {"t": {"cost": 30, "solved": 1}}


def test_rows_of_different_models_are_not_pooled(open_table):
    text = "model,test,score\na,t,1\nb,t,0\n"
    with pytest.raises(ConflictError, match=r"'a'.*'b'.*--where"):
        open_table(text)
    assert list_records(open_table(text, where={"model": "b"}))[0].scores == {"t": 0}
    assert len(list_records(open_table(text, allow_mixed_models=True))) == 2


def test_row_without_a_score_is_null(tmp_path):
    path, diagnostics = tmp_path / "scores.csv", []
    path.write_text("test,worker,score\na,w,1\nb,w,\nc,v,N/A\nd,w,skipped\n")
    files = FileSet([path], ImportOptions(score_values={"skipped": None}), diagnostics.append)
    assert [record.scores for record in list_records(files)] == [{"a": 1, "b": None}, {"c": None}]
    assert (files.gaps, diagnostics) == (
        [],
        [f"{path}: rows have no score and count as missing: line 3, line 4"],
    )


def test_table_past_the_limits_of_a_record_is_split(open_table, monkeypatch):
    monkeypatch.setattr(record_limits, "MAX_IDS_PER_RECORD", 2)
    records = list_records(open_table("test,score\n" + "".join(f"t{i},1\n" for i in range(7))))
    assert sorted(record.sample_count for record in records) == [1, 2, 2, 2]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("name,score\na,1\n", r"--test-column.*'name', 'score'"),
        ("test,points\na,1\n", r"--score-column.*'test', 'points'"),
        ("test,score,correct\na,1,1\n", "several columns hold a score"),
        ("test,score,score\na,1,1\n", "several columns"),
        ("test,score\n", "no row has a score"),
        ("test,score\na,high\n", r"line 2: score must be .*--score-value.*'high'"),
        ("test,score\na,inf\n", "line 2: score must be a finite number"),
        ("test,score\n,1\n", "line 2: column 'test' is empty"),
        ("test,score\na,0,5\n", "line 2: the header has 2 cells, but this row has 3"),
        ("test,score,repo\na,1,x\nb,1", "line 3: the header has 3 cells"),
        ('test,score,note\na,1,"open\nb,0,x\n', "line 2: .*quot"),
        ("test;score\na;1,250\n", "line 2: .*decimal comma or a thousands separator"),
        ("test,score\na,1\nb,1\nTotal,2\n", "line 4: .*'Total' looks like a summary"),
        ("task,sample_id,score\na,1,1\nb,1,0\n", "--test-column task --test-column sample_id"),
        ("id,task,trial,score\n1,a,0,1\n2,a,1,0\n", "'id' .* or 'task' .*--test-column"),
        (CLEAN.encode("cp1252"), "line 4: the text is not UTF-8"),
        (gzip.compress(CLEAN.encode())[:-9], "gzip stream is damaged"),
        (b"PAR1 truncated", "not a readable Parquet file"),
        (b"PK\x03\x04 [Content_Types].xml", "spreadsheet; save the table as CSV"),
    ],
    ids=lambda value: value[:24] if isinstance(value, str) else "bytes",
)
def test_ambiguous_or_invalid_table_names_the_cause(open_table, content, message):
    with pytest.raises(InvalidRecordError, match=rf"scores\.csv: .*{message}"):
        open_table(content)


def test_percentage_without_its_sign_is_refused(open_table):
    with pytest.raises(InvalidRecordError, match="'52' may be a percentage, as '48%' is"):
        list_records(open_table("task_id,score\na,48%\nb,52\nc,50%\n"))


@pytest.mark.parametrize(
    "content",
    [
        "task_id,score\na,48%\nb,0.52\nc,1\nd,0\n",
        "task_id,score\na,150%\nb,1.5\n",
        "task_id,metric,score\na,score,48%\na,steps,52\n",
    ],
)
def test_percentages_beside_other_numbers_are_read_if_unambiguous(open_table, content):
    assert len(list_records(open_table(content))) == 1


def pool_lines(directory, lines):
    (directory / "a.csv").write_text("\n".join(lines) + "\n")
    return pool(read_records(directory / "a.csv"))


@pytest.mark.parametrize("index", [0, 2])
@pytest.mark.parametrize(
    ("header_end", "row_end"),
    [(",error", ","), (",error,note", ",,"), (",", ","), (",error", ",,")],
)
def test_row_that_an_unquoted_delimiter_shifts_is_refused(tmp_path, header_end, row_end, index):
    def pool_answer(answer):
        rows = [f"q{item},{answer if item == index else item},1{row_end}" for item in range(3)]
        return pool_lines(tmp_path, [f"id,answer,correct{header_end}", *rows])

    assert pool_answer('"1,000"').estimate == 1
    with pytest.raises(InvalidRecordError, match=f"line {index + 2}: the header has"):
        pool_answer("1,000")


@pytest.mark.parametrize(
    "lines",
    [
        ["id,score", "a,1", "b,0,,", "c,1,", "d,0"],
        ["id,score,error", "a,1,,,", "b,0,timeout,,"],
        ["id,score,,", "a,1", "b,0,,"],
    ],
)
def test_padded_rows_are_read(tmp_path, lines):
    assert pool_lines(tmp_path, lines).estimate == 0.5


def write_table(path, id_prefix, format_score):
    rows = (f"{id_prefix}{index},{format_score(30 + index * 7 % 41)}\n" for index in range(50))
    path.write_text("id,score\n" + "".join(rows))
    return path


@pytest.mark.parametrize("id_prefix", ["a", "b"])
def test_percentages_with_and_without_their_sign_are_refused(tmp_path, id_prefix):
    signed = write_table(tmp_path / "signed.csv", "a", "{}%".format)
    plain = write_table(tmp_path / "plain.csv", id_prefix, str)
    with pytest.raises(ConflictError, match=r"signed\.csv has percentages.* and .*plain\.csv"):
        FileSet([plain, signed], ImportOptions(repeat_columns=[":file"]))
    comparison = compare(read_records(plain), read_records(signed))
    assert comparison.verdict == "inconclusive"
    assert "percent sign" in comparison.verdict_reason


@pytest.mark.parametrize("format_score", ["{}%".format, "{}0%".format, "0.{}".format])
def test_tables_on_one_scale_are_pooled(tmp_path, format_score):
    signed = write_table(tmp_path / "signed.csv", "a", "{}%".format)
    with FileSet([signed, write_table(tmp_path / "other.csv", "b", format_score)]) as files:
        assert len(list(files.iterate_records())) == 2


TEST_IDS = [f"{index}-case" for index in range(40)]
GRADED_SCORES = [index * 37 % 101 / 101 for index in range(40)]


def write_rows(path, scores, test_ids=TEST_IDS):
    pd.DataFrame({"test_id": test_ids, "score": scores}).to_csv(path, index=False)
    return path


def count_scores(path, **options):
    with FileSet([path], ImportOptions(**options)) as files:
        return sum(len(log.selected_scores) for log in files.logs)


@pytest.mark.parametrize(
    ("label", "score"),
    [
        ("Yhteensä", round(sum(GRADED_SCORES[:20]), 2)),
        ("Yhteensä", sum(GRADED_SCORES)),
        ("Osa 1", sum(GRADED_SCORES[:20])),
        ("Keskiarvo", round(sum(GRADED_SCORES[:20]) / 20, 4)),
    ],
)
def test_summary_amid_graded_scores_is_refused(tmp_path, label, score):
    scores, test_ids = list(GRADED_SCORES), list(TEST_IDS)
    scores.insert(20, score)
    test_ids.insert(20, label)
    with pytest.raises(InvalidRecordError, match=r"line 22: .* looks like a summary"):
        count_scores(write_rows(tmp_path / "a.csv", scores, test_ids))


def test_last_row_with_a_common_score_that_is_the_mean_is_a_test(tmp_path):
    path = write_rows(tmp_path / "a.csv", [0.25, 0.75] * 20 + [0.5], [*TEST_IDS, "quicksort"])
    assert count_scores(path) == 41


@pytest.mark.parametrize("scores", [pd.Series([1, 0]), pd.DataFrame({"score": [1, 0]})])
def test_error_for_row_numbers_names_a_remedy_that_works(scores):
    with pytest.raises(InvalidRecordError, match=r"rename\(index=str\)"):
        Record.from_scores(scores, worker_id="w", evidence={"prompt": ["p"]})
    assert Record.from_scores(scores.rename(index=str), worker_id="w").scores == {"0": 1, "1": 0}
