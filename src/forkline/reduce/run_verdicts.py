"""The verdicts of a comparison of two runs, for which the root reads their stored records."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import replace
from functools import partial
from typing import Any, NoReturn

from forkline.errors import RunIncompleteError
from forkline.pooling.record_survey import RecordSurvey
from forkline.pooling.verdicts import apply_default_gate, build_gate_inputs
from forkline.records.encoding import split_records
from forkline.reduce.index_cache import MIN_INDEX_LIMIT_BYTES
from forkline.reduce.reducer_messages import CompareSelections
from forkline.reduce.scheduling import pause_for_urgent_work
from forkline.replication.reducers import Selection
from forkline.results import Comparison

# The indexes of the filled runs take the rest of the budget.
_MAX_LOADED_BUDGET_FRACTION = 0.5


class _RecordsNotLoadedError(Exception):
    """The gate must fill in a run, and so needs its records in memory."""


def _iterate_records(buffers: Iterator[memoryview]) -> Iterator[bytes]:
    for buffer in buffers:
        pause_for_urgent_work()
        yield from split_records(buffer)


def _load_records(buffers: Iterator[memoryview]) -> list[bytes]:
    return list(_iterate_records(buffers))


async def decide_verdicts(
    comparison: Comparison,
    request: CompareSelections,
    read_buffers: Callable[[Selection, Callable[[Iterator[memoryview]], Any]], Awaitable[Any]],
    budget_bytes: int,
) -> Comparison:
    """Return `comparison` with the verdicts of a gate. Most runs are only streamed, and once."""
    selections, options = (request.a, request.b), request.options
    surveys: list[RecordSurvey] = [
        await read_buffers(item, lambda buffers: RecordSurvey(_iterate_records(buffers)))
        for item in selections
    ]
    metrics = [item.config.get_pooling_options().metric for item in selections]
    runs = await asyncio.to_thread(build_gate_inputs, comparison, options, surveys, metrics)
    for late in request.late:
        late_records = await read_buffers(late, _load_records)
        for side, selection in enumerate(selections):
            if late.run_id == selection.run_id:
                all_late = [*runs[side].late_records, *late_records]
                runs[side] = replace(runs[side], late_records=all_late)
    decide = partial(apply_default_gate, comparison, options, runs, pause=pause_for_urgent_work)

    def request_records(side: int) -> NoReturn:
        size = sum(survey.size_bytes for survey in surveys)
        if size > _MAX_LOADED_BUDGET_FRACTION * max(budget_bytes, MIN_INDEX_LIMIT_BYTES):
            raise RunIncompleteError(
                f"the runs may lack scores, and filling in their {size:,} bytes exceeds the node's "
                "memory budget; use `forkline compare`"
            )
        raise _RecordsNotLoadedError

    with contextlib.suppress(_RecordsNotLoadedError):
        return await asyncio.to_thread(decide, request_records)
    records = [await read_buffers(item, _load_records) for item in selections]
    return await asyncio.to_thread(decide, records.__getitem__)
