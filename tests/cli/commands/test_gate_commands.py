"""Gates on eval logs and tables: they decide on the log's own number, or refuse."""

import gzip
import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pandas as pd
import pytest
from inspect_ai.scorer import accuracy, stderr
from markdown_it import MarkdownIt
from scipy import stats

import forkline
from forkline.cli.sources import early_stopping
from forkline.records.formats.archive_description import ArchiveDescription
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_raw_batch
from forkline.schema import RunConfig
from tests.cluster.helpers import encode_ndjson, generate_records
from tests.importers.inspect_logs import ERROR, make_sample, make_samples, write_log
from tests.importers.test_agent_harnesses import write_harbor_job, write_metr_runs

__all__ = ["write_log"]

HOSTILE_TEXTS = ["=1+1", "@team #1 :x:", "a|b `c` \\| <b>", "[x](y) *z*", "www.example.com", "'-1"]


def write_table(name, scores, **columns):
    """Save `scores`, by test ID, with other columns."""
    frame = pd.DataFrame({"test_id": list(scores), "score": list(scores.values()), **columns})
    frame.to_csv(name, index=False)
    return name


def write_samples(name, passing_count, count=200, subject=""):
    """Save a samples file of lm-evaluation-harness whose first documents pass."""
    samples = [
        {"doc_id": index, "doc": {"question": f"{subject}{index}"}, "filter": "none"}
        | {"metrics": ["acc", "f1"], "acc": float(index < passing_count), "f1": index / count}
        for index in range(count)
    ]
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text("\n".join(map(json.dumps, samples)))
    task = Path(name).stem.removeprefix("samples_")
    scores = {"acc,none": passing_count / count, "f1,none": (count - 1) / count / 2}
    results = {"results": {task: scores}, "group_subtasks": {}}
    Path(name).with_name(f"results_{task}.json").write_text(json.dumps(results))
    return name


