"""A gate on an export gives the decision of its run, and refuses an export that is truncated."""

import csv
import gzip
import io
import json
import random
from pathlib import Path

import msgspec
import pandas as pd
import pytest

import forkline
from forkline import compare
from forkline.analysis.table_export import write_score_table
from forkline.archives.archive_producer import describe_archive
from forkline.cli import sandbox_submit
from forkline.errors import InvalidRecordError
from forkline.importers import FileSet, read_records
from forkline.records.encoding import encode_record
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD, LATE_EXPORT_FIELD, format_late_gap
from forkline.records.formats.archive_description import ArchiveDescription
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_raw_batch
from forkline.records.record_limits import MAX_METADATA_SIZE
from forkline.schema import GAP_LABEL, RunConfig
from tests.cli.commands.test_gate_commands import build_worker_records, write_table
from tests.cli.gate_inputs import BASELINE, BETTER, build_records, create_run
from tests.cluster.helpers import send_request
from tests.service.test_run_service import build_sealed_run

RECORDS = build_worker_records(range(10), 10)


def draw_records(rng, tag):
    """Return workers with shared prompts, unscored tests, re-executions and conflicting tags."""
    has_prompts, has_unscored, has_conflicts, has_forks = (rng.random() < 0.5 for _ in range(4))
    records = []
    for index, worker in enumerate([*range(12), *range(rng.randint(0, 2))]):
        tests = [f"t{n}" for n in range(20)] + [f"own-{worker}-{n}" for n in range(4)]
        evidence = {"base_model": ["m"], "test_case": [f"crashed-{worker}"] * has_unscored}
        records.append(
            {
                "worker_id": f"w{worker}",
                "lineage": ["snapshot", f"fork-{index % 5}"] * has_forks,
                "scores": {test: rng.random() < 0.4 + worker % 4 / 7 for test in tests},
                "evidence": evidence | {"prompt": [f"p{worker % 4}"] * has_prompts},
                "tags": {
                    test: {tag: f"v{(n + worker % 2 * has_conflicts) % 6}"}
                    for n, test in enumerate(tests)
                },
            }
        )
        if not has_unscored and rng.random() < 0.2:
            records[-1]["evidence"] = [f"p{worker % 4}"]
    return records


@pytest.mark.parametrize("seed", range(12))
def test_gate_on_an_export_has_the_interval_of_its_run(run_on_cluster, client, run_id, seed):
    rng, tag = random.Random(seed), ["repo", "agent", "metric", "trial"][seed % 4]
    config, options = [
        ({}, []),
        ({"cluster_by": tag}, ["--cluster-by", tag]),
        ({"fixed_kinds": ["prompt"]}, ["--fixed-kind", "prompt"]),
    ][seed % 3]
    create_run(client, run_id, draw_records(rng, tag), **config)
    names = ["out.jsonl", "out.jsonl.gz", "out.csv", "out.parquet"]
    for name in names:
        run_on_cluster("runs", "export", run_id, "-o", name)
    assert gzip.decompress(Path("out.jsonl.gz").read_bytes()) == Path("out.jsonl").read_bytes()
    Path("http.jsonl").write_bytes(b"".join(client.export_ndjson(run_id)))
    lines = (json.dumps(record.to_dict()) for record in client.export_records(run_id))
    Path("objects.jsonl").write_text("\n".join(lines))

    for where in [], ["--where", f"{tag}=v1"]:
        gate = ["--at-least", 0, "--json", "--allow-informative-branch-size", *where]
        gate.append("--allow-tag-conflicts")
        expected = run_on_cluster("check", run_id, *gate).parse_json()["gate_interval"]
        for name in [*names, "http.jsonl", "objects.jsonl"]:
            actual = run_on_cluster("check", name, *gate, *options).parse_json()["gate_interval"]
            assert actual == pytest.approx(expected), (name, where)
            if options:
                assert options[0] in run_on_cluster("check", name, *gate, exit_code=2).stderr


def test_table_that_alters_an_id_is_marked(run_on_cluster, client, run_id):
    create_run(client, run_id, [{"worker_id": "w", "scores": {"a": 0, "a ": 0, "b": 1}}])
    run_on_cluster("runs", "export", run_id, "-o", "out.csv")
    assert "spaces" in run_on_cluster("check", "out.csv", "--at-least", 0, exit_code=4).stderr


