"""`rank`, `trend`, `tests` and the export of many runs, on tables and on a cluster."""

import asyncio
import csv
import json

import duckdb
import httpx
import inspect_ai
import msgspec
import pyarrow as pa
import pytest

import forkline
from forkline.tokens import create_token
from tests.analysis.score_series import LANGUAGES, build_record, draw_scores
from tests.cli.gate_inputs import create_run
from tests.importers.inspect_logs import fail_on_request, make_sample, scripted, write_log

__all__ = ["write_log"]

RATES_BY_STEP = {"step-1000": 0.4, "step-900": 0.7, "step-80": 0.7, "step-1100": 0.4}


def write_table(path, rates_by_name, column="step"):
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow([column, "id", "language", "score"])
        for seed, (name, rate) in enumerate(rates_by_name.items()):
            for index, score in enumerate(draw_scores(rate or 0, seed, 200)):
                writer.writerow([name, f"t{index}", LANGUAGES[index % 4], rate and score])
    return path


def test_table_is_split_by_any_column_as_in_python(run_command, tmp_path):
    path = write_table(tmp_path / "all.csv", {"a": 0.3, "b": 0.8, "c": 0.3}, "system")
    ranking = run_command("rank", path, "--by", "system", "--json").parse_json()
    assert (ranking["entries"][0]["name"], ranking["tied_for_best"]) == ("b", ["b"])
    assert [entry["rank"] for entry in ranking["entries"]][1:] == [{"lower": 2, "upper": 3}] * 2
    in_python = forkline.rank_runs(forkline.read_runs(path, "system"))
    assert json.loads(msgspec.json.encode(in_python)) == ranking


def test_files_and_directories_are_one_run_each(run_command, tmp_path):
    (tmp_path / "old").mkdir()
    write_table(tmp_path / "old" / "scores.csv", {"1": 0.8})
    write_table(tmp_path / "new.csv", {"2": 0.3})
    assert "Best: old/" in run_command("rank", "new.csv", "old/").stdout
    assert "Regression at new.csv" in run_command("trend", "old/", "new.csv").stdout
    ordered = run_command("trend", "new.csv", "old/", "--order-by", "step", "--check", exit_code=1)
    assert "Regression at 2," in ordered.stdout


def test_trend_shows_a_crashed_checkpoint_and_is_then_inconclusive(run_command, tmp_path):
    path = write_table(tmp_path / "all.csv", {"900": 0.6, "1000": None, "80": 0.6})
    outcome = run_command("trend", path, "--by", "step", "--check", exit_code=3)
    assert [line.split()[0] for line in outcome.stdout.splitlines()[2:5]] == ["80", "900", "1000"]
    assert "NOT COMPARED" in outcome.stdout
    assert "1000 is not compared" in outcome.stderr


def test_names_stay_text(run_command, tmp_path):
    path = write_table(tmp_path / "all.csv", {"@all|[red]\x1b[2J": 0.9, "b": 0.2}, "model")
    assert "@all|[red]\\x1b[2J" in run_command("rank", path, "--by", "model").stdout
    markdown = run_command("rank", path, "--by", "model", "--markdown").stdout
    assert "| `@all\\|[red]\\x1b[2J` |" in markdown


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("rank", "pass either runs or files, or --label"),
        ("rank all.csv --label a=b", "pass either runs or files, or --label"),
        ("rank all.csv all.csv", "'all.csv' is given twice"),
        ("rank all.csv --by model", "--by 'model' is not a column"),
        ("rank --label a=b --by model", "splits tables"),
        ("rank records.jsonl --by model", "records.jsonl is no table"),
        ("rank records.jsonl", "pass two or more runs"),
        ("rank all.csv --by step --test-column task", "'task' is not a column"),
        ("trend points.csv --by step", "no certain order, got '1.000'"),
        ("rank all.csv --by step --metric cost", "'cost' is not a column"),
        ("trend all.csv --by language", "the rows of a test differ in step"),
        ("trend all.csv --by step --order-by id", "step=step-1000 has the values 't0' and 't1'"),
        ("tests all.csv --by step --where language=java", "language"),
    ],
)
def test_errors_name_their_cause(run_command, write_records, tmp_path, arguments, message):
    write_table(tmp_path / "all.csv", RATES_BY_STEP)
    write_table(tmp_path / "points.csv", {"900": 0.5, "1.000": 0.5})
    write_records([build_record([1, 0])])
    assert message in run_command(*arguments.split(), exit_code=2).stderr


