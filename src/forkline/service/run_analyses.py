"""Ranks and trends of a cluster's runs. They ask the reducers for gates, and read no record."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

import msgspec

from forkline.analysis.analysis_schema import MAX_RUN_COUNT
from forkline.analysis.gate_queries import (
    REFUSALS,
    Analysis,
    GateAnswer,
    GateQuery,
    advance_analysis,
)
from forkline.analysis.run_selection import (
    MatchedRun,
    add_omitted_late_records,
    check_matches,
    check_selection,
    list_replaced_late_runs,
    list_unread_ancestors,
    remove_amended_runs,
)
from forkline.errors import (
    InvalidRequestError,
    RequestDroppedError,
    RunDeletedError,
    RunNotFoundError,
)
from forkline.gates.gate_schema import GateReport
from forkline.schema import RunFilter, RunInfo
from forkline.service.run_service import RunService
from forkline.utils.concurrency import limit_duration

T = TypeVar("T")

# Of one analysis. A release's gate waits for at most so many of its comparisons.
MAX_CONCURRENT_GATES = 6
ANALYSIS_TIMEOUT_SECONDS = 300.0  # the client's default for a reduce
_REPORT_DECODER = msgspec.json.Decoder(GateReport)


async def find_analysis_runs(
    runs: RunService, run_ids: Sequence[str], run_filter: RunFilter
) -> list[MatchedRun]:
    """Return the runs `run_ids`, or without any those of `run_filter` by creation time."""
    check_selection(run_ids, run_filter != RunFilter())
    if run_ids:
        return [MatchedRun(await runs.get_run(run_id)) for run_id in run_ids]
    page = await runs.list_runs(run_filter, MAX_RUN_COUNT, None)
    if page.next_cursor:
        raise InvalidRequestError(f"over {MAX_RUN_COUNT:,} runs match; narrow the filter")
    check_matches(page.runs, run_filter.labels, run_filter.prefix)
    known_runs: dict[str, RunInfo | None] = {run.run_id: run for run in page.runs}
    while ancestor_ids := list_unread_ancestors(known_runs):
        known_runs |= {run_id: await _find_ancestor(runs, run_id) for run_id in ancestor_ids}
    matches = remove_amended_runs(page.runs, known_runs)
    late_ids = list_replaced_late_runs(matches, known_runs)
    late_counts = {run_id: await runs.count_late_records(run_id) for run_id in late_ids}
    return [add_omitted_late_records(match, known_runs, late_counts) for match in matches]


async def _find_ancestor(runs: RunService, run_id: str) -> RunInfo | None:
    """Return the run `run_id`, also if it is deleted."""
    try:
        return await runs.get_run(run_id)
    except RunDeletedError:
        page = await runs.list_runs(RunFilter(state="deleted", prefix=run_id), 1, None)
        return next((run for run in page.runs if run.run_id == run_id), None)
    except RunNotFoundError:
        return None


async def answer_analysis(
    runs: RunService,
    analysis: Analysis[T],
    overrides: Mapping[str, object],
    has_client_left: Callable[[], bool],
) -> T:
    """Answer the queries of `analysis` until it returns. `overrides` are the method's options."""
    slots = asyncio.Semaphore(MAX_CONCURRENT_GATES)

    async def answer_query(query: GateQuery) -> GateAnswer:
        async with slots:
            if has_client_left():
                raise RequestDroppedError("the client has closed its connection")
            try:
                options = {**overrides, **query.overrides}
                body = await runs.evaluate_gate(query.names, options, query.gate)
            except REFUSALS as error:
                return error
        return _REPORT_DECODER.decode(body)

    answers = None
    async with limit_duration(ANALYSIS_TIMEOUT_SECONDS, "the comparisons"):
        # A step of a long trend takes a second, which must not delay an acknowledgement.
        while isinstance(
            step := await asyncio.to_thread(advance_analysis, analysis, answers), list
        ):
            tasks = [asyncio.ensure_future(answer_query(query)) for query in step]
            try:
                answers = await asyncio.gather(*tasks)
            finally:
                for task in tasks:
                    task.cancel()
    return step