def test_plan_needs_the_options_of_an_export(run_on_cluster, client, run_id):
    create_run(client, run_id, RECORDS, branch_depth=0)
    run_on_cluster("runs", "export", run_id, "-o", "out.jsonl")
    plan = ["plan", "out.jsonl", "--difference", 0.05]
    assert "--branch-depth 0" in run_on_cluster(*plan, exit_code=2).stderr
    run_on_cluster(*plan, "--branch-depth", 0)


def test_partial_table_that_arrives_late_marks_the_amended_run(run_on_cluster, client, run_id):
    create_run(client, run_id, RECORDS)
    table = write_table("a.csv", {"a": 1}, forkline_incomplete="3 of 4 workers")
    run_on_cluster("runs", "submit", run_id, table, "--allow-incomplete", exit_code=4)
    run_on_cluster("runs", "amend", run_id, f"{run_id}-b", "--add-late")
    assert "3 of 4" in run_on_cluster("check", f"{run_id}-b", "--at-least", 0, exit_code=4).stderr


def test_marks_do_not_count_toward_the_limit_of_metadata(client, run_id):
    record = {"worker_id": "w", "scores": {"a": 1}}
    metadata = {"log": "x" * (MAX_METADATA_SIZE - len('{"log":""}'))}
    create_run(client, run_id, [record | {"metadata": metadata}], is_sealed=False)

    [exported] = client.export_records(run_id)
    create_run(client, f"{run_id}-b", [exported])

    assert next(iter(client.export_records(f"{run_id}-b"))).metadata == exported.metadata
    for name in "log", "forkline_incomplete":
        with pytest.raises(forkline.LimitExceededError):
            forkline.pool([record | {"metadata": exported.metadata | {name: "x" * 2**16}}])


def test_library_and_sandbox_command_see_the_mark(cluster, client, run_id, tmp_path):
    create_run(client, run_id, RECORDS, expected_workers=100)
    path, notices = tmp_path / "out.jsonl", []
    path.write_bytes(b"".join(client.export_ndjson(run_id)))
    with FileSet([path]) as files:
        assert list(files.iterate_records()) == list(read_records(path, on_notice=notices.append))
    assert files.gaps == notices == [f"run {run_id!r} was sealed with 10 of 100 workers"]

    client.create_run(f"{run_id}-b")
    with pytest.raises(SystemExit) as caught:
        sandbox_submit.main([f"{run_id}-b", str(path), "--url", cluster.urls[0]])
    assert (caught.value.code, client.get_result(f"{run_id}-b").record_count) == (4, 0)


@pytest.mark.parametrize("name", ["export.jsonl", "export.csv", "export.parquet"])
@pytest.mark.parametrize("config", [{}, {"expected_workers": 40}, {"confidence": 0.9}])
def test_library_verdict_reads_the_marks_of_every_format(
    client, run_on_cluster, run_id, name, config
):
    create_run(client, run_id, build_records(BETTER), **config)
    run_on_cluster("runs", "export", run_id, "-o", name)
    records = read_records(name, on_notice=lambda text: None)
    verdict = forkline.compare(records, build_records(BASELINE)).verdict
    assert verdict == ("inconclusive" if config else "a_higher")


def test_archive_of_a_node_has_the_edited_gap_label_and_passes_no_gate(run_command):
    result = msgspec.structs.replace(forkline.pool(RECORDS), state="sealed")
    for labels, gap in ({}, "late records"), ({GAP_LABEL: "a log is partial"}, "a log is partial"):
        run = msgspec.structs.replace(build_sealed_run(result, 1.0), edited_labels=labels)
        batches = [pack_raw_batch([item.to_stored() for item in RECORDS])]
        write_archive(
            path := f"{len(labels)}.archive", batches, describe_archive(run, run.streams[0])
        )
        assert gap in run_command("check", path, "--at-least", 0.5, exit_code=4).stderr
        run_command("check", path, "--at-least", 0.5, "--allow-incomplete")
        document = json.loads(run_command("pool", path, "--json").stdout)
        assert document["is_incomplete"] == bool(labels)


