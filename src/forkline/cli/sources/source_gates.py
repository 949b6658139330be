"""Evaluates a gate on the sources of a command: in their cluster, or here if some are files."""

from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from typing import Any

import msgspec

from forkline.cli.sources.run_source import RunSource
from forkline.cli.sources.source_options import (
    Source,
    build_local_options,
    check_export_options,
    resolve_local_arguments,
)
from forkline.cli.views.text import print_diagnostic
from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.gates.decision import evaluate_gate
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.gate_schema import GateOptions, GateReport
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION, Comparison
from forkline.schema import PoolingOptions

RecordReader = Callable[[Source], Iterable[bytes]]


def gate_sources(
    sources: Sequence[Source],
    given: dict[str, Any],
    gate: GateOptions,
    read_records: RecordReader = lambda source: source.iterate_records(),
) -> GateReport:
    """Return the report on one source, or on the difference of two.

    `given` has the options of the method that the caller has passed.
    """
    arguments = resolve_local_arguments(given, sources)
    runs = [source for source in sources if isinstance(source, RunSource)]
    if len(runs) < len(sources):
        options = build_local_options(sources, arguments)
        evidence = _collect_evidence(sources, options, gate, read_records)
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
    # An analysis sets `headline_only` to save time, and no request has that field.
    given = {name: value for name, value in given.items() if name != "headline_only"}
    baseline_name = others[0].name if others else None
    return first.client.evaluate_gate(
        first.name, baseline_name, **given, **msgspec.to_builtins(gate)
    )


def _collect_evidence(
    sources: Sequence[Source],
    options: PoolingOptions,
    gate: GateOptions,
    read_records: RecordReader,
) -> GateEvidence:
    """Pool `sources` in this process. A run is downloaded, because its cluster lacks the files."""
    from forkline.pooling.comparison import add_per_test_estimates

    if len(sources) == 1:
        return _pool_records(sources, [read_records(sources[0])], options)
    records = [x if isinstance(x, list) else list(x) for x in map(read_records, sources)]
    evidence = add_per_test_estimates(_pool_records(sources, records, options), records)
    late = [[] if gate.allow_incomplete else source.read_late_records() for source in sources]
    if not any(late):
        return evidence
    try:
        amended = _pool_records(sources, list(map(chain, records, late)), options).document
    except (InvalidRecordError, InvalidRequestError):
        amended = None
    return evidence.add_amended_document(amended)


def _pool_records(
    sources: Sequence[Source], records: Sequence[Iterable[bytes]], options: PoolingOptions
) -> GateEvidence:
    from forkline.pooling.comparison import pool_and_survey
    from forkline.pooling.surveys.record_survey import check_imported_options

    expects_workers = any(source.completeness.expected_workers for source in sources)
    rosters = [source.roster for source in sources]
    document, surveys = pool_and_survey(records, options, rosters, expects_workers)
    if isinstance(document, Comparison):
        a, b = sources[0].add_source_fields(document.a), sources[1].add_source_fields(document.b)
        document = msgspec.structs.replace(document, a=a, b=b)
    else:
        document = sources[0].add_source_fields(document)
    inputs = []
    for source, survey in zip(sources, surveys, strict=True):
        metric = next(filter(None, (x.get("metric") for x in source.list_declarations())), None)
        inputs.append(GateInput(source.name, source.completeness, survey.summary, metric))
    evidence = GateEvidence(document, options, inputs)
    if any(survey.imports for survey in surveys):
        check_imported_options(evidence, surveys)
    return evidence
