"""Passes over every entry of the metadata store, which find and remove its damage."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import suppress

from forkline.metadata.damage import DamagedEntryError, decode_entry
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.model import Run
from forkline.metadata.registry import (
    ACTIVE_PREFIX,
    CLUSTER_ID_KEY,
    GENERATION_KEY,
    PAGE_SIZE,
    Registry,
    verify_entry,
)
from forkline.metadata.store import Entry
from forkline.replication.checkpoints import CHECKPOINTS_PREFIX, HISTORIES_PREFIX
from forkline.replication.disks.disk_history import Checkpoint, DiskHistory

ROOT_PREFIX = "forkline/"
DAMAGED_PREFIX = "forkline/damaged/"
SKIPPED_PREFIXES = (CLUSTER_ID_KEY, GENERATION_KEY, DAMAGED_PREFIX)
QUOTA_RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def verify_entries(registry: Registry) -> None:
    """Mark the store as stale, and raise `DamagedEntryError`, if any entry is damaged."""
    try:
        async for entries in _iterate_entries(registry):
            run_ids = [r.run_id for r in map(_verify_any_entry, entries) if r and r.is_active]
            run_ids += filter(None, map(_get_active_run_id, entries))
            await asyncio.gather(*map(registry.verify_active_entry, run_ids))
    except DamagedEntryError as error:
        await registry.report_damage(error)
        raise


async def rewrite_entries(registry: Registry, stale_revision: int) -> None:
    """Move the damaged entries of a stale store under `DAMAGED_PREFIX`, and write the others again.

    An entry can be intact on the etcd member that answers, and damaged on another. Those written
    since `stale_revision` are skipped, so that nodes share the work and a retry continues it.
    No active run is, because damage can raise the revision of one of its two keys.
    """

    async def rewrite_entry(entry: Entry, store_revision: int) -> None:
        writes: dict[str, bytes | None] = {entry.key: entry.value}
        try:
            run = _verify_any_entry(entry)
            run_id = None if entry.value else _get_active_run_id(entry)
            if run_id and not ((stored := await registry.find_run(run_id)) and stored.is_active):
                raise DamagedEntryError(entry, f"run {run_id!r} is not active")
        except DamagedEntryError:
            logger.warning("moving the damaged entry %r under %s", entry.key, DAMAGED_PREFIX)
            writes = {entry.key: None, DAMAGED_PREFIX + entry.key: entry.value}
        else:
            if stale_revision < entry.revision <= store_revision and not (run and run.is_active):
                return
            if run:  # also writes its entry under active/
                await registry.restore_runs([(run, run)])
                return
        await registry.commit({entry.key: entry.revision}, writes)

    async def rewrite_within_quota(entry: Entry, store_revision: int) -> None:
        """Wait for a compaction. A new pass would write the same active runs, and fail again."""
        while True:
            with suppress(MetadataQuotaError):
                return await rewrite_entry(entry, store_revision)
            await asyncio.sleep(QUOTA_RETRY_SECONDS)

    async for entries in _iterate_entries(registry):
        _, revision = await registry.store.list_prefix(CLUSTER_ID_KEY, limit=1)
        await asyncio.gather(*(rewrite_within_quota(entry, revision) for entry in entries))


async def _iterate_entries(registry: Registry) -> AsyncIterator[list[Entry]]:
    async for page in registry.store.iterate_keys(ROOT_PREFIX):
        keys = [key for key in page if not key.startswith(SKIPPED_PREFIXES)]
        for start in range(0, len(keys), PAGE_SIZE):
            reads = map(registry.store.get, keys[start : start + PAGE_SIZE])
            yield list(filter(None, await asyncio.gather(*reads)))


def _get_active_run_id(entry: Entry) -> str | None:
    return entry.key.removeprefix(ACTIVE_PREFIX) if entry.key.startswith(ACTIVE_PREFIX) else None


def _verify_any_entry(entry: Entry) -> Run | None:
    if entry.key.startswith(CHECKPOINTS_PREFIX):
        decode_entry(entry, Checkpoint)
    elif entry.key.startswith(HISTORIES_PREFIX):
        decode_entry(entry, DiskHistory)
    return verify_entry(entry)
