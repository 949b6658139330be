"""No crash exits with the code of a gate."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from forkline.cli import main
from forkline.cli.sources.file_source import FileSource

GATE = ["check", "scores.csv", "--at-least", "0.1"]


class PanicException(BaseException):
    """What PyO3 raises for a panic."""


@pytest.fixture(autouse=True)
def write_scores(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("scores.csv").write_text("test,score\n" + "".join(f"t{i},1\n" for i in range(20)))


@pytest.mark.parametrize(
    ("error", "expected_code"),
    [
        *((error, 70) for error in (PanicException(), MemoryError(), RecursionError(), EOFError())),
        *((SystemExit(code), 70) for code in (1, 3, "message")),
        (KeyboardInterrupt(), 130),
    ],
    ids=repr,
)
def test_crash_has_its_own_exit_code(monkeypatch, error, expected_code):
    def raise_error(*_):
        raise error

    monkeypatch.setattr(FileSource, "iterate_records", raise_error)
    with pytest.raises(SystemExit) as raised:
        main(GATE)
    assert raised.value.code == expected_code


def test_failed_import_is_not_a_failed_gate(monkeypatch):
    monkeypatch.setitem(sys.modules, "forkline.cli.command_groups", None)
    with pytest.raises(SystemExit) as raised:
        main(GATE)
    assert raised.value.code == 70


@pytest.mark.parametrize(
    ("stream", "arguments"),
    [("stdout", GATE), ("stdout", ["--help"]), ("stderr", ["pool", "missing.csv"])],
)
def test_broken_pipe_is_not_a_failed_gate(stream, arguments):
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as pipe:
        command = [sys.executable, "-m", "forkline", *arguments]
        assert subprocess.run(command, **{stream: pipe}, timeout=120).returncode == 141


@pytest.mark.parametrize("create_path", [Path.mkdir, Path.touch], ids=["directory", "file"])
def test_name_of_both_a_run_and_a_path_is_refused(run_on_cluster, run_id, create_path):
    run_on_cluster("runs", "submit", run_id, "scores.csv", "--create", "--seal")
    run_on_cluster("compare", run_id, run_id)
    create_path(Path(run_id))
    assert f"pass ./{run_id}" in run_on_cluster("compare", run_id, run_id, exit_code=2).stderr
