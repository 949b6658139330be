"""The verdicts of a comparison of two runs, for which the root reads their stored records."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, NoReturn

from forkline.errors import RunIncompleteError
from forkline.pooling.gate_intervals import GateInput
from forkline.pooling.record_survey import RecordSurvey
from forkline.pooling.verdicts import apply_default_gate, build_gate_inputs
from forkline.records.encoding import split_records
from forkline.records.record_layout import KEY_SIZE
from forkline.reduce.index_cache import MIN_INDEX_LIMIT_BYTES, SMALL_RECORD_COUNT, IndexCache
from forkline.reduce.reducer_messages import CompareSelections
from forkline.reduce.scheduling import CostClass, ReduceQueues, pause_for_urgent_work
from forkline.replication.reducers import Selection
from forkline.results import Comparison

# A gate that fills in runs holds their records, and indexes them again.
_BYTES_PER_STORED_BYTE, _BYTES_PER_DISTINCT_ID = 2, 200
_STORED_BYTES_PER_FILLED_TEST = 2 * KEY_SIZE  # its key, name and scores
# Of the indexes' budget. The gate also has as much as that budget outside it.
_MAX_BORROWED_FRACTION = 0.5
# Each fill pools the runs again, so the time is bounded by the IDs of both filled runs' records.
# The limit is lower if a run is open, because each poll of it needs a new verdict.
MAX_SEALED_FILL_ID_COUNT, MAX_OPEN_FILL_ID_COUNT = 2_000_000, 500_000
_IDS_PER_RECORD = 20  # the fixed cost of a record

_BufferReader = Callable[[Selection, Callable[[Iterator[memoryview]], Any]], Awaitable[Any]]


@dataclass
class _FillCost:
    """The estimated memory and work of filling in two runs, and their limits."""

    max_bytes: float
    max_id_count: int
    size_bytes: int = 0
    id_count: int = 0

    def admit_fill(self, added_id_count: int) -> None:
        """Check the limits for a fill that gives `added_id_count` tests to reported workers."""
        pause_for_urgent_work()
        added_bytes = _BYTES_PER_STORED_BYTE * _STORED_BYTES_PER_FILLED_TEST * added_id_count
        size_bytes, id_count = self.size_bytes + added_bytes, self.id_count + added_id_count
        replace(self, size_bytes=size_bytes, id_count=id_count).check_limits()

    def check_limits(self) -> None:
        if self.size_bytes > self.max_bytes:
            excess = f"takes about {self.size_bytes:,} bytes, more than the node's memory budget"
        elif self.id_count > self.max_id_count:
            excess = f"exceeds a node's limit of {self.max_id_count:,} IDs"
        else:
            return
        raise RunIncompleteError(
            f"the runs may lack scores, and filling them in {excess}; use `forkline compare` "
            "with `--at-least 0`"
        )


class _RecordsNotLoadedError(Exception):
    """The gate must fill in a run, and so needs its records in memory."""


def _iterate_records(buffers: Iterator[memoryview]) -> Iterator[bytes]:
    for buffer in buffers:
        pause_for_urgent_work()
        yield from split_records(buffer)


def _load_records(max_bytes: float, buffers: Iterator[memoryview]) -> list[bytes]:
    """Return the records up to the first that exceeds `max_bytes`."""
    records = []
    for stored in _iterate_records(buffers):
        records.append(stored)
        if (max_bytes := max_bytes - len(stored)) < 0:
            break
    return records


async def decide_verdicts(
    comparison: Comparison,
    request: CompareSelections,
    read_buffers: _BufferReader,
    read_roster: Callable[[Selection], Awaitable[list[str] | None]],
    cache: IndexCache,
    queues: ReduceQueues,
) -> Comparison:
    """Return `comparison` with the verdicts of a gate. Most runs are only streamed, and once."""
    is_small = max(comparison.a.record_count, comparison.b.record_count) < SMALL_RECORD_COUNT
    cost_class: CostClass = "small" if is_small else "unindexed"
    stream_id = request.a.stream.stream_id
    budget_bytes = max(cache.budget_bytes, MIN_INDEX_LIMIT_BYTES)
    is_sealed = comparison.a.state == comparison.b.state == "sealed"
    cost = _FillCost(
        max_bytes=(1 + _MAX_BORROWED_FRACTION) * budget_bytes,
        max_id_count=MAX_SEALED_FILL_ID_COUNT if is_sealed else MAX_OPEN_FILL_ID_COUNT,
    )

    def request_records(side: int) -> NoReturn:
        cost.check_limits()
        raise _RecordsNotLoadedError

    async with queues.admit("verdict", cost_class, stream_id):
        runs = await _read_gate_inputs(comparison, request, read_buffers, cost)
        for side, selection in enumerate((request.a, request.b)):
            if runs[side].late_records:
                runs[side] = replace(runs[side], roster=await read_roster(selection) or ())
        decide = partial(
            apply_default_gate, comparison, request.options, runs, admit_fill=cost.admit_fill
        )
        with contextlib.suppress(_RecordsNotLoadedError):
            return await asyncio.to_thread(decide, request_records)
    async with queues.admit("fill", cost_class, stream_id):
        with cache.borrow_memory(max(0, cost.size_bytes - budget_bytes)):
            load = partial(_load_records, math.inf)
            records = [await read_buffers(item, load) for item in (request.a, request.b)]
            return await asyncio.to_thread(decide, records.__getitem__)


async def _read_gate_inputs(
    comparison: Comparison, request: CompareSelections, read_buffers: _BufferReader, cost: _FillCost
) -> list[GateInput]:
    """Return both sides with their late records, and add what filling them in takes to `cost`."""
    selections, options = (request.a, request.b), request.options
    surveys: list[RecordSurvey] = [
        await read_buffers(item, lambda buffers: RecordSurvey(_iterate_records(buffers)))
        for item in selections
    ]
    metrics = [item.config.get_pooling_options().metric for item in selections]
    runs = await asyncio.to_thread(build_gate_inputs, comparison, options, surveys, metrics)
    cost.size_bytes += _BYTES_PER_STORED_BYTE * sum(survey.size_bytes for survey in surveys)
    for evidence in filter(None, (run.result.distinct_evidence for run in runs)):
        cost.size_bytes += _BYTES_PER_DISTINCT_ID * evidence.count
    # Any key of a late record or a missing worker may be a further distinct ID.
    added_factor = _BYTES_PER_STORED_BYTE + _BYTES_PER_DISTINCT_ID // KEY_SIZE
    for result, survey in zip((comparison.a, comparison.b), surveys, strict=True):
        lacking_count = (result.expected_workers or 0) - result.worker_count
        missing_count = max(result.missing_worker_count or 0, lacking_count)
        missing_fraction = missing_count / result.worker_count * (result.max_sample_ratio or 1)
        cost.size_bytes += int(added_factor * missing_fraction * survey.size_bytes)
        id_count = survey.key_count + _IDS_PER_RECORD * result.record_count
        cost.id_count += int((1 + missing_fraction) * id_count)
    for late in request.late:
        load = partial(_load_records, (cost.max_bytes - cost.size_bytes) / added_factor)
        late_records = await read_buffers(late, load)
        cost.size_bytes += added_factor * sum(map(len, late_records))
        cost.id_count += sum(map(len, set(late_records))) // KEY_SIZE
        for side, selection in enumerate(selections):
            if late.run_id == selection.run_id:
                all_late = [*runs[side].late_records, *late_records]
                runs[side] = replace(runs[side], late_records=all_late)
    return runs