@pytest.fixture
def clustered_log(write_log):
    """The path of a log of 8 clusters, half of which fail. One sample has partial credit."""
    values = ["P", *"C" * 31, *"I" * 32]
    samples = [
        make_sample([item], str(index), group=index // 8) for index, item in enumerate(values)
    ]
    return write_log(samples, metrics=[accuracy(), stderr(cluster="group")]).location


@pytest.fixture(params=["file", "run"])
def get_source(request, run_command):
    """A function that returns a file's name, or the ID of a sealed run that holds the file."""
    if request.param == "file":
        return lambda path, *_: path
    run, run_id = map(request.getfixturevalue, ("run_on_cluster", "run_id"))

    def submit(path, *options):
        name = f"{run_id}-{Path(path).stem[-20:]}"
        run("runs", "submit", name, path, "--create", "--seal", *options)
        return name

    return submit


def test_subject_files_pool_to_the_mean_of_their_documents(run_command):
    write_samples("suite/samples_easy.jsonl", 18, 20, "easy")
    write_samples("suite/samples_hard.jsonl", 42, 180, "hard")
    result = run_command("pool", "suite", "--metric", "acc", "--json").parse_json()
    expected = stats.binomtest(60, 200).proportion_ci()
    interval = result["interval"]
    assert (result["estimate"], sorted(result["metrics"])) == (pytest.approx(0.3), ["acc", "f1"])
    assert (interval["lower"], interval["upper"]) == pytest.approx(tuple(expected))
    output = run_command("pool", "suite", "--metric", "acc", "--explain").stdout
    assert "task=easy" in output
    gate = ["check", *Path("suite").iterdir(), "--metric", "acc", "--at-least", 0.6]
    assert not result.get("warnings")
    run_command(*gate, exit_code=1)
    run_command(*gate, "--branch-depth", 1, exit_code=3)
    run_command(*gate, "--where", "task=easy")
    run_command(*gate, "--where", "task=none", exit_code=2)


@pytest.mark.parametrize(("column", "exit_code"), [("subject", 0), ("worker_id", 3)])
def test_tables_are_shards_unless_they_name_workers(run_command, column, exit_code):
    paths = [
        write_table(f"{name}.csv", {f"{name}{n}": int(n < count) for n in range(100)}, **fields)
        for name, count in [("a", 95), ("b", 45), ("c", 70)]
        for fields in [{column: name}]
    ]
    run_command("check", *paths, "--at-least", 0.6, exit_code=exit_code)


def test_files_do_not_declare_shards_for_the_other_side(run_command, write_records):
    records = [
        {"worker_id": f"w{index}", "scores": {f"t{index}-{n}": int(n < count) for n in range(100)}}
        for index, count in enumerate([95, 45, 70])
    ]
    table = write_table("b.csv", {test: 0 for record in records for test in record["scores"]})
    gate = ["compare", write_records(records), table, "--at-least", 0.6]
    run_command(*gate, exit_code=3)
    run_command(*gate, "--branch-depth", 0)


def test_logs_are_paired_by_test(run_command, get_source):
    new, old = (
        get_source(write_samples(name, count), "--metric", "acc")
        for name, count in [("new.jsonl", 180), ("old.jsonl", 168)]
    )
    # Twelve gains and no loss are significant only if the samples are paired.
    output = run_command("compare", new, old, "--metric", "acc", "--at-least", 0).stdout
    assert "Higher in A (10 of 12)" in output
    assert output.endswith("PASS: A - B is at least 0.0\n")
    mixed = run_command("compare", new, "old.jsonl", "--metric", "acc", "--json").parse_json()
    assert mixed["difference"] == pytest.approx(0.06)


def test_runs_are_pooled_and_compared_by_their_cluster(run_on_cluster, run_id, monkeypatch):
    names = [write_table(f"{score}.csv", dict.fromkeys("abcdef", score)) for score in (1, 0)]
    run_ids = [f"{run_id}-{side}" for side in "ab"]
    for name, side_id in zip(names, run_ids, strict=True):
        run_on_cluster("runs", "submit", side_id, name, "--create", "--seal")
    monkeypatch.setattr("forkline.cli.sources.run_source.RunSource.iterate_records", pytest.fail)
    options = ["--confidence", 0.8, "--json"]
    comparisons = [
        run_on_cluster("compare", *pair, *options).parse_json() for pair in (run_ids, names)
    ]
    assert comparisons[0]["interval"] == comparisons[1]["interval"]
    run_on_cluster("check", run_ids[0], "--at-least", 0.5, *options)


def build_worker_records(indexes, failure_period):
    """Return workers of 10 tests each, of which one in `failure_period` fails."""
    return [
        forkline.Record(
            f"w{index}",
            scores={
                f"t{test}": test % failure_period > 0 for test in range(10 * index, 10 * index + 10)
            },
        )
        for index in indexes
    ]


def test_early_gate_uses_the_interval_for_repeated_looks_in_a_declared_order(
    run_on_cluster, cluster, run_id
):
    run, baseline_id = run_on_cluster, f"{run_id}-baseline"
    with forkline.Client(cluster.urls) as client:
        client.create_run(baseline_id)
        client.submit_many(baseline_id, build_worker_records(range(100), 2))
        gate = ["check", baseline_id, "--at-least", 0, "--stop-early"]
        assert "--expected-workers" in run(*gate, exit_code=4).stderr
        client.seal(baseline_id)
        client.create_run(run_id, expected_workers=100)
        early = ["--stop-early", "--assume-random-order"]
        look = ["check", run_id, *early, "--max-wait", 0, "--at-least"]
        run(*look, 0, exit_code=4)
        client.submit_many(run_id, build_worker_records(range(20), 10))
        result = client.get_result(run_id)
    bound = (result.sequential_interval.lower + result.interval.lower) / 2
    assert "after 20 of 100 workers" in run(*look, bound, exit_code=3).stdout
    run(*look, result.sequential_interval.lower)
    run("check", run_id, *early, "--at-most", 0.5, exit_code=1)

    compare = ["compare", run_id, baseline_id, *early, "--json", "--at-least"]
    comparison = run(*compare, 0).parse_json()
    bounds = [comparison[name]["lower"] for name in ("sequential_interval", "interval")]
    assert 0 < bounds[0] < bounds[1]
    run(*compare, sum(bounds) / 2, "--max-wait", 0, exit_code=3)


def test_early_gate_holds_if_failures_report_last(run_on_cluster, cluster, run_id):
    records = [{"worker_id": f"w{n}", "scores": {f"t{n}": n < 300}} for n in range(500)]
    look = [
        "check",
        run_id,
        "--stop-early",
        "--max-wait=0",
        "--expected-worker-tests=1",
        "--at-least",
    ]
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=500, score_range=(0, 1))
        client.submit_many(run_id, records[:150])
        run_on_cluster(*look, 0.65, exit_code=3)
        run_on_cluster(*look, 0.65, "--allow-incomplete", exit_code=3)
        client.submit_many(run_id, records[:300])
        lower = run_on_cluster(*look, 0.5, "--json").parse_json()["gate_interval"]["lower"]
        assert lower == pytest.approx(stats.binomtest(300, 500).proportion_ci().low, abs=0.002)
        client.submit_many(run_id, records[:480])
        assert "lacks 20 of 500 workers" in run_on_cluster(*look, 0.7, exit_code=1).stdout


