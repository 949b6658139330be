"""The verdicts of a comparison of two runs, for which the root reads their stored records."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import replace
from functools import partial
from typing import Any, NoReturn

from forkline.errors import RunIncompleteError
from forkline.pooling.record_survey import RecordSurvey
from forkline.pooling.verdicts import apply_default_gate, build_gate_inputs
from forkline.records.encoding import split_records
from forkline.records.record_layout import KEY_SIZE
from forkline.reduce.index_cache import MIN_INDEX_LIMIT_BYTES, IndexCache
from forkline.reduce.reducer_messages import CompareSelections
from forkline.reduce.scheduling import pause_for_urgent_work
from forkline.replication.reducers import Selection
from forkline.results import Comparison

# A gate that fills in runs holds their records, and indexes them again.
_BYTES_PER_STORED_BYTE, _BYTES_PER_DISTINCT_ID = 2, 200
# Of the indexes' budget. The gate also has as much as that budget outside it.
_MAX_BORROWED_FRACTION = 0.5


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
    read_buffers: Callable[[Selection, Callable[[Iterator[memoryview]], Any]], Awaitable[Any]],
    cache: IndexCache,
) -> Comparison:
    """Return `comparison` with the verdicts of a gate. Most runs are only streamed, and once."""
    selections, options = (request.a, request.b), request.options
    surveys: list[RecordSurvey] = [
        await read_buffers(item, lambda buffers: RecordSurvey(_iterate_records(buffers)))
        for item in selections
    ]
    metrics = [item.config.get_pooling_options().metric for item in selections]
    runs = await asyncio.to_thread(build_gate_inputs, comparison, options, surveys, metrics)
    budget_bytes = max(cache.budget_bytes, MIN_INDEX_LIMIT_BYTES)
    max_bytes = (1 + _MAX_BORROWED_FRACTION) * budget_bytes
    size = _BYTES_PER_STORED_BYTE * sum(survey.size_bytes for survey in surveys)
    for evidence in filter(None, (run.result.distinct_evidence for run in runs)):
        size += _BYTES_PER_DISTINCT_ID * evidence.count
    # Any key of a late record or a missing worker may be a further distinct ID.
    added_factor = _BYTES_PER_STORED_BYTE + _BYTES_PER_DISTINCT_ID // KEY_SIZE
    for result, survey in zip((comparison.a, comparison.b), surveys, strict=True):
        lacking_count = (result.expected_workers or 0) - result.worker_count
        missing_count = max(result.missing_worker_count or 0, lacking_count)
        largest_bytes = survey.size_bytes / result.worker_count * (result.max_sample_ratio or 1)
        size += int(added_factor * missing_count * largest_bytes)
    for late in request.late:
        load = partial(_load_records, (max_bytes - size) / added_factor)
        late_records = await read_buffers(late, load)
        size += added_factor * sum(map(len, late_records))
        for side, selection in enumerate(selections):
            if late.run_id == selection.run_id:
                all_late = [*runs[side].late_records, *late_records]
                runs[side] = replace(runs[side], late_records=all_late)
    decide = partial(apply_default_gate, comparison, options, runs, pause=pause_for_urgent_work)

    def request_records(side: int) -> NoReturn:
        if size > max_bytes:
            raise RunIncompleteError(
                f"the runs may lack scores, and filling them in takes about {size:,} bytes, which "
                "exceeds the node's memory budget; use `forkline compare`"
            )
        raise _RecordsNotLoadedError

    with contextlib.suppress(_RecordsNotLoadedError):
        return await asyncio.to_thread(decide, request_records)
    with cache.borrow_memory(max(0, size - budget_bytes)):
        load = partial(_load_records, math.inf)
        records = [await read_buffers(item, load) for item in selections]
        return await asyncio.to_thread(decide, records.__getitem__)
