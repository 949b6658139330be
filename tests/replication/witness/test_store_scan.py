"""The pass that writes a stale store's entries again."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock, Mock

from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.store import Entry, Snapshot
from forkline.replication.witness import store_scan


def test_pass_continues_after_the_quota_has_refused_a_write(monkeypatch):
    monkeypatch.setattr(store_scan, "QUOTA_RETRY_SECONDS", 0)
    monkeypatch.setattr(store_scan, "_verify_any_entry", lambda entry: None)
    keys, attempt_counts = ["forkline/a", "forkline/b"], Counter()

    async def iterate_keys(prefix):
        yield keys

    async def commit(expected_revisions, writes):
        attempt_counts.update(writes.keys())
        if attempt_counts["forkline/b"] == 1:
            raise MetadataQuotaError("scripted")

    store = Mock(iterate_keys=iterate_keys, list_prefix=AsyncMock(return_value=Snapshot([], 9)))
    store.get = AsyncMock(side_effect=lambda key: Entry(key, b"value", 1))
    asyncio.run(store_scan.rewrite_entries(Mock(store=store, commit=commit), 5))
    assert attempt_counts == {"forkline/a": 1, "forkline/b": 2}
