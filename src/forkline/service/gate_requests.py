"""Collects what the metadata says about the runs of a gate, for the reducer that evaluates it."""

import asyncio
from collections.abc import Mapping, Sequence

import msgspec

from forkline.errors import RunIncompleteError, UnavailableError
from forkline.gates.completeness import Completeness
from forkline.gates.gate_schema import GateOptions
from forkline.metadata.model import Run
from forkline.replication.reducers import GateRequest, Selection
from forkline.request_validation import resolve_pooling_options
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION, DesignSummary
from forkline.schema import GAP_LABEL, PoolingOptions
from forkline.service.lifecycle import Lifecycle
from forkline.service.progress import has_late_records
from forkline.utils.concurrency import limit_duration

LABEL_READ_SECONDS = 2.0  # A comparison of open runs is served without the store.


class _StoredResult(msgspec.Struct):
    """The fields by which a sealed result of any release shows whether a gate can use it."""

    method: str
    design: DesignSummary | None = None


def resolve_run_options(run: Run, overrides: Mapping[str, object]) -> PoolingOptions:
    """Return the options of `run` with the `overrides` of a request.

    Without an override they are not validated again, because an earlier release may have stored
    options that this one refuses.
    """
    if all(value is None or (name, value) == ("where", {}) for name, value in overrides.items()):
        return run.config.get_pooling_options()
    return resolve_pooling_options([run.config], overrides)


async def build_gate_request(
    lifecycle: Lifecycle,
    selected_runs: Sequence[tuple[Run, Selection]],
    overrides: Mapping[str, object],
    gate: GateOptions | None,
) -> GateRequest:
    """Return the request for `gate`, or for the verdicts of a comparison if it is None."""
    runs, selections = zip(*selected_runs, strict=True)
    if len(runs) == 1:
        options = resolve_run_options(runs[0], overrides)
    else:
        options = resolve_pooling_options([run.config for run in runs], overrides)
    for selection in selections:
        if not (selection.stream.is_final or selection.has_records):
            raise RunIncompleteError(f"run {selection.run_id} has no records")
    runs_by_id = {run.run_id: run for run in runs}
    items = await asyncio.gather(*(_read_completeness(lifecycle, x) for x in runs_by_id.values()))
    completeness = dict(zip(runs_by_id, items, strict=True))
    late = [
        await lifecycle.select_stream(run, stream)
        for run in runs_by_id.values()
        if run.config.expected_workers or run.config.planned_entry_count
        if completeness[run.run_id].has_late_records
        for stream in run.late_streams
        if not (gate and gate.allow_incomplete)
    ]
    return GateRequest(
        selections,
        options,
        gate or GateOptions(),
        completeness,
        tuple(late),
        chosen_names=tuple(name for name, value in overrides.items() if value is not None),
        sealed_result=await _find_current_result(lifecycle, runs[0], options)
        if len(runs) == 1
        else None,
        needs_verdicts_only=gate is None,
    )


async def _find_current_result(
    lifecycle: Lifecycle, run: Run, options: PoolingOptions
) -> bytes | None:
    """Return the sealed result of `run` if it has these `options` and the current method.

    The result of an earlier method may be wrong, and lacks fields that a gate needs.
    """
    if not run.result or options != run.config.get_pooling_options():
        return None
    result = await lifecycle.read_result(run)
    stored = msgspec.json.decode(result, type=_StoredResult)
    is_current = stored.design and stored.method in (METHOD_VERSION, SCORE_METHOD_VERSION)
    return result if is_current else None


async def _read_completeness(lifecycle: Lifecycle, run: Run) -> Completeness:
    if run.state == "open":  # Its value may be cached, and an edit of labels ends no cache entry.
        try:
            async with limit_duration(LABEL_READ_SECONDS, "the labels"):
                run = await lifecycle.read_result_run(run.run_id)
        except UnavailableError:
            return Completeness(run_id=run.run_id, partial_label=None)
    return Completeness(
        run_id=run.run_id,
        lacks_own_size=not (run.config.expected_workers or run.config.planned_entry_count),
        has_late_records=await has_late_records(lifecycle, run),
        lost_disks=tuple(lifecycle.runs.homes.list_lost_disks([run])[0]),
        partial_label=run.labels.get(GAP_LABEL, ""),
    )
