"""`--roster`, and the rosters of exports, backups and amended runs."""

import json

import pytest

import forkline
from forkline.cli.sources.roster_files import read_roster_file
from forkline.records.roster_entries import pack_roster
from tests.cluster.helpers import get_statistics
from tests.cluster.test_planned_runs import ROSTER, build_records

ENTRIES = ["w", {"trial": "é", "tests": ["a", "b"]}]
INCOMPLETE_EXIT_CODE = 4


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (json.dumps(ENTRIES, indent=2, ensure_ascii=False), ENTRIES),
        (json.dumps({"roster": ENTRIES}), ENTRIES),
        ("\r\n".join(map(json.dumps, reversed(ENTRIES))), ENTRIES),
        ("{3F25}\r\n\r\né\rz\n", ["{3F25}", "é", "z"]),
    ],
    ids=["array", "configuration", "JSON Lines", "IDs"],
)
def test_every_form_of_file_gives_its_roster(tmp_path, text, expected, encoding):
    (tmp_path / "roster.txt").write_bytes(text.encode(encoding))
    assert read_roster_file(tmp_path / "roster.txt") == pack_roster(expected)


@pytest.mark.parametrize(
    ("text", "message"),
    [("", "non-empty"), ('["w", {"trial"', "line 1"), ('[{"trial": 1}]', r"roster\[0\]: trial")],
)
def test_invalid_file_is_named(tmp_path, text, message):
    (tmp_path / "roster.txt").write_text(text)
    with pytest.raises(forkline.InvalidRequestError, match=f"roster.txt.*{message}"):
        read_roster_file(tmp_path / "roster.txt")


@pytest.fixture
def records(tmp_path, write_records):
    """The records in records.jsonl, which lack 35 cells of roster.json."""
    (tmp_path / "roster.json").write_text(json.dumps(ROSTER))
    records = [record.to_dict() for record in build_records(omitted_count=5)[1:]]
    write_records(records)
    return records


@pytest.fixture
def sealed_result(run_on_cluster, run_id, records):
    run_on_cluster("runs", "create", run_id, "--roster", "roster.json")
    arguments = "records.jsonl", "--seal", "--allow-incomplete", "--json"
    return run_on_cluster("runs", "submit", run_id, *arguments).parse_json()


def test_offline_commands_take_a_roster(run_command, records):
    expected = forkline.pool(records, roster=ROSTER)
    arguments = "records.jsonl", "--roster", "roster.json", "--json"
    assert get_statistics(run_command("pool", *arguments).parse_json()) == get_statistics(expected)
    lowest = expected.filled_estimates[0].interval.lower
    run_command("check", *arguments, "--at-least", lowest - 0.001)
    run_command("check", *arguments, "--at-least", lowest + 0.001, exit_code=3)
    comparison = run_command(
        "compare", "records.jsonl", *arguments, "--allow-incomplete"
    ).parse_json()
    assert comparison["a"]["missing_cell_count"] == comparison["b"]["missing_cell_count"] == 35


def test_missing_names_the_workers_that_lack_tests(run_on_cluster, run_id, sealed_result):
    outcome = run_on_cluster("runs", "missing", run_id)
    assert outcome.stdout.split() == ["w0", "w7"]
    assert "lacks 35 scores" in outcome.stderr


@pytest.mark.parametrize("name", ["export.jsonl", "export.csv"])
def test_export_is_gated_only_with_its_roster(
    run_on_cluster, run_id, sealed_result, tmp_path, name
):
    run_on_cluster("runs", "export", run_id, "-o", name)
    pooled = run_on_cluster("pool", name, "--json").parse_json()
    assert get_statistics(pooled) == get_statistics(sealed_result)
    gate = "check", name, "--at-least", 0.01
    run_on_cluster(*gate)
    (tmp_path / f"{name}.roster").unlink()
    assert "35 scores" in run_on_cluster(*gate, exit_code=INCOMPLETE_EXIT_CODE).stderr
    printed = run_on_cluster("runs", "roster", run_id).stdout
    run_on_cluster(*gate, "--roster", "-", stdin=printed.encode())
    other = json.dumps(ROSTER[1:]).encode()
    run_on_cluster(*gate, "--roster", "-", stdin=other, exit_code=INCOMPLETE_EXIT_CODE)


