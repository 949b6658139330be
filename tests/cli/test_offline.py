"""Commands that need no cluster, and behavior common to all commands."""

import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest

import forkline
from forkline.cli import sandbox_submit
from forkline.cli.app import app
from forkline.cli.commands.simulate_commands import ScoreOption, WorkloadOptions
from forkline.cli.exit_codes import ExitCode
from forkline.importers import read_records
from forkline.synthetic.workload import Workload
from forkline.tokens import verify_token
from tests.cli.gate_inputs import create_run
from tests.cli.sources.test_source_reader import write_table
from tests.client.scripted_node import ScriptedNode, reply_with_problem
from tests.cluster.helpers import assert_pools, encode_ndjson, generate_records

RECORDS = generate_records(40)
HOSTILE_TEXT = "[/bold][red]x:smile:\x1b[2J\x9b\u202e\r\n"
ESCAPED_TEXT = r"[/bold][red]x:smile:\x1b[2J\x9b\u202e\r\n"
COMMANDS = [[command.name] for command in app.registered_commands] + [
    [group.name, command.name]
    for group in app.registered_groups
    for command in group.typer_instance.registered_commands
]


def test_pool_equals_the_library(run_command, write_records):
    options = ["--confidence", "0.9", "--fixed-kind", "observation", "--json"]
    stdin = encode_ndjson(RECORDS[20:])
    outcome = run_command("pool", write_records(RECORDS[:25]), "-", *options, stdin=stdin)
    assert_pools(outcome.parse_json(), RECORDS, confidence=0.9, fixed_kinds=["observation"])


def test_gate_names_standard_input(run_command):
    outcome = run_command("check", "-", "--at-least", 0, stdin=encode_ndjson(RECORDS))
    assert outcome.stdout.startswith("PASS: <stdin> is at least")


def test_empty_file_among_others_is_reported(run_command, write_records):
    empty_path = write_records([], "empty.jsonl")
    outcome = run_command("pool", write_records(RECORDS), empty_path)
    assert outcome.stderr == f"note: {empty_path} has no records\n"


def test_pool_table_shows_the_interval(run_command, write_records):
    output = run_command("pool", write_records(RECORDS)).stdout
    shown = re.search(r"Estimate +(\S+) \(95% interval (\S+) to (\S+)\)", output).groups()
    result = forkline.pool(RECORDS)
    expected = (result.estimate, result.interval.lower, result.interval.upper)
    assert tuple(map(float, shown)) == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize(("estimate", "precision"), [(1e30, 1e60), (0.0, 1e-60), (-1e-20, 1e50)])
def test_extreme_values_are_rendered(run_command, write_records, estimate, precision):
    path = write_records([RECORDS[0] | {"estimate": estimate, "precision": precision}])
    assert "Estimate" in run_command("pool", path, "--explain").stdout


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_text_of_users_stays_text(run_command, write_records, options):
    hostile = {"lineage": [], "evidence": [HOSTILE_TEXT + "."]}
    records = [item | hostile | {"worker_id": HOSTILE_TEXT + item["worker_id"]} for item in RECORDS]
    output = run_command("pool", write_records(records), "--explain", *options).stdout
    assert output.replace("\n", "").isprintable()
    if options:
        assert json.loads(output)["most_shared_evidence"][0]["id"] == HOSTILE_TEXT + "."
    else:
        assert output.count(ESCAPED_TEXT) >= 21


def test_error_message_escapes_a_file_name(run_command):
    outcome = run_command("pool", "a\x1b[2J", exit_code=2)
    assert outcome.stderr == "error: a\\x1b[2J: No such file or directory\n"


def test_invalid_record_names_the_file_line_and_field(run_command, write_records):
    path = write_records([*RECORDS[:2], RECORDS[2] | {"precision": 0}])
    outcome = run_command("pool", path, exit_code=2)
    assert re.search(r"records\.jsonl.*line 3.*precision", outcome.stderr)
    assert outcome.stdout == ""


