"""Files, exports, copies and runs of the same records give the same gate, or a refusal.

FORKLINE_TEST_SEEDS=FIRST:END runs other designs than those of the suite.
"""

import json
import os
import re
import shlex

import msgspec
import pytest

import forkline
from forkline.cli import main
from forkline.errors import ConflictError, InvalidRequestError
from forkline.schema import SIDE_OPTION_NAMES
from tests.cli.gate_designs import generate_design

SEEDS = range(*map(int, os.environ.get("FORKLINE_TEST_SEEDS", "0:25").split(":")))


class Refusal(str):
    """The message of a gate that has not decided."""


def needs_flag(outcome):
    """Two runs that score their nulls differently need a flag, which their exports demand."""
    return "choose a value for missing_score" in outcome


def call_gate(evaluate, *inputs, **arguments):
    try:
        report = evaluate(*inputs, **arguments)
    except (ConflictError, InvalidRequestError) as error:
        return Refusal(error)
    return report.decision, msgspec.to_builtins(report.gate_interval)


@pytest.fixture
def run_gate(run_on_cluster, capsys):
    """A function that gates with the command, and adds the flags that an export demands."""

    def run(sources, gate, *flags):
        arguments = ["compare" if sources[1:] else "check", *sources, "--json", *flags]
        for name, value in gate.items():
            value = "=".join(*value.items()) if name == "where" else value
            arguments += ["--" + name.replace("_", "-"), *([] if value is True else [str(value)])]
        capsys.readouterr()
        with pytest.raises(SystemExit) as raised:
            main(arguments)
        output, errors = capsys.readouterr()
        if (raised.value.code or 0) in (0, 1, 3):
            report = json.loads(output)
            return report["decision"], report["gate_interval"]
        assert raised.value.code in (2, 4), errors
        if match := re.search(r"with options; pass (--.*)", errors):
            assert not {*shlex.split(match[1])} <= {*flags}, "it demands flags that it has"
            return run(sources, gate, *flags, *shlex.split(match[1]))
        return Refusal(errors)

    return run


def create_run(client, run_id, records, late_records=(), **config):
    client.create_run(run_id, **config)
    client.submit_many(run_id, records)
    client.seal(run_id, allow_incomplete=True)
    if late_records:
        with pytest.raises(forkline.RunSealedError):
            client.submit_many(run_id, late_records)
    return run_id


@pytest.mark.parametrize("seed", SEEDS)
def test_every_route_gives_the_gate_of_the_runs(seed, client, run_id, run_on_cluster, run_gate):
    design = generate_design(seed)
    runs, gate = design.runs, design.gate
    names = [
        create_run(client, f"{run_id}-{side}", x.records, x.late_records, **x.options, **x.size)
        for side, x in enumerate(runs)
    ]
    expected = call_gate(client.evaluate_gate, *names, **gate)
    exports = [list(client.export_records(name)) for name in names]
    rosters = [run.size.get("roster") for run in runs]
    options = [run.options for run in runs]
    # The routes that have all of the runs' input, and those that may also refuse for a lack of it.
    informed, others = {"command": run_gate(names, gate)}, {}
    is_whole = not any(run.late_records or run.lacks_records for run in runs)
    exported = informed if is_whole else others

    has_tables = all("scores" in run.records[0] for run in runs)
    for suffix in ["jsonl"] + ["csv"] * has_tables:
        paths = [f"{name}.{suffix}" for name in names]
        for name, path in zip(names, paths, strict=True):
            run_on_cluster("runs", "export", name, "-o", path)
        exported[suffix] = run_gate(paths, gate)
    for side in range(len(runs)) if runs[1:] else ():
        sources = [name + ".jsonl" * (index == side) for index, name in enumerate(names)]
        is_informed = not (runs[side].late_records or runs[side].lacks_records)
        (informed if is_informed else others)[f"export {side} and run"] = run_gate(sources, gate)

    copies = [
        create_run(client, f"{name}-copy", export, **run.options, **run.size)
        for name, export, run in zip(names, exports, runs, strict=True)
    ]
    exported["copies"] = call_gate(client.evaluate_gate, *copies, **gate)
    copies = [
        create_run(client, f"{name}-bare", export, **run.size)
        for name, export, run in zip(names, exports, runs, strict=True)
    ]
    others["copies without options"] = call_gate(client.evaluate_gate, *copies, **gate)
    for name in copies:
        run_on_cluster("runs", "export", name, "-o", f"{name}.jsonl")
    exported["exports of those"] = run_gate([f"{name}.jsonl" for name in copies], gate)

    if rosters[0] == rosters[-1]:  # The library takes one roster.
        arguments = gate | {"roster": rosters[0]}
        others["library"] = call_gate(forkline.evaluate_gate, *exports, **arguments)
        # The library takes each option once, for both sides.
        own_names = {x for x in SIDE_OPTION_NAMES if options[0].get(x) != options[-1].get(x)}
        shared = {k: v for item in options for k, v in item.items() if k not in own_names}
        arguments = shared | arguments
        exported["library with options"] = call_gate(forkline.evaluate_gate, *exports, **arguments)
        # Only a run or an export says which metric means are of.
        if is_whole and not own_names and (has_tables or "metric" not in shared):
            records = [run.records for run in runs]
            informed["records"] = call_gate(forkline.evaluate_gate, *records, **arguments)

    if isinstance(expected, Refusal):
        decided = {k: v for k, v in (informed | others).items() if not isinstance(v, Refusal)}
        assert needs_flag(expected) or decided == {}, expected
    else:
        decided = {k: v for k, v in others.items() if not isinstance(v, Refusal)}
        assert {k: v for k, v in (informed | decided).items() if v != expected} == {}, expected