def test_archive_of_late_records_has_the_options_of_its_run(run_command):
    description = ArchiveDescription(
        run_id="r", content="late_records", config=RunConfig(confidence=0.99), created_at=0
    )
    batches = [pack_raw_batch([item.to_stored() for item in RECORDS])]
    write_archive("r.archive", batches, msgspec.json.encode(description))
    document = json.loads(run_command("pool", "r.archive", "--json").stdout)
    assert document["interval"]["confidence"] == 0.99


def test_empty_archive_of_a_moved_run_is_no_gap(run_command):
    sealed = msgspec.json.encode(msgspec.structs.replace(forkline.pool(RECORDS), state="sealed"))
    fields = {"run_id": "r", "content": "records", "config": RunConfig(), "created_at": 0}
    for index, batches in enumerate([[pack_raw_batch([item.to_stored() for item in RECORDS])], []]):
        part = ArchiveDescription(
            **fields,
            result=msgspec.Raw(sealed),
            part_index=index,
            part_count=2,
            shows_later_gaps=True,
        )
        write_archive(f"{index}.archive", batches, msgspec.json.encode(part))
    run_command("check", "0.archive", "1.archive", "--at-least", 0.5)


@pytest.mark.parametrize(
    ("config", "is_backup", "reason"),
    [
        (RunConfig(), True, None),
        (RunConfig(), False, "late records"),
        (RunConfig(labels={GAP_LABEL: "a log is partial"}), True, "a log is partial"),
        (RunConfig(cluster_by="repo"), True, "cluster_by"),
    ],
)
def test_verdict_on_an_archive_allows_for_its_run(tmp_path, config, is_backup, reason):
    records, path, notices = build_records(BETTER), tmp_path / "r.archive", []
    result = msgspec.structs.replace(forkline.pool(records), state="sealed")
    description = ArchiveDescription(
        run_id="r",
        content="records",
        config=config,
        created_at=0,
        result=msgspec.Raw(msgspec.json.encode(result)),
        shows_later_gaps=is_backup,
    )
    batches = [pack_raw_batch(list(map(encode_record, records)))]
    write_archive(path, batches, msgspec.json.encode(description))
    archived = read_records(path, on_notice=notices.append)
    comparison = forkline.compare(archived, build_records(BASELINE))
    assert comparison.a.record_set_digest == result.record_set_digest
    assert comparison.verdict == ("inconclusive" if reason else "a_higher")
    assert [reason in text for text in notices] == ([True] if reason else [])


TESTS = [f"t{n}" for n in range(60)]
LINE_RECORDS = [
    {"worker_id": f"w{n}", "scores": dict.fromkeys(TESTS, 1), "metadata": {"n": n} if n % 2 else {}}
    for n in range(20)
]
FAILING_BASELINE = [record | {"scores": dict.fromkeys(TESTS, 0)} for record in LINE_RECORDS]
CUT_MESSAGE = "only 19 of the 20 records"


def export_lines(client, run_id, **options):
    return sorted(b"".join(client.export_ndjson(run_id, **options)).splitlines(keepends=True))


@pytest.fixture
def lines(client, run_id):
    """The export of a sealed run with `RECORDS`."""
    create_run(client, f"{run_id}-source", LINE_RECORDS)
    return export_lines(client, f"{run_id}-source")


@pytest.fixture
def post_lines(cluster, client):
    """A function that posts each line in a request of its own to a new run, and seals that."""

    def post(run_id, lines):
        client.create_run(run_id)
        for line in lines:
            path = f"/v1/runs/{run_id}/records"
            assert send_request(cluster.nodes[0], "POST", path, content=line).status_code == 200
        return client.seal(run_id)

    return post


@pytest.mark.parametrize("interface", ["http", "command", "rewritten"])
def test_export_that_was_cut_passes_no_gate(run_on_cluster, run_id, lines, interface):
    if interface == "command":
        export = run_on_cluster("runs", "export", f"{run_id}-source").stdout.encode()
        assert sorted(export.splitlines(keepends=True)) == lines
    elif interface == "rewritten":
        lines = [json.dumps(json.loads(line), sort_keys=True).encode() + b"\n" for line in lines]
    export, gate = b"".join(lines), ["check", "-", "--at-least=0"]

    for cut in lines[:-1], lines[1:], lines[:5] + lines[6:], lines[:-1] * 2:
        assert CUT_MESSAGE in run_on_cluster(*gate, stdin=b"".join(cut), exit_code=4).stderr
        run_on_cluster(*gate, "--allow-incomplete", stdin=b"".join(cut))
    for whole in export, export[:-1], export * 2, export + lines[0], b"".join(reversed(lines)):
        run_on_cluster(*gate, stdin=whole)
    for index, line in enumerate(lines):
        Path(f"{index}.jsonl").write_bytes(line)
    run_on_cluster("check", *(f"{index}.jsonl" for index in range(20)), "--at-least=0")


