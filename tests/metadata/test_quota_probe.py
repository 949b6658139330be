"""The status's write probe against a real etcd."""

import asyncio

import pytest

from forkline.metadata import open_store
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.node.local_metadata import run_metadata
from tests.metadata.etcd_quota import SMALL_QUOTA_ARGUMENTS, exceed_quota


def test_probe_writes_nothing_and_fails_past_the_quota(tmp_path):
    async def probe_store(urls):
        store = open_store(urls, timeout_seconds=30)
        try:
            snapshot = await store.list_prefix("forkline")
            await store.require_writable()
            assert await store.list_prefix("forkline") == snapshot
            await exceed_quota(urls)
            with pytest.raises(MetadataQuotaError):
                await store.require_writable()
        finally:
            await store.close()

    with run_metadata(tmp_path, "etcd", etcd_arguments=SMALL_QUOTA_ARGUMENTS) as metadata:
        asyncio.run(probe_store(metadata.urls))
