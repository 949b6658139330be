"""On every route, an analysis has one estimand, one suite and one order, and names every run.

ANALYSIS_SEED_COUNT sets the number of random sets of runs for each route.
"""

import csv
import itertools
import os
import random

import msgspec
import pytest

import forkline
from forkline.analysis.analysis_schema import RankReport, Trend
from tests.analysis.run_sets import RunSet
from tests.cli.gate_inputs import create_run

SEEDS = range(int(os.environ.get("ANALYSIS_SEED_COUNT", "8")))


@pytest.mark.parametrize("seed", SEEDS)
def test_records(seed):
    runs = RunSet.draw(random.Random(f"records {seed}"))
    steps = {name: name for name in runs.records}
    runs.check_ranking(forkline.rank_runs(runs.records, **runs.estimand), steps)
    runs.check_trend(forkline.find_regressions(runs.records, **runs.estimand), steps)


def write_table(directory, records):
    directory.mkdir(parents=True)
    with (directory / "scores.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["test_id", "score", "domain", "weight", "repo"])
        for record in records:
            for name, score in record["scores"].items():
                writer.writerow([name, score, *record["tags"][name].values()])


@pytest.mark.parametrize("seed", SEEDS)
def test_tables(run_command, tmp_path, seed):
    runs = RunSet.draw(rng := random.Random(f"tables {seed}"))
    for name, records in runs.records.items():
        write_table(tmp_path / "results" / f"step={name}", records)
    empty_names = [name for name in ("step-1", "step-99999") if rng.random() < 0.3]
    for name in empty_names:
        write_table(directory := tmp_path / "results" / f"step={name}", [])
        if rng.random() < 0.5:
            (directory / "scores.csv").unlink()
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in runs.estimand.items()]
    arguments, steps = ("results/", "--by=step", "--json", *flags), {x: x for x in runs.records}

    ranking = msgspec.json.decode(run_command("rank", *arguments).stdout, type=RankReport)
    trend = msgspec.json.decode(run_command("trend", *arguments).stdout, type=Trend)

    runs.check_ranking(ranking, steps)
    runs.check_trend(trend, steps)
    assert sorted(item.name for item in ranking.excluded) == empty_names
    assert [item.name for item in trend.checkpoints if item.problem] == empty_names


@pytest.mark.parametrize("seed", SEEDS)
def test_cluster(cluster, run_on_cluster, run_id, seed):
    runs, steps = RunSet.draw(rng := random.Random(f"cluster {seed}")), {}
    with forkline.Client(cluster.urls) as client:
        versions = {}  # the IDs of a run and its chain of amendments
        for index, (name, records) in enumerate(runs.records.items()):
            versions[name] = [f"{run_id}-{index}-{n}" for n in range(rng.choice([1, 1, 2, 3, 4]))]
            extra = [{"worker_id": x, "scores": {"t100": 0}} for x in versions[name][1:]]
            options = runs.estimand if name in runs.declaring_names else {}
            labels = {"job": run_id, "step": name}
            create_run(client, versions[name][0], records + extra, labels=labels, **options)
        replaced_ids = []
        for name, ids in rng.sample(list(versions.items()), len(versions)):
            for source, target in itertools.pairwise(ids):
                run_on_cluster("runs", "amend", source, target, f"--exclude-worker={target}")
                if rng.random() < 0.5:
                    client.delete_run(source)
                else:
                    replaced_ids.append(source)
            steps[ids[-1]] = name
        ranking = client.rank_runs(labels={"job": run_id})
        trend = client.find_regressions(prefix=run_id, order_by=rng.choice([None, "step"]))

    runs.check_ranking(ranking, steps)
    runs.check_trend(trend, steps)
    for report in ranking, trend:
        assert all(repr(name) in " ".join(report.notes) for name in replaced_ids)
    # For `tests`, the command selects the runs itself.
    assert run_on_cluster("tests", f"--label=job={run_id}", "--json").parse_json()["runs"] == [
        item.name for item in trend.checkpoints
    ]


def test_analyses_take_more_run_ids_than_fit_a_request_line(client, run_id):
    run_ids = [f"{run_id}-{index:03}".ljust(200, "x") for index in range(90)]
    record = {"worker_id": "w", "scores": {f"t{index}": index % 2 for index in range(10)}}
    for name in run_ids:
        create_run(client, name, [record])
    assert [point.name for point in client.find_regressions(run_ids).checkpoints] == run_ids
    assert {entry.name for entry in client.rank_runs(run_ids[:30]).entries} == {*run_ids[:30]}
