"""The client and `forkline-submit` with only the client's dependencies, as on Windows."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from forkline import Client, Record
from tests.cluster.helpers import generate_records

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
CLIENT_PROJECT, FULL_PROJECT = (
    tomllib.loads((REPOSITORY_DIRECTORY / directory / "pyproject.toml").read_text())["project"]
    for directory in ("deploy/client", ".")
)
DEPENDENCY_NAMES = [requirement.partition(">")[0] for requirement in CLIENT_PROJECT["dependencies"]]

PRELUDE = f"""
# On Linux, these modules import Unix modules themselves.
import asyncio, os, random, shutil, sys, threading

UNIX_MODULES = {{"fcntl", "grp", "posix", "pty", "pwd", "resource", "syslog", "termios", "tty"}}
ALLOWED_MODULES = {{"forkline", *{DEPENDENCY_NAMES}, *sys.stdlib_module_names}} - UNIX_MODULES

class Blocker:
    def find_spec(self, name, path, target=None):
        if name.partition(".")[0] not in ALLOWED_MODULES:
            raise ModuleNotFoundError(f"{{name}} is not installed")

for name in UNIX_MODULES:
    sys.modules.pop(name, None)
sys.meta_path.insert(0, Blocker())
for name in ("fork", "register_at_fork", "getuid", "sched_getaffinity", "uname"):
    delattr(os, name)
"""
SUBMIT_COMMAND = "from {} import {} as main; main()".format(
    *CLIENT_PROJECT["scripts"]["forkline-submit"].split(":")
)
RECORDS = generate_records(3)


def run_restricted(script: str, *arguments: str, stdin: bytes = b""):
    command = [sys.executable, "-c", PRELUDE + script, *arguments]
    return subprocess.run(command, input=stdin, capture_output=True, timeout=120, check=False)


def test_full_install_includes_the_client():
    assert set(CLIENT_PROJECT["dependencies"]) <= set(FULL_PROJECT["dependencies"])
    assert CLIENT_PROJECT["scripts"].items() <= FULL_PROJECT["scripts"].items()


def test_client_needs_no_other_dependency(cluster, run_id):
    script = """
import forkline
record = forkline.Record.from_scores({"a": 1, "b": 0, "c": 1}, worker_id="w")
roster = [{"worker_id": "w", "tests": ["a", "b"]}]
with forkline.Client(sys.argv[1]) as client:
    client.create_run(sys.argv[2], roster=roster, score_range=(0, 1))
    client.submit_many(sys.argv[2], [record])
    assert client.seal(sys.argv[2]).record_count == 1
    assert list(client.export_records(sys.argv[2])) == [record]
"""
    process = run_restricted(script, cluster.urls[0], run_id)
    assert (process.returncode, process.stderr) == (0, b"")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_command_submits_every_record(cluster, run_id, encoding):
    Client(cluster.urls).create_run(run_id)
    text = "\r\n".join(json.dumps(record, indent=2) for record in RECORDS)
    arguments = [run_id, "-", "--json", "--url", cluster.urls[0]]
    process = run_restricted(SUBMIT_COMMAND, *arguments, stdin=text.encode(encoding))
    assert (process.returncode, process.stderr) == (0, b"")
    expected_ids = sorted(Record.from_dict(record).record_id for record in RECORDS)
    assert json.loads(process.stdout)["record_ids"] == expected_ids


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (json.dumps([*RECORDS, RECORDS[0] | {"precision": -1}]).encode(), b"precision"),
        (b"", b"empty"),
        (b"[]", b"no records"),
        (b'{"worker_id": "\xff"}', b"not JSON text"),
    ],
    ids=["invalid", "empty", "no records", "not UTF-8"],
)
def test_command_stores_nothing_of_an_invalid_file(cluster, run_id, tmp_path, content, message):
    (tmp_path / "records.json").write_bytes(content)
    with Client(cluster.urls) as client:
        client.create_run(run_id)
        arguments = [run_id, str(tmp_path / "records.json"), "--url", cluster.urls[0]]
        process = run_restricted(SUBMIT_COMMAND, *arguments)
        assert process.returncode == 2
        assert message in process.stderr
        assert client.get_result(run_id).record_count == 0


def test_command_declares_a_trial_and_a_retry_unless_a_record_contradicts_them(cluster, run_id):
    arguments = [run_id, "-", "--url", cluster.urls[0], "--trial", "seed-1", "--retry", "2"]
    with Client(cluster.urls) as client:
        client.create_run(run_id)
        content = json.dumps([RECORDS[0], RECORDS[1] | {"retry": 0}]).encode()
        process = run_restricted(SUBMIT_COMMAND, *arguments, stdin=content)
        assert process.returncode == 2
        assert b"record index 1: retry must be absent or equal to --retry 2" in process.stderr
        assert client.get_result(run_id).record_count == 0
        content = json.dumps([RECORDS[0], RECORDS[1] | {"trial": "seed-1"}]).encode()
        assert run_restricted(SUBMIT_COMMAND, *arguments, stdin=content).returncode == 0
        assert set(client.export_records(run_id)) == {
            Record.from_dict(record | {"trial": "seed-1", "retry": 2}) for record in RECORDS[:2]
        }


def test_full_command_submits_one_record_without_large_libraries(cluster, run_id, tmp_path):
    (tmp_path / "record.json").write_text(json.dumps(RECORDS[0]))
    command = [sys.executable, "-X", "importtime", "-m", "forkline", "runs", "submit", run_id]
    command += [str(tmp_path / "record.json"), "--create", "--url", cluster.urls[0]]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
    imported = {line.rpartition("|")[2].strip() for line in process.stderr.splitlines()}
    assert "forkline.client" in imported
    assert imported.isdisjoint({"numba", "numpy", "rich", "scipy"})