@pytest.fixture(scope="module")
def client(cluster):
    with forkline.Client(cluster.urls) as client:
        yield client


@pytest.fixture
def checkpoints(client, run_id):
    """The records of sealed runs with the labels job=RUN_ID and step, by ID and in step order."""
    runs = {}
    for seed, (step, rate) in enumerate(RATES_BY_STEP.items()):
        runs[name := f"{run_id}+{step}"] = [
            build_record(draw_scores(rate, seed)) | {"metadata": {"host": f"=h{seed}"}}
        ]
        client.create_run(name, labels={"job": run_id, "step": step, "language": "=any"})
        client.submit_many(name, runs[name])
        client.seal(name)
    return dict(sorted(runs.items(), key=lambda item: int(item[0].rpartition("-")[2])))


def test_cluster_returns_the_documents_of_the_records(client, cluster, checkpoints, run_id):
    names, options = list(checkpoints), {"confidence": 0.9, "where": {"language": "go"}}
    assert client.rank_runs(names, **options) == forkline.rank_runs(checkpoints, **options)
    assert client.find_regressions(names) == forkline.find_regressions(checkpoints)
    assert client.summarize_tests(names) == forkline.summarize_tests(checkpoints)

    async def rank_runs():
        async with forkline.AsyncClient(cluster.urls) as async_client:
            return await async_client.rank_runs(prefix=run_id, lower_is_better=True)

    assert asyncio.run(rank_runs()) == forkline.rank_runs(checkpoints, lower_is_better=True)


def test_label_selects_runs_without_a_download_and_hides_none(
    run_on_cluster, client, checkpoints, run_id, monkeypatch
):
    client.create_run(f"{run_id}-open", labels={"job": run_id, "step": "step-950"})
    client.create_run(f"{run_id}-unlabelled", labels={"job": run_id})
    original = f"{run_id}+step-80"
    client.create_run(
        f"{original}b", labels={"job": run_id, "step": "step-80", "amended_from": original}
    )
    client.submit_many(f"{original}b", checkpoints[original])
    client.seal(f"{original}b")
    label = "--label", f"job={run_id}"
    tests = run_on_cluster("tests", *label, "--json").parse_json()
    assert (tests["test_count"], len(tests["runs"]), len(tests["notes"])) == (400, 6, 2)

    monkeypatch.delattr(forkline.Client, "export_ndjson")
    trend = run_on_cluster("trend", *label, "--order-by", "step", "--json").parse_json()
    assert [item["name"].removeprefix(run_id) for item in trend["checkpoints"]] == (
        ["+step-80b", "+step-900", "-open", "+step-1000", "+step-1100", "-unlabelled"]
    )
    assert [bool(item["problem"]) for item in trend["checkpoints"]] == [0, 0, 1, 0, 0, 1]
    assert [item["step"] for item in trend["regressions"]] == ["step-1000"]
    assert f"run '{run_id}-open' is open" in run_on_cluster("rank", *label).stderr

    for arguments, exit_code, message in [
        (["rank", original, f"{run_id}-open"], 4, "is open"),
        (["rank", original, "absent"], 4, "absent"),
        (["rank", "--label", "job=absent"], 4, "no run matches job=absent"),
        (["trend", *label, "--order-by", "epoch"], 2, "'epoch' is a label of none"),
        (["trend", *label, "--order-by", "job"], 2, "both have job="),
    ]:
        assert message in run_on_cluster(*arguments, exit_code=exit_code).stderr


