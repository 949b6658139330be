"""The Python examples in the manual run as printed."""

import re
from pathlib import Path

import forkline

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def run_examples(page: str, run_id: str) -> None:
    blocks = re.findall(r"```python\n(.*?)```", (DOCS_DIRECTORY / page).read_text(), re.DOTALL)
    exec("\n".join(blocks).replace("nightly-412", run_id), {})


def test_python_api_examples(cluster, run_id, monkeypatch):
    monkeypatch.setenv("FORKLINE_URL", cluster.urls[0])
    run_examples("python.md", run_id)
    with forkline.Client() as client:
        assert client.get_result(run_id).state == "sealed"


def test_quick_start_sandbox(cluster, run_id, monkeypatch):
    monkeypatch.setenv("FORKLINE_URL", cluster.urls[0])
    with forkline.Client() as client:
        client.create_run(run_id)
        run_examples("quickstart.md", run_id)
        assert client.get_result(run_id).record_count == 1


def test_declarations_example():
    run_examples("declarations.md", "unused")


def test_record_id_example():
    run_examples("formats.md", "unused")


def test_design_guide_prints_the_documented_results(capsys):
    run_examples("designing-a-run.md", "unused")
    text = (DOCS_DIRECTORY / "designing-a-run.md").read_text()
    expected_lines = re.findall(r"^print_result\(.*  # (.*)", text, re.MULTILINE)
    assert expected_lines
    assert capsys.readouterr().out.splitlines() == expected_lines


def test_analysis_example(cluster, run_id, monkeypatch):
    monkeypatch.setenv("FORKLINE_URL", cluster.urls[0])
    run_examples("analysis.md", run_id)
    with forkline.Client() as client:
        assert client.rank_runs(prefix=run_id).tied_for_best == [f"{run_id}-step-200"]