def test_check_gates_on_the_whole_interval(run_command, write_records):
    path, interval = write_records(RECORDS), forkline.pool(RECORDS).interval
    middle = (interval.lower + interval.upper) / 2
    for bounds, decision, exit_code in [
        (["--at-least", interval.lower], "pass", 0),
        (["--at-least", interval.lower, "--at-most", interval.upper], "pass", 0),
        (["--at-least", middle], "inconclusive", 3),
        (["--at-least", 0, "--at-most", middle], "inconclusive", 3),
        (["--at-least", interval.upper + 1e-9], "fail", 1),
        (["--at-most", 0], "fail", 1),
    ]:
        outcome = run_command("check", path, *bounds, "--json", exit_code=exit_code)
        assert outcome.parse_json()["decision"] == decision


def test_compare_equals_the_library_and_gates_only_on_request(run_command, write_records):
    lower = [item | {"estimate": item["estimate"] - 0.3} for item in generate_records(40, seed=1)]
    paths = write_records(lower, "a.jsonl").name, write_records(RECORDS, "b.jsonl").name
    expected = msgspec.to_builtins(forkline.compare(lower, RECORDS))
    assert run_command("compare", *paths, "--json").parse_json() == expected
    assert "B is higher" in run_command("compare", *paths, "--at-least", -0.01, exit_code=1).stdout


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("pool empty.jsonl", "empty.jsonl"),
        ("pool . ", "no records in ."),
        ("pool x --confidence 95", "0.95"),
        ("pool x --fixed-kind model", "base_model"),
        ("check r1", "--at-least"),
        ("check r1 --at-least nan", "finite"),
        ("check r1 --at-least 2 --at-most 1", "exceeds"),
        ("check ./missing --at-least 0", "No such file"),
        ("runs list --url ftp://x", "ftp://x"),
        ("runs list --label novalue", "NAME=VALUE"),
        ("runs list --timeout 0", "timeout"),
        ("runs create r1 --label a=\udcff", "labels"),
        ("runs create r1 --auto-seal", "expected_workers"),
        ("cluster drain ..", "node name"),
        ("runs delete r1", "--yes"),
        ("runs amend r1 r2", "nothing to amend"),
        ("demo --overlap 90", "overlap"),
        ("token create --role read", "FORKLINE_SECRET"),
    ],
)
def test_user_error_is_reported_before_any_request(run_command, monkeypatch, arguments, message):
    Path("empty.jsonl").touch()
    with ScriptedNode(reply_with_problem(403, "forbidden")) as node:
        monkeypatch.setenv("FORKLINE_URL", node.url)
        assert message in run_command(*arguments.split(), exit_code=2).stderr
    assert node.requests == []


def test_token_is_signed_with_the_secret(run_command, monkeypatch):
    monkeypatch.setenv("FORKLINE_SECRET", secret := "a-secret-for-the-tests")
    arguments = ["token", "create", "--role", "submit", "--run", "r1", "--expires-in"]
    earliest_expiry = int(time.time()) + 5400
    claims = verify_token(secret, run_command(*arguments, "90m").stdout.strip())
    assert (claims.role, claims.run_id) == ("submit", "r1")
    assert earliest_expiry <= claims.expires_at <= time.time() + 5401
    assert "unit" in run_command(*arguments, "90", exit_code=2).stderr


@pytest.mark.parametrize("command", COMMANDS, ids=" ".join)
def test_command_has_help_and_documentation(run_command, command):
    assert run_command(*command, "--help").stdout.startswith(f"Usage: forkline {' '.join(command)}")
    assert f"`{' '.join(command)}" in read_manual()


def test_exit_codes_are_documented():
    assert [int(code) for code in re.findall(r"^\| (\d+) \|", read_manual(), re.M)] == [*ExitCode]


def read_manual():
    return (Path(__file__).parents[2] / "docs" / "cli.md").read_text()


def test_workload_options_match_the_workload():
    assert WorkloadOptions().build_workload(ScoreOption.NONE) == Workload()


