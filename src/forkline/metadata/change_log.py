"""Which runs have changed since a backup, at a cost that follows their number.

Every commit of a run also writes its key under `CHANGES_PREFIX`. Only the newest keys are kept.
"""

import asyncio
import hashlib
from typing import NamedTuple

from forkline.metadata.registry import CHANGES_PREFIX, Registry, get_revision

FLOOR_KEY = "forkline/changes_floor"  # the revision up to which keys may have been deleted
SERIES_KEY = "forkline/changes_series"  # random; rewritten by commits that write no such keys
MARK_PREFIX = f"{CHANGES_PREFIX}#"  # no run ID has that character; see `write_mark`
MAX_CHANGE_COUNT = 50_000
DELETION_PAGE_SIZE = 1000


class ChangeCursor(NamedTuple):
    """Revisions are comparable only within one series of one generation of one cluster."""

    series: bytes = b""
    revision: int = 0


class ChangedRuns(NamedTuple):
    cursor: ChangeCursor  # valid once the run `run_ids[-1]` is confirmed
    run_ids: list[str]  # the newest last
    is_complete: bool  # False: any other run may have changed too


async def read_changes(registry: Registry, cluster_id: bytes, after: ChangeCursor) -> ChangedRuns:
    """Return the changes that follow `after`. If those are unknown, return only the newest one."""
    store = registry.store
    series_entry = await store.get(SERIES_KEY)
    parts = (
        cluster_id,
        registry.generation.generation_id,
        series_entry.value if series_entry else b"",
    )
    series = hashlib.sha256(b"".join(parts)).digest()[:16]
    revision = after.revision if after.series == series else 0
    entries, _ = await store.list_prefix(CHANGES_PREFIX, min_revision=revision + 1)
    floor = await store.get(FLOOR_KEY)
    is_complete = after.series == series and revision >= int.from_bytes(
        floor.value if floor else b""
    )
    entries = sorted((e for e in entries if not e.key.startswith(MARK_PREFIX)), key=get_revision)
    run_ids = [entry.key.removeprefix(CHANGES_PREFIX) for entry in entries]
    cursor = ChangeCursor(series, entries[-1].revision if entries else revision)
    return ChangedRuns(cursor, run_ids if is_complete else run_ids[-1:], is_complete)


async def write_mark(registry: Registry, nonce: bytes) -> None:
    """Leave a key that a store lacks if it has returned, with all disks, to an earlier state."""
    key = MARK_PREFIX + nonce.hex()
    await registry.commit({key: 0}, {key: b""})


async def has_mark(registry: Registry, nonce: bytes) -> bool:
    return await registry.store.get(MARK_PREFIX + nonce.hex()) is not None


async def was_mark_kept(registry: Registry, issued: ChangeCursor, current: ChangeCursor) -> bool:
    """Return whether neither a recovery nor pruning can have removed the mark of `issued`."""
    floor = await registry.store.get(FLOOR_KEY)
    is_same_generation = issued.series == current.series or not registry.generation.number
    return is_same_generation and int.from_bytes(floor.value if floor else b"") <= issued.revision


async def prune_changes(registry: Registry) -> None:
    if await registry.store.count_prefix(CHANGES_PREFIX) <= MAX_CHANGE_COUNT:
        return
    floor = await registry.store.get(FLOOR_KEY)
    entries, _ = await registry.store.list_prefix(CHANGES_PREFIX)
    old_entries = sorted(entries, key=get_revision)[:-MAX_CHANGE_COUNT]
    if old_entries and await registry.commit(
        {FLOOR_KEY: get_revision(floor)}, {FLOOR_KEY: old_entries[-1].revision.to_bytes(8)}
    ):
        for start in range(0, len(old_entries), DELETION_PAGE_SIZE):
            page = old_entries[start : start + DELETION_PAGE_SIZE]
            await asyncio.gather(
                *(registry.commit({e.key: e.revision}, {e.key: None}) for e in page)
            )