@pytest.mark.parametrize(("worker_count", "exit_code"), [(100, 0), (21, 3)])
def test_undecided_early_gate_ends_as_a_gate_on_the_sealed_run(
    run_on_cluster, cluster, run_id, monkeypatch, worker_count, exit_code
):
    with forkline.Client(cluster.urls) as client:

        def finish_run(_):
            client.submit_many(run_id, build_worker_records(range(worker_count), 10))
            client.seal(run_id, allow_incomplete=True)

        client.create_run(run_id, expected_workers=100)
        client.submit_many(run_id, build_worker_records(range(20), 10))
        monkeypatch.setattr(
            early_stopping, "time", SimpleNamespace(monotonic=float, sleep=finish_run)
        )
        run_on_cluster("check", run_id, "--at-least", 0.87, "--stop-early", exit_code=exit_code)


def test_missing_workers_may_be_as_large_as_the_largest(run_on_cluster, cluster, run_id):
    # 900 workers with one test and 10 with 30 pass. The other 90, with 30 each, would fail.
    records = [
        {"worker_id": f"w{n}", "scores": {f"t{n}-{test}": 1 for test in range(30 if n < 10 else 1)}}
        for n in range(910)
    ]
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=1000, score_range=(0, 1))
        client.submit_many(run_id, records)
    options = ["--at-least", 0.5, "--stop-early", "--max-wait", 0, "--json"]
    document = run_on_cluster("check", run_id, *options, exit_code=3).parse_json()
    assert document["missing"]["parts"][0]["share"] == pytest.approx(2700 / 3900)
    document = run_on_cluster("compare", run_id, run_id, *options, exit_code=3).parse_json()
    assert document["missing"]["parts"][0]["share"] == pytest.approx(2700 / 3900)


def test_result_of_an_earlier_release_is_pooled_again(run_on_cluster, run_id, monkeypatch):
    scores = {f"t{n}": [1, 1] if n < 50 else [1] for n in range(100)}
    Path("a.jsonl").write_text(json.dumps({"worker_id": "w", "scores": scores}))
    run_on_cluster("runs", "submit", run_id, "a.jsonl", "--create", "--seal")
    stored = msgspec.structs.replace(
        forkline.pool([{"worker_id": "w", "scores": scores}]),
        state="sealed",
        method="forkline-scores/1",
        missing_scores=None,
    )
    monkeypatch.setattr(forkline.Client, "get_result", lambda *_: stored)
    assert (
        "lacks 50 scores" in run_on_cluster("check", run_id, "--at-least", 0.8, exit_code=3).stdout
    )


