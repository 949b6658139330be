"""Compares the results and decisions of `main_job --shape` with those of the offline functions."""

import argparse
from typing import Any

import msgspec

import forkline
import forkline.schema
from benchmarks.evaluation_job import GATE_MINIMUM
from benchmarks.generator import GateOutput, RunSpec, Sealed, generate_run_config
from benchmarks.measurement import Measurement
from benchmarks.read_history import check_read_history
from benchmarks.report import Figures
from benchmarks.verification import (
    RUN_FIELDS,
    check_fields,
    create_verifier_pool,
    generate_stored_records,
)

EXIT_CODES = {"pass": 0, "fail": 1, "inconclusive": 3}
# The benchmark also measures 0.4.0, whose offline functions have neither a gate nor a roster.
HAS_OFFLINE_GATE = hasattr(forkline, "evaluate_gate")
CLUSTER_FIELDS = {"max_sample_ratio"}  # `forkline.pool` never sets it
ROSTER_FIELDS = {"missing_worker_count", "worker_layout", "sequential_interval"}


def _convert_to_json(document: object) -> dict[str, Any]:
    return msgspec.json.decode(msgspec.json.encode(document), type=dict[str, Any])


def _build_offline_arguments(spec: RunSpec) -> dict[str, Any]:
    config = generate_run_config(spec)
    if not HAS_OFFLINE_GATE:
        del config["roster"]
    elif isinstance(config["roster"], dict):
        config["roster"] = msgspec.convert(config["roster"], forkline.schema.Roster)
    return config


def verify_evaluation_result(sealed: Sealed) -> None:
    """Raise `AssertionError` unless the sealed result has the bits of `forkline.pool`."""
    spec = sealed.spec
    result = forkline.pool(generate_stored_records(spec), **_build_offline_arguments(spec))
    expected = _convert_to_json(result) | {"run_id": spec.run_id, "state": "sealed"}
    names = (expected.keys() | sealed.result.keys()) - CLUSTER_FIELDS
    if not HAS_OFFLINE_GATE:
        names -= RUN_FIELDS | ROSTER_FIELDS
    check_fields(f"result of {spec}", sealed.result, expected, names)


def verify_decision(gate: GateOutput, candidate: RunSpec, baseline: RunSpec) -> None:
    """Raise `AssertionError` unless `gate` has the offline difference, intervals and decision."""
    records, baseline_records = map(generate_stored_records, (candidate, baseline))
    arguments = _build_offline_arguments(candidate)
    if HAS_OFFLINE_GATE:
        report = _convert_to_json(
            forkline.evaluate_gate(records, baseline_records, at_least=GATE_MINIMUM, **arguments)
        )
        comparison = report["comparison"]
        expected = {name: report[name] for name in ("decision", "gate_interval")}
    else:
        comparison = _convert_to_json(forkline.compare(records, baseline_records, **arguments))
        bounds, expected = gate.report["gate_interval"], {"decision": "pass"}
        if bounds["lower"] < GATE_MINIMUM:
            expected["decision"] = "fail" if bounds["upper"] < GATE_MINIMUM else "inconclusive"
    expected |= {name: comparison[name] for name in ("difference", "interval")}
    expected["exit_code"] = EXIT_CODES[expected["decision"]]
    actual = gate.report | {"exit_code": gate.exit_code}
    check_fields(f"gate of {candidate}", actual, expected, expected)


def verify_evaluations(
    options: argparse.Namespace, measurement: Measurement, baseline: Sealed | None
) -> Figures:
    """Verify reads, results and decisions, on the CPUs of the nodes and the generator."""
    if options.skip_verification:
        return {"verified_run_count": 0}
    runs = [*([baseline] if baseline else ()), *measurement.sealed_runs]
    observations = measurement.load.observations
    check_read_history(observations, {run.spec.run_id: run.result for run in runs})
    with create_verifier_pool({*options.node_cpus, *options.generator_cpus}) as pool:
        decisions = [
            pool.submit(verify_decision, run.gate, run.spec, baseline.spec)
            for run in runs
            if run.gate and baseline
        ]
        for future in [*decisions, *(pool.submit(verify_evaluation_result, run) for run in runs)]:
            future.result()
    null_count = sum(read.record_count is None for read in observations)
    return {
        "verified_run_count": len(runs),
        "verified_decision_count": len(decisions),
        "verified_observation_count": len(observations) - null_count,
        "null_progress_count": null_count,
    }