@pytest.mark.parametrize(
    "seed", [x for x in SEEDS if any(run.late_records for run in generate_design(x).runs)]
)
def test_gate_covers_that_of_the_runs_with_their_late_records(
    seed, client, run_id, run_on_cluster, run_gate
):
    design, names, amended_names = generate_design(seed), [], []
    gate = {name: value for name, value in design.gate.items() if name != "allow_incomplete"}
    for side, run in enumerate(design.runs):
        config, records = run.options | run.size, run.records + run.late_records
        names += [
            name := create_run(client, f"{run_id}-{side}", run.records, run.late_records, **config)
        ]
        amended_names += [create_run(client, f"{name}-amended", records, **config)]
        run_on_cluster("runs", "export", name, "-o", f"{name}.jsonl")
        with open(f"{name}.jsonl", "ab") as file:
            file.writelines(client.export_ndjson(name, late=True))

    outcome = call_gate(client.evaluate_gate, *names, **gate)
    amended = call_gate(client.evaluate_gate, *amended_names, **gate)
    exported = run_gate([f"{name}.jsonl" for name in names], gate)

    assert exported == amended or isinstance(exported, Refusal) or needs_flag(amended)
    if not isinstance(outcome, Refusal):
        assert not isinstance(amended, Refusal), amended
        assert outcome[1]["lower"] <= amended[1]["lower"]
        assert outcome[1]["upper"] >= amended[1]["upper"]


@pytest.mark.parametrize("cause", ["own roster", "baseline's roster", "late first executions"])
def test_scores_against_means_cover_their_whole_estimate_by_test(cause, client, run_id, run_gate):
    """The candidate passes the shared tests. It skips or fails its private ones."""
    shared = {f"s{n}": int(n % 20 > 0) for n in range(180)}
    private = {f"w{worker}": [f"p{worker}-{n}" for n in range(20)] for worker in range(30)}
    roster = [{"worker_id": name, "tests": [*shared, *tests]} for name, tests in private.items()]
    means = {"estimate": 0.55, "precision": 800, "sample_count": 200}
    baseline = [
        means | {"worker_id": item["worker_id"], "evidence": {"test_case": item["tests"]}}
        for item in roster
    ]
    candidate, late = [{"worker_id": name, "scores": shared} for name in private], []
    size = {"roster": roster} if cause == "own roster" else {"expected_workers": 30}
    if cause == "late first executions":
        candidate, late = (
            [
                {"worker_id": name, "trial": name, "retry": n, "scores": shared | own_scores}
                for name, tests in private.items()
                for own_scores in [dict.fromkeys(tests, n)]
            ]
            for n in (1, 0)
        )
    options = {"missing_score": 0, "score_range": (0, 1)}
    create_run(client, run_id, candidate, late, **size, **options)
    roster = None if late else roster
    create_run(client, f"{run_id}-b", baseline, roster=roster, **options)

    outcome = run_gate([run_id, f"{run_id}-b"], {"at_least": 0})

    assert outcome[0] == "inconclusive"
    assert outcome[1]["lower"] < 0.22 - 0.55
    if cause == "own roster":
        arguments = options | {"roster": roster, "at_least": 0}
        assert call_gate(forkline.evaluate_gate, candidate, baseline, **arguments) == outcome


