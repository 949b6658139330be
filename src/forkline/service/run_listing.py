"""Finding runs by state, label, ID prefix and creation time, one page at a time."""

import heapq
import math
from collections.abc import AsyncGenerator
from contextlib import aclosing

from forkline.errors import InvalidRequestError
from forkline.metadata.model import Run
from forkline.metadata.registry import Registry
from forkline.schema import RunFilter


async def find_runs(
    registry: Registry, run_filter: RunFilter, limit: int, cursor: str | None
) -> tuple[list[Run], str | None]:
    """Return up to `limit` runs after `cursor`, and the cursor of the next page if there is one."""
    runs: list[Run] = []
    if run_filter.order == "id":
        async with aclosing(_iterate_matches(registry, run_filter, cursor or "")) as matches:
            async for run in matches:
                if len(runs) == limit:
                    return runs, runs[-1].run_id
                runs.append(run)
        return runs, None
    end = _parse_time_cursor(cursor) if cursor else (math.inf, "")
    runs = [run async for run in _iterate_matches(registry, run_filter, "") if _get_key(run) < end]
    page = heapq.nlargest(limit, runs, _get_key)
    return page, "{!r},{}".format(*_get_key(page[-1])) if len(runs) > limit else None


async def _iterate_matches(
    registry: Registry, run_filter: RunFilter, after: str
) -> AsyncGenerator[Run, None]:
    if run_filter.state in ("open", "sealing"):
        for run in (await registry.list_active_runs())[0]:
            if run.run_id > after and _is_match(run, run_filter):
                yield run
        return
    async with aclosing(registry.iterate_runs(after)) as runs:
        async for run in runs:
            if _is_match(run, run_filter):
                yield run


def _is_match(run: Run, run_filter: RunFilter) -> bool:
    start, end = run_filter.created_after, run_filter.created_before
    return (
        (run.state == run_filter.state if run_filter.state else not run.is_deleted)
        and run.run_id.startswith(run_filter.prefix)
        and run_filter.labels.items() <= run.labels.items()
        and (start is None or start <= run.created_at)
        and (end is None or run.created_at < end)
    )


def _get_key(run: Run) -> tuple[float, str]:
    return run.created_at, run.run_id


def _parse_time_cursor(cursor: str) -> tuple[float, str]:
    try:
        created_at, run_id = cursor.split(",")
        return float(created_at), run_id
    except ValueError:
        raise InvalidRequestError(
            f"cursor must be the next_cursor of a page with order=newest, got {cursor!r}",
            field="cursor",
        ) from None