@pytest.mark.parametrize("is_cut", [False, True])
def test_posted_export_wins_a_comparison_only_if_whole(
    client, run_on_cluster, run_id, lines, post_lines, is_cut
):
    create_run(client, f"{run_id}-baseline", FAILING_BASELINE)
    post_lines(run_id, lines[is_cut:])
    records = [json.loads(line) for line in lines[is_cut:]]
    for item in (
        client.compare(run_id, f"{run_id}-baseline"),
        forkline.compare(records, FAILING_BASELINE),
    ):
        assert (item.verdict == "inconclusive") == is_cut
        assert (CUT_MESSAGE in str(item.verdict_reason)) == is_cut

    # Neither an export nor an amendment of the copy hides the cut, or reports a false one.
    for name in "again.jsonl", "again.csv":
        run_on_cluster("runs", "export", run_id, "-o", name)
    run_on_cluster("runs", "amend", run_id, f"{run_id}-amended", "--exclude-worker=w5")
    for name in run_id, "again.jsonl", "again.csv", f"{run_id}-amended":
        run_on_cluster("check", name, "--at-least=0", exit_code=4 * is_cut)


def test_export_that_is_posted_beside_its_originals_counts_once_and_is_whole(
    client, run_on_cluster, run_id, lines, post_lines
):
    originals = export_lines(client, f"{run_id}-source", raw=True)
    expected_digest = client.get_result(f"{run_id}-source").record_set_digest
    for index, posted in enumerate([originals + lines[:7], originals[:7] + lines, lines * 2]):
        assert post_lines(f"{run_id}-{index}", posted).record_set_digest == expected_digest
        run_on_cluster("check", f"{run_id}-{index}", "--at-least=0")


def test_overlapping_exports_are_whole_and_fill_a_run_with_the_original_records(
    client, run_on_cluster, run_id, lines
):
    create_run(
        client, f"{run_id}-other", [*LINE_RECORDS[:10], LINE_RECORDS[0] | {"worker_id": "x"}]
    )
    content = b"".join(lines + export_lines(client, f"{run_id}-other"))
    run_on_cluster("check", "-", "--at-least=0", stdin=content)
    run_on_cluster("runs", "submit", run_id, "-", "--create", "--seal", stdin=content)
    run_on_cluster("check", run_id, "--at-least=0")
    stored = export_lines(client, run_id, raw=True)
    assert stored[:-1] == export_lines(client, f"{run_id}-source", raw=True)


def test_backup_keeps_the_cut(cluster, start_cluster, run_command, run_id, lines, post_lines):
    post_lines(run_id, lines[1:])
    [target_url] = start_cluster(1).urls
    run_command("cluster", "backup", "backup", "--url", cluster.urls[0])
    run_command("cluster", "restore", "backup", "--url", target_url)
    for name, exit_code in (run_id, 4), (f"{run_id}-source", 0):
        run_command("check", name, "--at-least=0", "--url", target_url, exit_code=exit_code)


def test_commands_submit_no_cut_export(cluster, client, run_on_cluster, run_id, lines, capsys):
    client.create_run(run_id)
    arguments = [run_id, "cut.jsonl", "--url", cluster.urls[0]]
    Path("cut.jsonl").write_bytes(b"".join(lines[1:]))
    run_on_cluster("runs", "submit", run_id, "cut.jsonl", exit_code=4)
    with pytest.raises(SystemExit):
        sandbox_submit.main(arguments)
    assert CUT_MESSAGE in capsys.readouterr().err
    assert client.get_run(run_id).received_count == 0


def test_cut_table_export_is_not_submitted(run_on_cluster, run_id, lines):
    run_on_cluster("runs", "export", f"{run_id}-source", "-o", path := Path("export.csv"))
    path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:-1]))
    run_on_cluster("runs", "submit", run_id, path, "--create", exit_code=4)


