"""Fixtures that run the command line in this process."""

import contextlib
import io
import json
import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

import forkline
from forkline.cli import main
from tests.cluster.helpers import encode_ndjson


@dataclass
class Outcome:
    stdout: str
    stderr: str

    def parse_json(self) -> Any:
        return json.loads(self.stdout)


@pytest.fixture
def run_command(capsys, monkeypatch, tmp_path) -> Callable[..., Outcome]:
    """A function that runs `forkline` in `tmp_path` and asserts its exit code."""
    for name in [name for name in os.environ if name.startswith("FORKLINE_")]:
        monkeypatch.delenv(name)
    monkeypatch.chdir(tmp_path)

    def run(*arguments: object, exit_code: int = 0, stdin: bytes = b"") -> Outcome:
        monkeypatch.setattr("sys.stdin", io.TextIOWrapper(io.BytesIO(stdin)))
        capsys.readouterr()  # Inspect AI lists its hooks when it writes its first log.
        with pytest.raises(SystemExit) as raised:
            main([str(argument) for argument in arguments])
        outcome = Outcome(*capsys.readouterr())
        assert "Traceback" not in outcome.stderr, outcome.stderr
        assert (raised.value.code or 0) == exit_code, outcome
        return outcome

    return run


@pytest.fixture
def run_on_cluster(run_command, cluster, monkeypatch) -> Callable[..., Outcome]:
    """`run_command`, with FORKLINE_URL set to the shared cluster."""
    monkeypatch.setenv("FORKLINE_URL", ",".join(cluster.urls))
    return run_command


@pytest.fixture
def write_records(tmp_path) -> Callable[..., Path]:
    """A function that saves records as JSON Lines."""

    def write(records: list[dict[str, Any]], name: str = "records.jsonl") -> Path:
        (tmp_path / name).write_bytes(encode_ndjson(records))
        return tmp_path / name

    return write


@pytest.fixture
def open_client(start_cluster):
    """A function that starts a cluster of one node, which its client has as `node`."""
    with contextlib.ExitStack() as stack:

        def start(*node_arguments, **options):
            cluster = start_cluster(1, node_arguments=list(node_arguments))
            client = stack.enter_context(forkline.Client(cluster.urls, **options))
            client.cluster, client.node = cluster, cluster.nodes[0]
            return client

        yield start
