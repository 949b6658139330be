"""`forkline simulate` and `forkline demo`, and proof that their checks can fail."""

import asyncio
import json
import os
import signal
import subprocess
import sys

import msgspec
import psutil
import pytest
import typer

import forkline
from forkline.cli.commands.simulate_commands import print_report
from forkline.synthetic.sandbox import SandboxJob
from forkline.synthetic.scenario import Scenario
from forkline.synthetic.workload import Traffic, Workload
from tests.cluster.helpers import generate_records, wait_until

COMMAND = [sys.executable, "-m", "forkline"]


def build_scenario(cluster, run_id):
    workload = Workload(worker_count=40, ids_per_record=10, late_worker_count=2)
    traffic = Traffic(process_count=1, straggler_fraction=0.1, straggler_delay_seconds=0.01)
    job = SandboxJob(urls=cluster.urls, run_id=run_id, workload=workload, traffic=traffic)
    return Scenario(forkline.AsyncClient(cluster.urls), job, lambda count: None)


def test_simulate_reports_a_checked_result(cluster, run_id):
    options = ["--url", cluster.urls[0], "--run-id", run_id, "--workers", "100", "--ids", "20"]
    options += ["--pattern", "inherited", "--processes", "2", "--batch-size", "3", "--json"]
    report = json.loads(subprocess.check_output([*COMMAND, "simulate", *options], timeout=300))
    assert report["acknowledged_count"] == 105
    assert (report["result"]["worker_count"], report["result"]["state"]) == (100, "sealed")
    assert [check["is_passed"] for check in report["checks"]] == [True] * 4

    with pytest.raises(forkline.RunExistsError):
        asyncio.run(build_scenario(cluster, run_id).run(0.95))


def test_checks_detect_a_foreign_record(cluster, run_id, capsys):
    scenario = build_scenario(cluster, run_id)

    async def submit_foreign_record():
        await scenario.client.submit(run_id, generate_records(1)[0])

    sealed = asyncio.run(scenario.run(0.95, submit_foreign_record))
    scenario.compare_offline(sealed)
    assert [check.is_passed for check in scenario.checks] == [False, True, True, False]
    with pytest.raises(typer.Exit) as raised:
        print_report(scenario.build_report(sealed), as_json=False)
    assert raised.value.exit_code == 1
    assert "FAIL  the sealed result holds exactly" in capsys.readouterr().out


def test_sandbox_error_reaches_the_caller(cluster, run_id):
    scenario = build_scenario(cluster, run_id)
    scenario.job = msgspec.structs.replace(scenario.job, token="not ASCII: \u00e9")
    with pytest.raises(forkline.InvalidRequestError, match="token"):
        asyncio.run(scenario.run(0.95))


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_demo_passes_and_leaves_no_files(tmp_path, metadata):
    # Settings meant for another cluster must have no effect.
    environment = os.environ | {
        "TMPDIR": str(tmp_path),
        "FORKLINE_SECRET": "another-cluster-secret",
    }
    command = [*COMMAND, "demo", "--workers", "300", "--processes", "1", "--metadata", metadata]
    output = subprocess.check_output(command, env=environment, text=True, timeout=600)
    assert output.count("PASS") == 6
    assert all(name in output for name in ("Naive", "Distinct evidence", "Forkline", "True value"))
    assert list(tmp_path.iterdir()) == []


def test_interrupted_demo_leaves_no_processes_or_files(tmp_path):
    command = [*COMMAND, "demo", "--workers", "1000000", "--processes", "1"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with psutil.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as demo:
        try:
            assert any("are reporting" in line for line in demo.stderr)
            wait_until(
                lambda: any("forkline.synthetic.sandbox" in p.cmdline() for p in demo.children()),
                "a sandbox process runs",
            )
            descendants = demo.children(recursive=True)
        finally:
            demo.send_signal(signal.SIGINT)
        assert "Traceback" not in demo.communicate(timeout=120)[1]
    assert demo.returncode == 130
    assert [process for process in descendants if process.is_running()] == []
    assert list(tmp_path.iterdir()) == []