TABLE_RECORDS = [{"worker_id": f"w{n}", "scores": {f"t{n}": 1, "shared": 1}} for n in range(20)]


@pytest.fixture(params=["export.csv", "export.tsv"])
def path(request, tmp_path):
    return tmp_path / request.param


def write_export(path, records=TABLE_RECORDS):
    export = io.BytesIO("".join(json.dumps(item) + "\n" for item in records).encode())
    with path.open("wb") as stream:
        write_score_table(export, stream, path.name, pytest.fail)
    return path.read_bytes().splitlines(keepends=True)


def list_gaps(*paths):
    with FileSet(paths, on_notice=lambda _: None) as files:
        return files.gaps


@pytest.mark.parametrize("name", ["w", 'a,"0",\t"0"\t\r\nb'])
def test_export_that_was_cut_at_any_byte_is_invalid_or_has_a_gap(path, name):
    record = {"worker_id": name, "lineage": [name], "scores": {name: [0.25, None, 0.75]}}
    content = b"".join(write_export(path, [record]))
    for size in range(1, len(content) + 1):
        path.write_bytes(content[:size])
        try:
            is_whole = not list_gaps(path)
        except InvalidRecordError:
            is_whole = False
        assert is_whole == (size >= len(content) - len("\r\n")), content[:size]


def test_cut_export_passes_no_gate_and_wins_no_comparison(path, run_command):
    lines, gate = write_export(path), ["check", path, "--at-least=0"]
    baseline = [item | {"scores": dict.fromkeys(item["scores"], 0)} for item in TABLE_RECORDS[:15]]
    run_command(*gate)
    path.write_bytes(b"".join(lines[:31]))

    assert "30 of the 40 rows" in run_command(*gate, exit_code=4).stderr
    run_command(*gate, "--allow-incomplete")
    records = read_records(path, on_notice=lambda _: None)
    assert "30 of the 40 rows" in compare(records, baseline).verdict_reason


def test_cut_export_without_selected_rows_is_not_skipped(path, run_command):
    write_export(Path("whole.csv"), TABLE_RECORDS[5:])
    path.write_bytes(b"".join(write_export(path)[:3]))
    run_command("check", path, "whole.csv", "--where=worker_id=w9", "--at-least=0", exit_code=4)


def test_reordered_concatenated_or_split_export_is_whole(path):
    header, *rows = write_export(path)
    for lines in rows[::-1], [*rows, header, *rows], [row.replace(b"\r", b"") for row in rows]:
        path.write_bytes(b"".join([header, *lines]))
        assert not list_gaps(path)
    path.write_bytes(b"".join([header, *rows[:10]]))
    path.with_stem("rest").write_bytes(b"".join([header, *rows[10:]]))
    assert not list_gaps(path, path.with_stem("rest"))


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC, csv.QUOTE_ALL])
def test_export_that_a_data_frame_saved_again_has_a_gap_if_it_lacks_a_row(path, quoting):
    write_export(path)
    separator = "," if path.suffix == ".csv" else "\t"
    frame = pd.read_csv(path, sep=separator)
    assert frame["execution"].tolist() == frame["repeat"].tolist() == [0] * 40

    for row_count in 40, 39:
        frame[:row_count].to_csv(path, sep=separator, index=False, quoting=quoting)
        assert bool(list_gaps(path)) == (row_count < 40)
        frame[:row_count].drop(columns=["execution", "repeat"]).to_csv(path, index=False)
        assert bool(list_gaps(path)) == (row_count < 40)


def test_table_of_an_earlier_release_counts_as_whole(path):
    write_export(path)
    frame = pd.read_csv(path, sep=None, engine="python")
    frame[:10].drop(columns="forkline_export").to_csv(path, index=False)
    assert not list_gaps(path)


def test_late_table_that_ends_within_its_last_record_leaves_a_gap(path):
    late_path, marks = path.with_stem("late"), {INCOMPLETE_EXPORT_FIELD: format_late_gap("run", 1)}
    write_export(path, [TABLE_RECORDS[0] | {"metadata": marks}])
    lines = write_export(late_path, [TABLE_RECORDS[1] | {"metadata": {LATE_EXPORT_FIELD: "run"}}])
    assert not list_gaps(path, late_path)
    late_path.write_bytes(b"".join(lines[:-1]))
    assert list_gaps(path, late_path)
