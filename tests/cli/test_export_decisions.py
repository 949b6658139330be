"""A gate on a default export gives the decision of its run, or refuses."""

import gzip
import json
import random
from pathlib import Path

import msgspec
import pytest

import forkline
from forkline.archives.archive_producer import describe_archive
from forkline.cli import sandbox_submit
from forkline.importers import FileSet, read_records
from forkline.records.encoding import encode_record
from forkline.records.formats.archive_description import ArchiveDescription
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_raw_batch
from forkline.records.record_limits import MAX_METADATA_SIZE
from forkline.schema import GAP_LABEL, RunConfig
from tests.cli.test_gate_readings import client, create_run
from tests.cli.test_gate_rule import BASELINE, BETTER, build_records
from tests.cli.test_gates import build_worker_records, write_table
from tests.service.test_null_bounds import build_sealed_run

__all__ = ["client"]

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
@pytest.mark.parametrize("config", [{}, {"expected_workers": 40}, {"branch_depth": 1}])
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