@pytest.mark.parametrize(
    "query", ["", "runs=a&label=b%3Dc", "runs=a,,b", "label=a%3Db&confidence=2"]
)
def test_invalid_query_is_refused(cluster, query):
    assert httpx.get(f"{cluster.urls[0]}/v1/rank?{query}").status_code == 422


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_export_of_many_runs_is_read_back_with_the_same_trend(
    run_on_cluster, client, checkpoints, run_id, tmp_path, suffix
):
    path = tmp_path / f"all.{suffix}"
    run_on_cluster("runs", "export", "--label", f"job={run_id}", "-o", path)
    rows = duckdb.sql(
        "SELECT run_id, step, label_language, metadata::JSON->>'host', count(*), avg(score), "
        f"count(DISTINCT language) FROM '{path}' GROUP BY ALL ORDER BY 4"
    ).fetchall()
    label = "'=any" if suffix == "csv" else "=any"
    assert rows == [
        (name, step, label, f"=h{seed}", 400, pytest.approx(client.get_run(name).estimate), 4)
        for seed, step in enumerate(RATES_BY_STEP)
        for name in [f"{run_id}+{step}"]
    ]
    arguments = "--order-by", "step", "--json"
    offline = run_on_cluster("trend", path, "--by", "run_id", *arguments).parse_json()
    assert offline == run_on_cluster("trend", "--prefix", run_id, *arguments).parse_json()
    assert "--where run_id=ID" in run_on_cluster("pool", path, exit_code=2).stderr
    one_run = run_on_cluster("pool", path, "--where", "step=step-80", "--json").parse_json()
    assert one_run["interval"] == offline["checkpoints"][0]["interval"]


def test_arrow_table_joins_runs_with_different_columns(client, run_id):
    records = {
        "a": build_record([[1, None]]) | {"trial": "seed-1"},
        "b": {"worker_id": "w", "scores": {"t": {"cost": 2.5}}, "tags": {"t": {"run_id": "x"}}},
    }
    for name, record in records.items():
        client.create_run(run_id + name, labels={"model": name})
        client.submit(run_id + name, record)
    client.seal(f"{run_id}a")
    with pytest.warns(UserWarning, match=f"'{run_id}b' was not sealed"):
        scores = client.export_scores(prefix=run_id)
    columns = ["model", "metric", "score", "trial", "language", "tag_run_id"]
    assert duckdb.sql(f"SELECT {', '.join(columns)} FROM scores").fetchall() == [
        ("a", "score", 1.0, "seed-1", "go", None),
        ("a", "score", None, "seed-1", "go", None),
        ("b", "cost", 2.5, None, None, "x"),
    ]
    frame = pa.table(scores).to_pandas()
    assert frame["forkline_incomplete"].notna().tolist() == [False, False, True]
    assert client.export_scores(f"{run_id}a").num_rows == 2


def test_export_of_many_runs_needs_a_table_file(run_on_cluster, checkpoints):
    outcome = run_on_cluster("runs", "export", *checkpoints, "-o", "all.jsonl", exit_code=2)
    assert ".parquet" in outcome.stderr


def test_stored_runs_are_ranked_with_a_file(run_on_cluster, write_records, checkpoints):
    path = write_records([build_record(draw_scores(0.05, 9))])
    ranking = run_on_cluster("rank", *checkpoints, path, "--json").parse_json()
    assert [entry["name"] for entry in ranking["entries"]][len(checkpoints) :] == [str(path)]


def test_two_spellings_of_one_step_are_refused(run_command, tmp_path):
    path = write_table(tmp_path / "all.csv", {"500": 0.8, "1k": 0.5, "1000": 0.8})
    assert "both have step=" in run_command("trend", path, "--by=step", exit_code=2).stderr