def test_sealed_run_needs_no_option_for_a_small_gap(run_on_cluster, cluster, run_id):
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, roster=[f"w{index}" for index in range(100)])
        # A worker outside the roster replaces none.
        client.submit_many(run_id, build_worker_records([*range(99), 100], 10))
        client.seal(run_id, allow_incomplete=True)
    assert "lacks 1 of 100 workers" in run_on_cluster("check", run_id, "--at-least", 0.8).stdout
    run_on_cluster("check", run_id, "--at-least", 0.875, exit_code=3)
    run_on_cluster("check", run_id, "--at-least", 0.875, "--allow-incomplete")


@pytest.mark.parametrize("is_sealed", [True, False])
def test_no_export_of_an_incomplete_run_passes(run_on_cluster, cluster, run_id, is_sealed):
    run, reason = run_on_cluster, "11 of 48 workers" if is_sealed else "not sealed"
    with forkline.Client(cluster.urls) as client:
        client.create_run(run_id, expected_workers=48)
        client.submit_many(run_id, build_worker_records(range(11), 10))
        result = client.seal(run_id, allow_incomplete=True) if is_sealed else None
        Path("http.jsonl").write_bytes(b"".join(client.export_ndjson(run_id)))
        objects = [record.to_dict() for record in client.export_records(run_id)]
        Path("objects.jsonl").write_bytes(encode_ndjson(objects))
        assert b"metadata" not in b"".join(client.export_ndjson(run_id, raw=True))
    run("check", run_id, "--at-least", 0.7, exit_code=3 if is_sealed else 4)
    names = ["out.jsonl", "out.csv", "out.tsv.gz", "out.parquet"]
    for name in names:
        run("runs", "export", run_id, "-o", name)
    lines = run("runs", "export", run_id).stdout.encode().splitlines(keepends=True)
    for name in [*names, "http.jsonl", "objects.jsonl", "-"]:
        gate, stdin = ["check", name, "--at-least", 0.7], b"".join(lines[1:])
        assert reason in run(*gate, stdin=stdin, exit_code=4).stderr
        run(*gate, "--allow-incomplete", stdin=stdin)
    run("compare", "out.jsonl", "out.jsonl", "--at-least", -0.5, exit_code=4)
    pooled = run("pool", "out.jsonl", "--json").parse_json()
    assert pooled["is_incomplete"]
    assert not result or pooled["record_set_digest"] == result.record_set_digest

    submit = ["runs", "submit", f"{run_id}-copy", "out.jsonl", "--create", "--seal"]
    run(*submit, exit_code=4)
    run(*submit, "--allow-incomplete")
    assert reason in run("check", f"{run_id}-copy", "--at-least", 0.7, exit_code=4).stderr


def test_table_that_omits_records_without_scores_does_not_pass(
    run_on_cluster, write_records, run_id
):
    records = [item.to_dict() for item in build_worker_records(range(10), 10)]
    path = write_records(records + generate_records(10))
    run_on_cluster("runs", "submit", run_id, path, "--create", "--seal")
    run_on_cluster("runs", "export", run_id, "-o", "out.csv")
    assert "no row" in run_on_cluster("check", "out.csv", "--at-least", 0.7, exit_code=4).stderr


@pytest.mark.parametrize("name", ["out.jsonl", "out.csv", "out.parquet"])
def test_gate_on_an_export_needs_the_options_of_its_run(
    run_on_cluster, write_records, run_id, name
):
    record = {
        "worker_id": "w",
        "scores": {f"t{n}": int(n < 150) for n in range(200)},
        "tags": {f"t{n}": {"repo": f"r{n // 25}"} for n in range(200)},
    }
    options = ["--cluster-by", "repo", "--score-range", "0,1"]
    submit = ["runs", "submit", run_id, write_records([record]), "--create", "--seal"]
    run_on_cluster(*submit, *options)
    run_on_cluster("runs", "export", run_id, "-o", name)

    for command in (["check", name], ["compare", name, name]):
        refusal = run_on_cluster(*command, "--at-least", 0.6, exit_code=2)
        assert "--cluster-by repo" in refusal.stderr
    assert "--cluster-by repo" in run_on_cluster("pool", name).stderr
    run_on_cluster("runs", "submit", f"{run_id}-copy", name, "--create", exit_code=2)
    run_on_cluster("runs", "submit", f"{run_id}-copy", name, "--create", *options)
    documents = [
        run_on_cluster("check", *source, "--at-least", 0.6, "--json", exit_code=3).parse_json()
        for source in ([run_id], [name, *options])
    ]
    assert documents[0]["gate_interval"] == documents[1]["gate_interval"]
    run_on_cluster("compare", name, run_id)  # The run on the other side declares the options.


