"""The options, figures and checks of `main_job --shape`. The load generator is not needed."""

import argparse
import math
from typing import Any

import msgspec
import pytest

import forkline
from benchmarks import evaluation_job, evaluation_verification
from benchmarks.generator import DECLARATIONS, Finished, GateOutput, RunSpec, Sealed, Series
from benchmarks.measurement import Latencies, Measurement
from benchmarks.options import build_plan, create_parser
from benchmarks.system import System

CANDIDATE, BASELINE = RunSpec("candidate", 5, "shared", 40), RunSpec("baseline", 2, "shared", 40)
CONFIG: dict[str, Any] = {"roster": [f"w-{index}" for index in range(41)], "score_range": [0, 1]}


def parse_options(*arguments: str) -> argparse.Namespace:
    parser = create_parser(None)
    parser.set_defaults(shard_count=1, start_at=0, delete_runs=False, search=False)
    evaluation_job.add_evaluation_options(parser)
    options = parser.parse_args(arguments)
    evaluation_job.check_evaluation_options(parser, options)
    return options


def build_records(spec: RunSpec) -> list[dict[str, Any]]:
    return [
        {"worker_id": f"w-{index}", "scores": {f"test-{index}": int(index % spec.seed > 0)}}
        for index in range(spec.worker_count)
    ]


@pytest.fixture
def fake_generator(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(evaluation_verification, "generate_stored_records", build_records)
    monkeypatch.setattr(evaluation_verification, "generate_run_config", lambda _: dict(CONFIG))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("--gates", "--gates needs --shape"),
        ("--shape realistic --scores graded", "--scores does not apply"),
        ("--shape realistic --reads-per-second -1", "at least 0, got -1"),
        ("--shape realistic --small-runs -2", "at least 0, got -2"),
    ],
)
def test_invalid_option_is_refused(
    arguments: str, message: str, capsys: pytest.CaptureFixture[str]
) -> None:
    with pytest.raises(SystemExit):
        parse_options(*arguments.split())
    assert message in capsys.readouterr().err


@pytest.mark.parametrize(
    ("arguments", "stream_count", "declarations"),
    [
        ("", 303, ()),
        ("--small-runs 0 --declarations", 3, DECLARATIONS),
        ("--single-run --declarations trial", 301, ("trial",)),
    ],
)
def test_streams_share_the_rate_and_only_large_runs_are_gated(
    arguments: str, stream_count: int, declarations: tuple[str, ...]
) -> None:
    options = parse_options("--shape=single-task", *arguments.split())
    streams = evaluation_job.build_evaluation_streams(options, 9000, ("gate",))
    assert len(streams) == stream_count
    assert sum(stream.records_per_second for stream in streams) == pytest.approx(9000)
    for stream in streams:
        assert bool(stream.gate_command) == (stream.label == "large")
        assert stream.evaluation is not None
        assert stream.evaluation.declarations == declarations


def test_small_seals_do_not_hide_a_large_seal() -> None:
    options = parse_options("--shape=realistic", "--gates", "--reads-per-second=1")
    series = [
        Series("generator_lag", "large", 3, {1: 1}, 1),
        Series("acknowledgement", "large", 3, {700: 1}, 1),
        Series("seal", "small", 3, {900: 500}, 500),
        Series("seal", "large", 3, {1500: 1}, 1),
        Series("decision", "large", 3, {1600: 1}, 1),
        Series("refused_read", "slice", 3, {700: 4}, 4),
    ]
    plan = build_plan(options, System("forkline", []), 1)
    measurement = Measurement(plan, Finished(series, {}, 0, False), [], None, 0)
    figures = evaluation_job.summarize_evaluations(options, measurement)
    for name, bucket in (("small_seal", 900), ("seal", 1500), ("decision", 1600)):
        assert figures[f"{name}_p99_ms"] == Latencies({bucket: 1}).get_quantile_ms(1)
    assert (figures["decision_count"], figures["refused_read_count"]) == (1, 4)


@pytest.mark.usefixtures("fake_generator")
def test_result_verification_detects_one_bit() -> None:
    offline_result = forkline.pool(build_records(CANDIDATE), **CONFIG)
    result = msgspec.json.decode(msgspec.json.encode(offline_result))
    result |= {"run_id": CANDIDATE.run_id, "state": "sealed"}
    evaluation_verification.verify_evaluation_result(Sealed(CANDIDATE, result))
    result["estimate"] = math.nextafter(result["estimate"], 1)
    with pytest.raises(AssertionError, match="estimate"):
        evaluation_verification.verify_evaluation_result(Sealed(CANDIDATE, result))


@pytest.mark.usefixtures("fake_generator")
def test_decision_verification_detects_a_wrong_field_or_exit_code() -> None:
    gate = forkline.evaluate_gate(
        build_records(CANDIDATE),
        build_records(BASELINE),
        at_least=evaluation_job.GATE_MINIMUM,
        **CONFIG,
    )
    report = msgspec.json.decode(msgspec.json.encode(gate))
    report |= report.pop("comparison")
    exit_code = evaluation_verification.EXIT_CODES[report["decision"]]
    evaluation_verification.verify_decision(GateOutput(exit_code, report), CANDIDATE, BASELINE)
    wrong_outputs = {
        "exit_code": GateOutput(1, report),
        "decision": GateOutput(exit_code, report | {"decision": "fail"}),
        "gate_interval": GateOutput(exit_code, report | {"gate_interval": report["interval"]}),
    }
    for name, output in wrong_outputs.items():
        with pytest.raises(AssertionError, match=name):
            evaluation_verification.verify_decision(output, CANDIDATE, BASELINE)