def test_ranking_by_model_names_the_tasks_and_models_without_logs(write_log, run_command, tmp_path):
    tasks = [
        inspect_ai.Task(
            [make_sample([1], f"{name} {index}") for index in range(4)],
            name=name,
            solver=fail_on_request(),
            scorer=scripted(),
        )
        for name in ("easy", "hard")
    ]
    models = [f"mockllm/{name}" for name in "abc"]
    _, logs = inspect_ai.eval_set(tasks, "logs", model=models, log_realtime=False, display="none")
    paths = {(log.eval.model[-1], log.eval.task): tmp_path / log.location for log in logs}
    command = "rank", "logs/", "--by=model", "--json"
    assert sorted(run_command(*command).parse_json()["tied_for_best"]) == models

    for key in ("b", "hard"), ("c", "easy"), ("c", "hard"):
        paths[key].unlink()
    ranking = run_command(*command).parse_json()
    assert [item["name"] for item in ranking["entries"]] == models[:1]
    assert [item["name"] for item in ranking["excluded"]] == models[1:]
    with pytest.raises(forkline.RunIncompleteError):
        forkline.read_runs("logs", "model")
    paths["a", "hard"].unlink()
    assert "hard" in run_command(*command, exit_code=4).stderr


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_trend_of_an_export_that_lacks_a_run_is_inconclusive(
    run_on_cluster, client, run_id, tmp_path, suffix
):
    for step in range(3):
        create_run(client, f"{run_id}-{step}", [build_record(draw_scores(0.7, 0))])
    whole, cut = tmp_path / f"all.{suffix}", tmp_path / f"cut.{suffix}"
    run_on_cluster("runs", "export", "--prefix", run_id, "-o", whole)
    duckdb.sql(f"COPY (FROM '{whole}' WHERE run_id < '{run_id}-2') TO '{cut}'")
    run_on_cluster("trend", whole, "--by=run_id", "--check")
    outcome = run_on_cluster("trend", cut, "--by=run_id", "--check", exit_code=3)
    assert "only 2 of the 3 runs of an export" in outcome.stderr
    assert "only 2 of the 3 runs" in run_on_cluster("rank", cut, "--by=run_id").stderr
    run_on_cluster("trend", cut, "--by=run_id", "--check", "--allow-incomplete")
    run_on_cluster("check", cut, f"--where=run_id={run_id}-0", "--at-least=0.5")

    client.create_run(f"{run_id}-3")  # has no row
    run_on_cluster("runs", "export", "--prefix", run_id, "-o", whole)
    run_on_cluster("trend", whole, "--by=run_id", "--check", exit_code=3)


def test_amendment_of_an_unknown_run_has_no_position(client, run_id):
    for step, labels in enumerate([{}, {"amended_from": "absent"}]):
        records = [build_record(draw_scores(0.7, 0))]
        create_run(client, f"{run_id}-{step}", records, labels=labels | {"step": str(step)})
    assert "has no position" in client.find_regressions(prefix=run_id).checkpoints[1].problem
    assert client.find_regressions(prefix=run_id, order_by="step").is_conclusive
    assert len(client.rank_runs(prefix=run_id).entries) == 2


@pytest.mark.parametrize(
    ("first", "last", "message"),
    [
        ({"missing_score": 0}, {"missing_score": "random"}, "choose a value for missing_score"),
        ({"score_range": [0, 1]}, {"score_range": [0, 2]}, "choose a value for score_range"),
        ({"cluster_by": "repo"}, {}, "since all runs are pooled with the cluster_by"),
    ],
)
def test_options_that_compare_refuses_are_refused_across_a_run_without_any(
    client, run_id, first, last, message
):
    for step, options in enumerate([first, {}, last]):
        record = build_record(draw_scores(0.9 - 0.4 * step, step))
        if not step:
            record["tags"] = {name: {"repo": name[-2:]} for name in record["scores"]}
        create_run(client, f"{run_id}-{step}", [record], **options)
    for analyze in client.rank_runs, client.find_regressions:
        with pytest.raises(forkline.ForklineError, match=message):
            analyze(prefix=run_id)


def test_token_cannot_replace_a_run_outside_its_prefix(start_cluster):
    secret = "a secret that only this test uses"
    urls, token = (
        start_cluster(1, secret=secret).urls,
        create_token(secret, "operate", run_prefix="a."),
    )
    with forkline.Client(urls, token=token) as client:
        client.create_run("a.2", labels={"amended_from": "a.1"})
        for name in "amended_from", "amended_original":
            with pytest.raises(forkline.ForbiddenError):
                client.create_run("a.3", labels={name: "b.1"})
            with pytest.raises(forkline.ForbiddenError):
                client.edit_labels("a.2", {name: "b.1"})