def test_help_loads_no_large_library():
    command = [sys.executable, "-X", "importtime", "-m", "forkline", "--help"]
    process = subprocess.run(command, capture_output=True, text=True, check=True)
    modules = {line.rpartition("|")[2].strip() for line in process.stderr.splitlines()}
    assert "typer" in modules
    assert modules.isdisjoint({"numpy", "numba", "rich", "asyncio", "aiohttp"})


def test_shell_completes_commands():
    variables = {"_FORKLINE_COMPLETE": "complete_bash", "COMP_WORDS": "forkline runs ex"}
    environment = os.environ | variables | {"COMP_CWORD": "2"}
    output = subprocess.check_output([sys.executable, "-m", "forkline"], env=environment, text=True)
    assert output.split() == ["explain", "export"]


SCORED_RECORDS = [{"worker_id": f"w{n}", "scores": {f"t{n}": n % 2}} for n in range(20)]


def create_run_with_late_record(client, run_id):
    create_run(client, run_id, SCORED_RECORDS[1:])
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, SCORED_RECORDS[0])


def test_records_of_a_file_can_be_pooled_and_submitted(client, run_id, tmp_path):
    path = write_table(tmp_path / "a.csv", score=[0, 1] * 10)

    create_run(client, run_id, read_records(path))

    assert client.get_result(run_id).interval == forkline.pool(forkline.read_records(path)).interval


@pytest.mark.parametrize(
    "first_record", [SCORED_RECORDS[0], forkline.Record.from_dict(SCORED_RECORDS[0])]
)
def test_bytes_that_are_no_stored_record_are_refused(client, run_id, first_record):
    client.create_run(run_id)
    with pytest.raises(forkline.InvalidRecordError, match=r"^record 1: .*stored record"):
        client.submit_many(run_id, [first_record, b'{"worker_id": "w"}'])


@pytest.mark.parametrize("convert_record", [dict, forkline.Record.from_dict])
def test_rejected_record_has_only_its_index_in_the_input(client, run_id, convert_record):
    client.create_run(run_id, score_range=(0, 1))
    records = [*SCORED_RECORDS[:5], {"worker_id": "x", "scores": {"t": 2}}, *SCORED_RECORDS[5:]]
    with pytest.raises(forkline.InvalidRecordError, match=r"^record 5: worker_id 'x': "):
        client.submit_many(run_id, map(convert_record, records))


def test_gate_on_an_empty_run_says_that_it_has_no_records(client, run_on_cluster, run_id):
    client.create_run(run_id, expected_workers=3)
    gate = "check", run_id, "--at-least=0.5", "--stop-early", "--max-wait=0"
    assert f"{run_id} has no records" in run_on_cluster(*gate, exit_code=4).stderr


def test_sampled_candidate_is_told_of_planned_repeats(client, run_on_cluster, run_id):
    for name, test_count in ("a", 75), ("b", 100):
        records = [
            {
                "worker_id": f"w{n}",
                "scores": {f"t{(i + 25 * n) % 100}": 1 for i in range(test_count)},
            }
            for n in range(4)
        ]
        create_run(client, run_id + name, records, branch_depth=0)
    gate = "compare", run_id + "a", run_id + "b", "--at-least=-0.1"
    assert "--repeats planned" in run_on_cluster(*gate, exit_code=3).stdout
    run_on_cluster(*gate, "--allow-different-tests", exit_code=3)
    run_on_cluster(*gate, "--repeats", "planned")


def test_sandbox_command_copies_a_run_and_its_late_records(cluster, client, run_on_cluster, run_id):
    create_run_with_late_record(client, run_id)
    run_on_cluster("runs", "export", run_id, "-o", "sealed.jsonl")
    run_on_cluster("runs", "export", run_id, "--late", "-o", "late.jsonl")
    for names, exit_code in (["sealed.jsonl"], 4), (["sealed.jsonl", "late.jsonl"], 0):
        client.create_run(copy_id := f"{run_id}-{exit_code}")
        for name in names:
            sandbox_submit.main([copy_id, name, "--url", cluster.urls[0]])
        client.seal(copy_id)
        run_on_cluster("check", copy_id, "--at-least=0", exit_code=exit_code)