@pytest.mark.parametrize("name", ["out.jsonl", "out.csv", "out.parquet"])
def test_export_keeps_the_missing_scores_of_its_run(run_on_cluster, write_records, run_id, name):
    scores = [[1, 1], [1, None], [None, None], [0], [1, 0]]
    records = [
        {
            "worker_id": f"w{worker}",
            "scores": {f"t{worker}-{n}": {"score": item} for n, item in enumerate(scores)}
            | {f"u{worker}": {"cost": 1}},
        }
        for worker in range(10)
    ]
    run_on_cluster("runs", "submit", run_id, write_records(records), "--create", "--seal")
    run_on_cluster("runs", "export", run_id, "-o", name)
    documents = [
        run_on_cluster("check", source, "--at-least", 0.4, "--json", exit_code=3).parse_json()
        for source in (run_id, name)
    ]
    assert documents[0]["gate_interval"] == documents[1]["gate_interval"]
    assert documents[0]["missing"]["parts"][0]["share"] == pytest.approx(0.5)


def test_archive_of_an_open_run_does_not_pass(run_command):
    description = ArchiveDescription(
        run_id="r", content="records", config=RunConfig(), created_at=0
    )
    records = [record.to_stored() for record in build_worker_records(range(10), 10)]
    write_archive("r.archive", [pack_raw_batch(records)], msgspec.json.encode(description))
    assert "not sealed" in run_command("check", "r.archive", "--at-least", 0.5, exit_code=4).stderr


