"""The results of agent harnesses reach a gate, as files and through a run."""

from tests.importers.test_agent_harnesses import write_harbor_job, write_metr_runs


def test_harbor_jobs_are_compared(run_on_cluster, run_id, tmp_path):
    better = write_harbor_job(tmp_path / "better", {"new": [[1, 1], [1, None]] * 20})
    worse = write_harbor_job(tmp_path / "worse", {"old": [[1, 0], [0, None]] * 20})
    run_on_cluster("runs", "submit", run_id, better, "--create", "--seal")
    reports = [
        run_on_cluster("compare", side, worse, "--at-least", 0, "--json").parse_json()
        for side in (better, run_id)
    ]
    assert reports[0]["gate_interval"] == reports[1]["gate_interval"]


def test_one_model_of_metr_runs_is_submitted(run_on_cluster, run_id, tmp_path):
    path = write_metr_runs(tmp_path / "runs.jsonl")
    run_on_cluster("runs", "submit", run_id, path, "--where", "alias=New", "--create", "--seal")
    for source in [run_id], [path, "--where", "alias=New"]:
        gate = "check", *source, "--at-least", 0.5, "--json"
        assert run_on_cluster(*gate, exit_code=3).parse_json()["result"]["estimate"] == 0.625
