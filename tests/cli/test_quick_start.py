"""The commands of the quick start run as printed, on results in the format of tau2-bench."""

import json
import re
from pathlib import Path

from tests.analysis.score_series import draw_scores
from tests.importers.test_agent_harnesses import write_tau2_results

TEXT = (Path(__file__).parents[2] / "docs" / "quickstart.md").read_text()


def write_results(model, rate, cost):
    Path(model).mkdir()
    for seed, domain in enumerate(["airline", "retail"]):
        path, scores = Path(model, f"{domain}.json"), draw_scores(rate, seed, 240)
        write_tau2_results(path, domain, [scores[x : x + 4] for x in range(0, 240, 4)])
        results = json.loads(path.read_text())
        results["info"]["agent_info"]["llm"] = model
        for index, simulation in enumerate(results["simulations"]):
            simulation["agent_cost"] = cost + index % 7 / 100
        path.write_text(json.dumps(results))


def test_commands_exit_as_described(run_on_cluster):
    models = re.search(r"for model in (.*); do", TEXT)[1].split()
    for model, rate, cost in zip(models, [0.8, 0.7, 0.4, 0.7], [0.4, 0.1, 0.02, 0.1], strict=True):
        write_results(model, rate, cost)
    Path("release.toml").write_text(re.search(r"```toml\n(.*?)```", TEXT, re.DOTALL)[1])
    steps = TEXT.partition("Report from sandboxes")[0]
    commands = re.findall(r"^(?:\$ |  )?forkline ((?!cluster).*)", steps, re.MULTILINE)
    assert {item.split()[0] for item in commands} == {"pool", "compare", "gate", "rank", "runs"}
    for command in commands:
        for line in dict.fromkeys(command.replace("$model", model) for model in models):
            run_on_cluster(*line.split(), exit_code=int(line.startswith("gate")))
    assert Path("tau2.parquet").stat().st_size
