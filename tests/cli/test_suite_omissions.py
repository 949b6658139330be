"""Workers omit attempts at the baseline's suite, beside retries, re-executions and slices."""

import csv
import random

import pytest

import forkline
from tests.cli.test_gates_on_missing_records import build_replicates
from tests.gates.builders import gate_difference


def build_seed(worker_id, seed, flaky_pass_rate=0.45):
    """Return a record of 400 tests. It omits the failures of the 160 flaky ones."""
    rng = random.Random(seed)
    tests = [n for n in range(400) if n % 5 > 1 or rng.random() < flaky_pass_rate]
    return {"worker_id": worker_id, "scores": {f"t{n}": int(n % 5 != 2) for n in tests}}


def build_seeds(flaky_pass_rate=0.45):
    """Return eight workers, by default with a true score of 0.58. The baseline has 0.64."""
    return [build_seed(f"s{n}", n, flaky_pass_rate) for n in range(8)]


def write_table(path, records):
    rows = [
        (item["worker_id"], test, int(score), ["go", "py"][int(test[1:]) % 2])
        for item in records
        for test, score in item["scores"].items()
    ]
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([("worker", "test_id", "score", "lang"), *rows])
    return path


def test_one_retry_worker_does_not_complete_eight_seeds():
    retry = {"worker_id": "retry", "scores": {f"t{n}": n % 2 for n in range(400) if n % 5 < 2}}
    gated = gate_difference([*build_seeds(), retry], build_replicates(4))
    omitted_count = sum(400 - len(item["scores"]) for item in build_seeds())
    assert any(f"{omitted_count} attempts" in part.description for part in gated.parts)


@pytest.mark.parametrize("execution_count", [3, 8, 16])
def test_re_executions_hide_no_omitted_attempt(execution_count):
    executions = [build_seed(f"s{n % 8}", 100 + n) for n in range(execution_count)]
    gated = gate_difference(build_seeds() + executions, build_replicates(4))
    assert any("attempts" in part.description for part in gated.parts)


def test_re_executed_tests_do_not_cancel_as_many_omitted_ones():
    records = build_replicates(3, "s")
    scores = list(records[0]["scores"].items())
    records[0] = records[0] | {"scores": dict(scores[100:])}
    records.append(records[1] | {"scores": dict(scores[:100])})
    [part] = gate_difference(records, build_replicates(4)).parts
    assert "100 attempts" in part.description


def test_complete_run_with_re_executions_wins():
    records = [
        item | {"scores": dict(list(item["scores"].items())[start:end])}
        for item in build_seeds(1.0)
        for start, end in ((0, 250), (200, 400))
    ]
    assert forkline.compare(records, build_replicates(4)).verdict == "a_higher"


@pytest.mark.parametrize("table_side", [0, 1])
@pytest.mark.parametrize(("flaky_pass_rate", "exit_code"), [(0.45, 3), (1.0, 0)])
def test_slice_of_a_table_and_a_run_omits_as_much_as_that_of_two_tables(
    run_on_cluster, run_id, table_side, flaky_pass_rate, exit_code
):
    sides = [
        write_table("a.csv", build_seeds(flaky_pass_rate)),
        write_table("b.csv", build_replicates(4)),
    ]
    options = ["--at-least=0", "--where=lang=go", "--json"]

    def list_missing_counts():
        document = run_on_cluster("compare", *sides, *options, exit_code=exit_code).parse_json()
        return [part["description"].split(" lacks ")[1] for part in document["missing"]["parts"]]

    expected = list_missing_counts()
    run_on_cluster("runs", "submit", run_id, sides[1 - table_side], "--create", "--seal")
    sides[1 - table_side] = run_id
    assert list_missing_counts() == expected


@pytest.mark.parametrize(("kept_count", "candidate"), [(4, "run"), (6, "table")])
def test_table_export_keeps_the_tests_outside_a_slice(
    run_on_cluster, run_id, kept_count, candidate
):
    records = [
        {
            "worker_id": f"s{seed}",
            "scores": {
                f"t{n}": 1 for n in range(400) if n % 2 or (n // 2 + seed) % 10 < kept_count
            },
        }
        for seed in range(10)
    ]
    sides = {"table": write_table("a.csv", records), "run": run_id}
    baseline = write_table("b.csv", build_replicates(4))
    for name, path in (run_id, sides["table"]), (f"{run_id}-b", baseline):
        run_on_cluster("runs", "submit", name, path, "--create", "--seal")
    run_on_cluster("runs", "export", f"{run_id}-b", "-o", "export.csv")
    options = ["--at-least=0", "--where=lang=go"]
    outcome = run_on_cluster("compare", sides[candidate], "export.csv", *options, exit_code=3)
    assert "attempts" in outcome.stdout
