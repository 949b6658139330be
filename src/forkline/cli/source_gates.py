"""Evaluates a gate on the sources of a command: in their cluster, or here if some are files."""

from collections.abc import Iterable, Sequence
from itertools import chain
from typing import Any

import msgspec

from forkline.cli.sources import (
    FileSource,
    RunSource,
    Source,
    build_local_options,
    check_export_options,
    resolve_local_arguments,
)
from forkline.cli.text import print_diagnostic
from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.gates.decision import evaluate_gate
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.gate_schema import GateOptions, GateReport
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION, Comparison
from forkline.schema import PoolingOptions


def gate_sources(sources: Sequence[Source], given: dict[str, Any], gate: GateOptions) -> GateReport:
    """Return the report on one source, or on the difference of two.

    `given` has the options of the method that the caller has passed.
    """
    arguments = resolve_local_arguments(given, sources)
    runs = [source for source in sources if isinstance(source, RunSource)]
    if len(runs) < len(sources):
        evidence = _collect_evidence(sources, build_local_options(sources, arguments), gate)
        for source, result in zip(sources, evidence.results, strict=True):
            check_export_options(source, result, given, arguments)
        return evaluate_gate(evidence, gate)
    first, *others = runs
    if others and "score_range" in arguments:  # The runs may declare ranges of different metrics.
        given = given | {"score_range": arguments["score_range"]}
    current_methods = METHOD_VERSION, SCORE_METHOD_VERSION
    if not others and first.run.state == "sealed" and first.result.method not in current_methods:
        print_diagnostic(
            f"run {first.name} was sealed by {first.result.method}, and is pooled again"
        )
    baseline_name = others[0].name if others else None
    return first.client.evaluate_gate(
        first.name, baseline_name, **given, **msgspec.to_builtins(gate)
    )


def _collect_evidence(
    sources: Sequence[Source], options: PoolingOptions, gate: GateOptions
) -> GateEvidence:
    """Pool `sources` in this process. A run is downloaded, because its cluster lacks the files."""
    from forkline.pooling.comparison import add_per_test_estimates

    if len(sources) == 1:
        [source] = sources
        assert isinstance(source, FileSource)
        result = source.pool_records(options)
        return GateEvidence(result, options, [_build_input(source)])
    records = [list(source.iterate_records()) for source in sources]
    comparison = _compare_records(sources, records, options)
    evidence = GateEvidence(comparison, options, list(map(_build_input, sources)))
    evidence = add_per_test_estimates(evidence, records)
    late = [[] if gate.allow_incomplete else source.read_late_records() for source in sources]
    if not any(late):
        return evidence
    try:
        amended = _compare_records(sources, list(map(chain, records, late)), options)
    except (InvalidRecordError, InvalidRequestError):
        amended = None
    return evidence.add_amended_document(amended)


def _compare_records(
    sources: Sequence[Source], records: Sequence[Iterable[bytes]], options: PoolingOptions
) -> Comparison:
    from forkline.pooling.comparison import compare_stored

    expects_workers = any(source.completeness.expected_workers for source in sources)
    comparison = compare_stored(
        records[0],
        records[1],
        options,
        needs_worker_layout=expects_workers,
        rosters=[source.roster for source in sources],
    )
    return msgspec.structs.replace(
        comparison,
        a=sources[0].add_source_fields(comparison.a),
        b=sources[1].add_source_fields(comparison.b),
    )


def _build_input(source: Source) -> GateInput:
    metrics = (item.get("metric") for item in source.list_declarations())
    survey = source.survey.build_summary()
    return GateInput(source.name, source.completeness, survey, next(filter(None, metrics), None))