def test_roster_of_a_baseline_run_applies_to_a_file(run_on_cluster, run_id, sealed_result):
    comparison = run_on_cluster(
        "compare", "records.jsonl", run_id, "--json", "--allow-incomplete"
    ).parse_json()
    assert comparison["a"]["missing_cell_count"] == 35
    arguments = "check", run_id, "--at-least", 0, "--roster", "roster.json"
    assert "--roster applies only to files" in run_on_cluster(*arguments, exit_code=2).stderr


def test_amended_run_keeps_the_other_entries(run_on_cluster, run_id, sealed_result, records):
    arguments = "--exclude-worker", "w7", "--allow-incomplete", "--json"
    result = run_on_cluster("runs", "amend", run_id, f"{run_id}-2", *arguments).parse_json()
    assert get_statistics(result) == get_statistics(forkline.pool(records[:-1], roster=ROSTER[:-1]))
    assert result["missing_cell_count"] == 30


def test_restored_runs_keep_their_rosters_and_declarations(run_command, open_client):
    source, target = open_client(), open_client()
    record = forkline.Record("w", scores={"a": 1, "b": 0}, trial="t", retry=2)
    for run_id in "open", "sealed":
        source.create_run(run_id, roster=[{"trial": "t", "tests": list("abc")}], auto_seal=True)
        source.submit(run_id, record)
    source.seal("sealed", allow_incomplete=True)
    run_command("cluster", "backup", "backup", "--url", source.node.url)
    run_command("cluster", "restore", "backup", "--url", target.node.url)
    for run_id in "open", "sealed":
        assert target.get_explanation(run_id) == source.get_explanation(run_id)
        assert target.get_run(run_id).missing_cell_count == 1
        assert list(target.export_records(run_id)) == [record]


@pytest.mark.parametrize("name", ["export.jsonl", "export.csv", "export.parquet"])
def test_export_of_declared_records_has_their_ids(run_on_cluster, run_id, write_records, name):
    declarations = [{}, {"trial": "007"}, {"retry": 2**53}, {"trial": "=a", "retry": 1}]
    tags = {test: {"trial": "x", "retry": test} for test in "ab"}
    record = {"worker_id": "w", "scores": {"a": [1, 0], "b": [0, None]}, "tags": tags}
    path = write_records([record | declaration for declaration in declarations])
    sealed = run_on_cluster("runs", "submit", run_id, path, "--create", "--seal", "--json")
    run_on_cluster("runs", "export", run_id, "-o", name)
    pooled = run_on_cluster("pool", name, "--json")
    assert pooled.parse_json()["record_set_digest"] == sealed.parse_json()["record_set_digest"]


def test_submission_creates_its_run_with_a_roster(run_on_cluster, run_id, records, tmp_path):
    submit = "runs", "submit", run_id, "records.jsonl", "--roster=roster.json"
    assert "only with --create" in run_on_cluster(*submit, exit_code=2).stderr
    for _ in range(2):
        run_on_cluster(*submit, "--create")
    (tmp_path / "roster.json").write_text(json.dumps(ROSTER[1:]))
    assert "not the roster" in run_on_cluster(*submit, "--create", exit_code=4).stderr
    result = run_on_cluster("runs", "seal", run_id, "--allow-incomplete", "--json").parse_json()
    assert result["missing_cell_count"] == 35


def test_run_that_is_created_for_an_export_has_its_roster(run_on_cluster, run_id, sealed_result):
    run_on_cluster("runs", "export", run_id, "-o", "export.jsonl")
    arguments = f"{run_id}-copy", "export.jsonl", "--create", "--seal", "--allow-incomplete"
    result = run_on_cluster("runs", "submit", *arguments, "--json").parse_json()
    assert result["missing_cell_count"] == 35
