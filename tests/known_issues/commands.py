"""Fixtures that run the command line in this process, whatever its exit code is."""

import json
import os
from typing import Any, NamedTuple

import pytest

from forkline.cli import main

PASSED, FAILED, INVALID, INCONCLUSIVE, REFUSED = range(5)


class CommandResult(NamedTuple):
    exit_code: int
    stdout: str
    stderr: str

    def parse_json(self) -> Any:
        return json.loads(self.stdout)


@pytest.fixture
def try_command(capsys, monkeypatch, tmp_path):
    """A function that runs `forkline` in `tmp_path`."""
    for name in [name for name in os.environ if name.startswith("FORKLINE_")]:
        monkeypatch.delenv(name)
    monkeypatch.chdir(tmp_path)

    def run(*arguments: object) -> CommandResult:
        capsys.readouterr()
        with pytest.raises(SystemExit) as raised:
            main([str(argument) for argument in arguments])
        return CommandResult(raised.value.code or 0, *capsys.readouterr())

    return run


@pytest.fixture
def try_on_cluster(try_command, cluster, monkeypatch):
    """`try_command`, with FORKLINE_URL set to the shared cluster."""
    monkeypatch.setenv("FORKLINE_URL", ",".join(cluster.urls))
    return try_command