@pytest.mark.parametrize("has_baseline", [False, True])
def test_waived_workers_of_an_export_count_as_those_of_its_run(
    client, run_id, run_on_cluster, run_gate, has_baseline
):
    """The lost worker may have had the tests of a twentieth repository, which makes clusters."""

    def build_shard(index, pass_count):
        scores = {f"t{index}-{n}": int(n < pass_count) for n in range(40)}
        tags = {test: {"repo": f"r{index}"} for test in scores}
        return {"worker_id": f"w{index}", "scores": scores, "tags": tags}

    records = [build_shard(index, 38 if index % 2 else 14) for index in range(19)]
    create_run(client, run_id, records, expected_workers=20, branch_depth=0)
    baselines = [f"{run_id}-b"] * has_baseline
    for name in baselines:
        create_run(client, name, [build_shard(index, 4) for index in range(20)], branch_depth=0)
    gate = {"at_least": 0.58, "allow_incomplete": True}
    create_run(client, f"{run_id}-copy", client.export_records(run_id), branch_depth=0)
    for name in "a.jsonl", "a.csv":
        run_on_cluster("runs", "export", run_id, "-o", name)

    expected, *outcomes = (
        run_gate([name, *baselines], gate)
        for name in (run_id, f"{run_id}-copy", "a.jsonl", "a.csv")
    )

    assert expected[0] == "inconclusive"
    assert outcomes == [expected] * 3


@pytest.mark.parametrize("design", ["repeated shards", "one test each"])
def test_complete_export_has_the_expected_workers_of_its_run(
    client, run_id, run_on_cluster, run_gate, design
):
    """Only that number shows that the further workers are copies, and that no test lacks any."""
    size = 10 if design == "repeated shards" else 1
    shards = [{f"t{x}": int(x % 5 > 0) for x in range(n, n + size)} for n in range(0, 100, size)]
    shards = shards * 2 + shards[:2] if size > 1 else shards + shards[:2]
    records = [{"worker_id": f"w{n}", "scores": scores} for n, scores in enumerate(shards)]
    create_run(client, run_id, records, expected_workers=len(records) - 2, branch_depth=0)
    create_run(client, f"{run_id}-copy", client.export_records(run_id), branch_depth=0)
    for name, path in (run_id, "a.jsonl"), (run_id, "a.csv"), (f"{run_id}-copy", "b.jsonl"):
        run_on_cluster("runs", "export", name, "-o", path)
    with open("a.archive", "wb") as file:
        file.writelines(client.download_archive(run_id))
    gate = {"at_least": 0.65, "expected_tests": 100}

    expected, *outcomes = (
        run_gate([name], gate, "--branch-depth=0")
        for name in (run_id, f"{run_id}-copy", "a.jsonl", "a.csv", "b.jsonl")
    )
    # A node's archive does not show whether its run has late records.
    outcomes.append(run_gate(["a.archive"], gate, "--branch-depth=0", "--allow-incomplete"))

    assert expected[0] == "pass"
    assert outcomes == [expected] * 5


@pytest.mark.parametrize(
    ("options", "message"),
    [({"stratify_by": "domain"}, "stratify_by must"), ({"metric": "cost"}, "metric must be one")],
)
def test_gate_on_a_run_names_the_cause_of_an_absent_estimate(client, run_id, options, message):
    records = [{"worker_id": "w", "scores": {"a": 0, "b": 1}, "tags": {"a": {"domain": "x"}}}]
    with pytest.raises(InvalidRequestError, match=message):
        forkline.evaluate_gate(records, at_least=0.5, **options)
    create_run(client, run_id, records, **options)
    with pytest.raises(InvalidRequestError, match=message):
        client.evaluate_gate(run_id, at_least=0.5)


def test_refusal_of_a_pass_rate_with_late_records_names_an_amendment(client, run_id):
    records = [
        {"worker_id": f"w{x}", "scores": {f"t{20 * x + n}": [1, 1] for n in range(20)}}
        for x in range(3)
    ]
    create_run(client, run_id, records[:2], expected_workers=2)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, records[2])
    with pytest.raises(forkline.RunIncompleteError, match="runs amend --add-late"):
        client.evaluate_gate(run_id, at_least=0.5, pass_at_k=2)
