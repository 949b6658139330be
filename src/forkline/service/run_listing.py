"""Finding runs by state, label, ID prefix and creation time, one page at a time.

Every confirmed run is in the index of a member of each majority of its home group. So the groups
name the candidates, the store supplies their current values, and the groups then audit the store.
"""

import asyncio
import functools
from collections.abc import Collection
from contextlib import suppress

from msgspec.structs import replace

from forkline.backup_schema import RunChanges
from forkline.errors import InvalidRequestError, UnavailableError
from forkline.metadata.change_log import (
    ChangeCursor,
    has_mark,
    read_changes,
    was_mark_kept,
    write_mark,
)
from forkline.metadata.cluster_flags import RESTORED_COPY_KEY
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.history import includes_run
from forkline.metadata.model import Run, format_cluster_id
from forkline.metadata.registry import Registry
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.listing_index import (
    decode_position,
    encode_position,
    is_in_range,
    merge_pages,
)
from forkline.replication.witness.lost_homes import find_lost_homes
from forkline.replication.witness.witness_messages import (
    CopyReply,
    ReadCopy,
    SearchCopies,
    SearchReply,
)
from forkline.rpc.node_context import NodeContext
from forkline.schema import RunFilter, RunOrder


async def find_runs(
    confirmed_runs: ConfirmedRuns,
    registry: Registry,
    run_filter: RunFilter,
    limit: int,
    cursor: str | None,
) -> tuple[list[Run], str | None]:
    """Return up to `limit` runs after `cursor`, and the cursor of the next page if there is one."""
    homes, order = confirmed_runs.homes, run_filter.order
    runs: dict[str, Run] = {}
    candidate_ids: list[str] = []
    after: str | None = _parse_cursor(order, cursor) if cursor else ""
    while after is not None and len(runs) <= limit:
        build_request = functools.partial(SearchCopies, run_filter, after, limit + 1)
        replies = await homes.gather(None, build_request, SearchReply, None)
        page = merge_pages([reply.page for reply in replies], limit + 1)
        run_ids = dict.fromkeys(decode_position(order, position)[1] for position in page.positions)
        candidates = await _read_with_anchor(registry, run_ids, replies)
        candidate_ids += run_ids
        if lost_ids := run_ids.keys() - {run.run_id for run in candidates}:
            # A node that has the run then marks the store as stale.
            build_read = functools.partial(ReadCopy, min(lost_ids), False)
            await homes.gather(min(lost_ids), build_read, CopyReply, None)
            raise UnavailableError(f"the metadata store has lost run {min(lost_ids)!r}")
        # A list of deleted runs must have each that this one omits, so the indexes need them first.
        deleted_runs = [run for run in candidates if run.is_deleted and run.is_unconfirmed]
        await asyncio.gather(
            *map(confirmed_runs.index_tombstone, deleted_runs),
            *(confirmed_runs.verify_run(run) for run in candidates if not run.has_checksum),
        )
        # A copy can be outdated, even in its creation time.
        positions = set(page.positions)
        runs |= {
            run.run_id: run
            for run in candidates
            if _is_match(run, run_filter) and _get_position(order, run) in positions
        }
        after = page.end
    await homes.audit_homes(candidate_ids)
    ordered = sorted(runs.values(), key=functools.partial(_get_position, order))
    return ordered[:limit], _format_cursor(order, ordered[limit - 1]) if len(runs) > limit else None


async def find_changes(
    confirmed_runs: ConfirmedRuns, context: NodeContext, cursor: str
) -> RunChanges:
    """Active runs gain records without a commit, so they always count as changed."""
    registry, after, mark = context.registry, ChangeCursor(), b""
    issued = after
    if cursor:
        series, revision, mark_text = cursor.split("-")
        issued = ChangeCursor(bytes.fromhex(series), int(revision))
        if await has_mark(registry, mark := bytes.fromhex(mark_text)):
            after = issued
    await confirmed_runs.homes.audit_homes([])
    active_runs, _ = await registry.list_active_runs()
    changes = await read_changes(registry, context.cluster_id, after)
    await confirmed_runs.witness_newest(await registry.find_runs(changes.run_ids[-1:]))
    await confirmed_runs.homes.audit_homes([])
    unknown_changes = RunChanges(
        run_ids=None,
        cursor="",
        cluster_id=format_cluster_id(context.cluster_id),
        is_restored_copy=await registry.store.get(RESTORED_COPY_KEY) is not None,
        has_lost_cursor=issued != after and await was_mark_kept(registry, issued, changes.cursor),
    )
    if find_lost_homes(await confirmed_runs.homes.get_layout(), await context.directory.refresh()):
        return unknown_changes  # their runs have `lost_disks` without a commit
    if changes.cursor != after:
        with suppress(MetadataQuotaError):  # the next backup then compares every run
            await write_mark(registry, mark := context.rng.randbytes(8))
    run_ids = sorted({*changes.run_ids, *(run.run_id for run in active_runs)})
    return replace(
        unknown_changes,
        run_ids=run_ids if changes.is_complete else None,
        cursor=f"{changes.cursor.series.hex()}-{changes.cursor.revision}-{mark.hex()}",
    )


async def _read_with_anchor(
    registry: Registry, run_ids: Collection[str], replies: list[SearchReply]
) -> list[Run]:
    """Read the runs together with the newest write that any of `replies` has witnessed.

    That write shows that the same read came from a current store. A separate audit would not: an
    old store could serve the read, and be replaced before the audit.
    """
    anchors = (reply.anchor for reply in replies if reply.anchor)
    if (anchor := max(anchors, key=lambda run: run.revision, default=None)) is None:
        return await registry.find_runs(run_ids)
    runs = await registry.find_runs(dict.fromkeys((anchor.run_id, *run_ids)))
    if not (runs and runs[0].run_id == anchor.run_id and includes_run(runs[0], anchor)):
        raise UnavailableError(f"the metadata store has an old value of run {anchor.run_id!r}")
    return [run for run in runs if run.run_id in run_ids]


def _is_match(run: Run, run_filter: RunFilter) -> bool:
    return (
        (run.state == run_filter.state if run_filter.state else not run.is_deleted)
        and run_filter.labels.items() <= run.labels.items()
        and is_in_range(run_filter, run.created_at, run.run_id)
    )


def _get_position(order: RunOrder, run: Run) -> str:
    return encode_position(order, run.created_at, run.run_id)


def _format_cursor(order: RunOrder, run: Run) -> str:
    return run.run_id if order == "id" else f"{run.created_at!r},{run.run_id}"


def _parse_cursor(order: RunOrder, cursor: str) -> str:
    """Return the last position that precedes the page."""
    if order == "id":
        return encode_position(order, float("inf"), cursor)
    try:
        created_at, run_id = cursor.split(",")
        return encode_position(order, float(created_at), run_id)
    except ValueError:
        raise InvalidRequestError(
            f"cursor must be the next_cursor of a page with order=newest, got {cursor!r}",
            field="cursor",
        ) from None
