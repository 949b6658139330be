"""Evaluates a gate on the sources of a command: in their cluster, or here if some are files."""

from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any

import msgspec

from forkline.cli.sources.run_source import RunSource
from forkline.cli.sources.source_options import Source, build_local_options, resolve_local_arguments
from forkline.cli.views.text import print_diagnostic
from forkline.gates.decision import evaluate_gate
from forkline.gates.evidence import GateInput
from forkline.gates.exports import get_declared_options
from forkline.gates.gate_schema import GateOptions, GateReport
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION

if TYPE_CHECKING:  # A gate on runs loads no NumPy.
    from forkline.pooling.comparison import LocalRun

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
        from forkline.pooling.comparison import collect_local_evidence

        options = build_local_options(sources, arguments)
        local_runs = [_read_local_run(source, gate, read_records) for source in sources]
        evidence = collect_local_evidence(
            local_runs, options, given, gate, has_checked_definitions=True
        )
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


def _read_local_run(source: Source, gate: GateOptions, read_records: RecordReader) -> "LocalRun":
    """Read the records of `source`. A run is downloaded, because its cluster lacks the files."""
    from forkline.pooling.comparison import IndexedRecords, LocalRun

    records = read_records(source)
    records = records if isinstance(records, IndexedRecords) else IndexedRecords(records)
    metric = next(filter(None, (x.get("metric") for x in source.list_declarations())), None)
    description = GateInput(
        source.name,
        source.completeness,
        declared_metric=metric,
        option_marks=() if isinstance(source, RunSource) else source.files.run_options,
        chosen_names={name for run in source.list_runs() for name in get_declared_options(run)},
    )
    late_records = [] if gate.allow_incomplete else source.read_late_records()
    return LocalRun(description, records, source.roster, late_records, source.add_source_fields)