def test_archive_is_gated_as_its_run(run_command):
    tags = {f"t{index}": {"repo": str(index // 10)} for index in range(60)}
    record = forkline.Record(
        "w", scores={name: item["repo"] < "3" for name, item in tags.items()}, tags=tags
    )
    config = RunConfig(cluster_by="repo", expected_workers=2)
    result = forkline.pool([record], cluster_by="repo")
    sealed = msgspec.structs.replace(result, state="sealed", expected_workers=2, is_incomplete=True)
    description = ArchiveDescription(
        run_id="r",
        content="records",
        config=config,
        created_at=0,
        result=msgspec.Raw(msgspec.json.encode(sealed)),
    )
    write_archive(
        "r.archive", [pack_raw_batch([record.to_stored()])], msgspec.json.encode(description)
    )
    gate = ["check", "r.archive", "--at-least", 0.3]
    assert "1 of 2 workers" in run_command(*gate, exit_code=4).stderr
    archive = Path("r.archive").read_bytes()
    Path("r.archive.gz").write_bytes(gzip.compress(archive))
    for other in (["check", name, "--at-least", 0.3] for name in ("-", "r.archive.gz")):
        assert "1 of 2 workers" in run_command(*other, stdin=archive, exit_code=4).stderr
        run_command(*other, "--allow-incomplete", stdin=archive, exit_code=3)
    assert forkline.pool([record]).interval.lower > 0.3
    run_command(*gate, "--allow-incomplete", exit_code=3)


def test_gate_counts_one_sided_tests_and_refuses_unrelated_ones(run_command, get_source):
    scores = {f"t{index}": index % 2 for index in range(200)}
    tables = {
        "all.csv": scores,
        "subset.csv": {name: item for name, item in scores.items() if item or name > "t5"},
        "other.csv": {f"other-{name}": 1 for name in scores},
        "overlap.csv": dict(list(scores.items())[1:]) | {"new": 1},
    }
    whole, subset, other, overlap = (get_source(write_table(*item)) for item in tables.items())
    run_command("compare", subset, whole, "--at-least", -0.2)  # The baseline fails those tests.
    for arguments in [(subset, whole, "--at-most", 0.2), (whole, subset, "--at-least", -0.2)]:
        gate = ["compare", *arguments]
        assert f"{subset} lacks 73 of the 200 tests" in run_command(*gate, exit_code=3).stdout
        run_command(*gate, "--allow-different-tests")
    gate = ["compare", other, whole, "--at-least", -0.2]
    assert "share no test" in run_command(*gate, exit_code=4).stderr
    run_command(*gate, "--allow-different-tests")
    output = run_command("compare", overlap, whole, "--at-least", -0.2).stdout
    assert "1 only in A, 1 only in B" in output


def test_gate_refuses_a_subset_of_records_without_scores(run_command, write_records):
    records = generate_records(40)
    paths = write_records(records[:1], "a.jsonl"), write_records(records, "b.jsonl")
    assert "a.jsonl lacks" in run_command("compare", *paths, "--at-least", -1, exit_code=4).stderr


def test_gate_refuses_a_failed_log(run_command, write_log):
    samples = make_samples(["C"], ["C"], [ERROR])
    path = write_log(samples, eval_options={"max_samples": 1}).location
    for gate in (["check", path, "--at-least", 0], ["compare", path, path, "--at-least", -1]):
        assert "--allow-incomplete" in run_command(*gate, exit_code=4).stderr
        run_command(*gate, "--allow-incomplete")
    assert run_command("pool", path, "--json").parse_json()["is_incomplete"]


def test_errored_samples_and_empty_cells_cannot_cause_a_pass(run_command, write_log, get_source):
    log = write_log(make_samples(*[["C"]] * 10, *[[ERROR]] * 10), fail_on_error=False)
    table = write_table("a.csv", {f"t{index}": 1 if index < 10 else None for index in range(20)})
    for path in (log.location, table):
        assert run_command("pool", path, "--json").parse_json()["missing_scores"]["count"] == 10
    run_command("check", table, "--at-least", 0.6, exit_code=3)
    source = get_source(log.location)
    run_command("check", source, "--at-least", 0.6, exit_code=3)
    run_command("check", source, "--at-least", 0.2)


def test_sides_with_different_metrics_or_unused_options_are_refused(run_command, write_log):
    log = write_log(make_samples(["C"], ["I"])).location
    samples = write_samples("a.jsonl", 1, 2)
    table = write_table("a.csv", {"t": 1})
    assert "--reducer" in run_command("compare", log, table, "--reducer", "max", exit_code=2).stderr
    assert (
        "--test-id" in run_command("compare", table, table, "--test-id", "name", exit_code=2).stderr
    )
    run_command("compare", log, table, "--test-column", "test_id")
    Path(samples).write_text(Path(samples).read_text().replace('"acc", "f1"', '"acc"'))
    assert "--metric score" in run_command("compare", log, samples, exit_code=2).stderr
    run_command("compare", log, samples, "--metric", "score")


def test_gate_refuses_an_empty_file_among_others(run_command, write_records):
    gate = ["check", write_table("a.csv", {"t": 1}), write_records([]), "--at-least", 0]
    run_command(*gate, exit_code=4)
    run_command(*gate, "--allow-incomplete")


@pytest.mark.parametrize("exists", [False, True])
def test_partial_log_stays_partial_in_a_run(run_on_cluster, run_id, exists):
    if exists:
        run_on_cluster("runs", "create", run_id)
    table = write_table("a.csv", {"a": 1}, forkline_incomplete="3 of 4 workers")
    submit = ["runs", "submit", run_id, table, "--create"]
    run_on_cluster(*submit, exit_code=4)
    run_on_cluster(*submit, "--seal", "--allow-incomplete")
    assert "3 of 4" in run_on_cluster("check", run_id, "--at-least", 0, exit_code=4).stderr
    run_on_cluster("check", run_id, "--at-least", 0, "--allow-incomplete")


def test_clusters_and_range_of_a_log_apply(run_command, get_source, clustered_log):
    gate = ["check", get_source(clustered_log), "--at-least", 0.3, "--json"]
    result = run_command(*gate, exit_code=3).parse_json()["result"]
    assert (result["cluster_count"], result["score_range"]) == (8, [0, 1])


def test_run_without_the_clusters_of_a_log_refuses_it(run_on_cluster, clustered_log, run_id):
    run = run_on_cluster
    run("runs", "create", run_id)
    assert "--cluster-by group" in run("runs", "submit", run_id, clustered_log, exit_code=4).stderr
    run("runs", "create", f"{run_id}-b", "--cluster-by", "group")
    assert "--score-range" in run("runs", "submit", f"{run_id}-b", clustered_log).stderr


def test_run_without_a_metric_pools_the_selected_one(run_on_cluster, run_id):
    run_on_cluster("runs", "create", run_id)
    submit = ["runs", "submit", run_id, write_samples("a.jsonl", 200, 200), "--metric", "f1"]
    assert run_on_cluster(*submit, "--seal", "--json").parse_json()["estimate"] == pytest.approx(
        0.4975
    )
    gate = ["compare", run_id, write_table("b.csv", {"t": 1}), "--at-least", 0]
    assert "share no test" in run_on_cluster(*gate, exit_code=4).stderr


def test_run_refuses_the_scores_of_another_model(run_on_cluster, run_id):
    for model, exit_code in [("a", 0), ("b", 4)]:
        path = write_table(f"{model}.csv", {"t": 1}, model=model)
        run_on_cluster("runs", "submit", run_id, path, "--create", exit_code=exit_code)
    run_on_cluster("runs", "submit", run_id, path, "--allow-mixed-models")


def test_gate_needs_a_metric_and_clusters_that_exist(run_command, write_records):
    scores = {f"t{index}": {"cost": 3 + index, "resolved": 0} for index in range(20)}
    gate = ["check", write_records([{"worker_id": "w", "scores": scores}]), "--at-least", 0.5]
    assert "cost, resolved" in run_command(*gate, exit_code=2).stderr
    run_command(*gate, "--metric", "resolved", exit_code=1)
    assert (
        "'rpeo'"
        in run_command(*gate, "--metric", "cost", "--cluster-by", "rpeo", exit_code=4).stderr
    )


@pytest.mark.parametrize("bounds", [["-5,10"], ["-5", "10"], ["score=-5:10"]])
def test_options_give_the_result_of_the_library(run_command, write_records, bounds):
    records = [
        forkline.Record(
            f"w{worker}",
            lineage=["root", f"a{worker % 2}", f"b{worker % 4}"],
            scores={f"t{test}": (worker * test) % 7 for test in range(24)},
            tags={f"t{test}": {"repo": str(test % 5), "even": str(test % 2)} for test in range(24)},
        ).to_dict()
        for worker in range(8)
    ]
    options = ["--cluster-by", "repo", "--branch-depth", 3, "--where", "even=0", "--json"]
    outcome = run_command("pool", write_records(records), "--score-range", *bounds, *options)
    expected = forkline.pool(
        records, score_range=(-5, 10), cluster_by="repo", branch_depth=3, where={"even": "0"}
    )
    assert outcome.parse_json()["interval"]["upper"] == expected.interval.upper


def test_repeats_give_pass_rates(run_command):
    Path("trials.csv").write_text("task_id,reward\na,1\na,0\nb,1\nb,1\nc,0\nc,0\nd,0\nd,0\n")
    rows = [
        line.split()
        for line in run_command("pool", "trials.csv", "--repeat-column=:row").stdout.splitlines()
    ]
    rates = {row[0]: float(row[2]) for row in rows if row and row[0].startswith("pass")}
    assert rates == {"pass@2": 0.5, "pass^2": 0.25}


def test_existing_file_is_never_reported_as_a_missing_run(run_on_cluster):
    write_table("scores", {"t": 1})
    Path("scores.tsv.gz").write_bytes(gzip.compress(b"test\tscore\nt\t1\n"))
    Path("notes.txt").write_text("not a table")
    run_on_cluster("compare", "scores", "scores.tsv.gz", "--at-least", -1)
    assert (
        "--test-column" in run_on_cluster("check", "notes.txt", "--at-least", 0, exit_code=2).stderr
    )


def test_markdown_shows_the_text_of_users_literally(run_command):
    new = write_table("<new>.csv", dict.fromkeys(HOSTILE_TEXTS[:5], 0))
    old = write_table("old.csv", dict.fromkeys(HOSTILE_TEXTS[:5], 1))
    parser = MarkdownIt("gfm-like")
    report = run_command("compare", new, old, "--at-least", 0.5, "--markdown", exit_code=1).stdout
    report += "\n" + run_command("check", new, "--at-least", 0, "--markdown").stdout
    spans = [span for token in parser.parse(report) for span in token.children or ()]
    assert {span.type for span in spans} == {"text", "code_inline"}
    expected = {"Forkline: FAIL", "Forkline: PASS", new, *HOSTILE_TEXTS[:5]}
    assert expected <= {span.content for span in spans}
    assert not any("@" in span.content for span in spans if span.type == "text")


@pytest.mark.parametrize("name", ["out.csv", "out.tsv.gz", "out.parquet"])
def test_exported_table_is_read_by_pandas_and_pools_to_the_run(
    run_on_cluster, write_records, run_id, name
):
    records = [
        {
            "worker_id": f"w{worker}",
            "lineage": ["root", f"a/{worker}" if worker else "b"],
            "scores": {
                text: {"score": [index % 2, worker % 2], "cost": -0.1 * worker}
                for index, text in enumerate(HOSTILE_TEXTS)
            },
            "tags": {HOSTILE_TEXTS[0]: {"repo": "+x", "score": "high"}},
        }
        for worker in range(3)
    ]
    submit = ["runs", "submit", run_id, write_records(records), "--create", "--seal", "--json"]
    sealed = run_on_cluster(*submit).parse_json()
    run_on_cluster("runs", "export", run_id, "-o", name)
    if name.endswith(".parquet"):
        frame = pd.read_parquet(name)
        assert set(frame.test_id) == set(HOSTILE_TEXTS)
    else:
        frame = pd.read_csv(name, sep="," if name.endswith(".csv") else "\t")
        assert not frame.test_id.str.startswith(("=", "@")).any()
        assert set(frame.repo.dropna()) == {"'+x"}
    assert frame.groupby("metric").score.agg(["size", "min"]).values.tolist() == [
        [18, -0.2],
        [36, 0],
    ]
    assert set(frame.tag_score.dropna()) == {"high"}
    comparison = run_on_cluster("compare", name, run_id, "--json").parse_json()
    assert comparison["test_counts"] == {"common": 6, "only_a": 0, "only_b": 0}
    assert comparison["a"]["interval"] == sealed["interval"]


def test_harbor_jobs_are_compared(run_on_cluster, run_id, tmp_path):
    better = write_harbor_job(tmp_path / "better", {"new": [[1, 1], [1, None]] * 20})
    worse = write_harbor_job(tmp_path / "worse", {"old": [[1, 0], [0, None]] * 20})
    run_on_cluster("runs", "submit", run_id, better, "--create", "--seal")
    reports = [
        run_on_cluster("compare", side, worse, "--at-least", 0, "--json").parse_json()
        for side in (better, run_id)
    ]
    assert reports[0]["gate_interval"] == reports[1]["gate_interval"]
    gate = "compare", better, run_id, "--at-least", -0.1, "--missing-score", "random"
    assert "errors stored as 0" in run_on_cluster(*gate, exit_code=4).stderr


def test_one_model_of_metr_runs_is_submitted(run_on_cluster, run_id, tmp_path):
    path = write_metr_runs(tmp_path / "runs.jsonl")
    run_on_cluster("runs", "submit", run_id, path, "--where", "alias=New", "--create", "--seal")
    for source in [run_id], [path, "--where", "alias=New"]:
        gate = "check", *source, "--at-least", 0.5, "--json"
        assert run_on_cluster(*gate, exit_code=3).parse_json()["result"]["estimate"] == 0.625
