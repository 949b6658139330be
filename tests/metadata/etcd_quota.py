"""Drives a real etcd past its quota."""

import pytest

from forkline.metadata import etcd_messages
from forkline.metadata.endpoints import Endpoints, MetadataQuotaError
from forkline.settings import MetadataLogin

SMALL_QUOTA_BYTES = 4_000_000
SMALL_QUOTA_ARGUMENTS = [f"--quota-backend-bytes={SMALL_QUOTA_BYTES}"]


async def exceed_quota(urls: list[str], login: MetadataLogin | None = None) -> None:
    """Overwrite one key until etcd raises its alarm. Unlike the store, never compact."""
    endpoints = Endpoints(urls, None, None, timeout_seconds=30, login=login)
    put = etcd_messages.Operation(request_put=etcd_messages.KeyValue(b"filler", bytes(200_000)))

    async def overwrite_repeatedly() -> None:
        for _ in range(1000):
            await endpoints.send_once(
                urls[0], etcd_messages.TXN_PATH, etcd_messages.TxnRequest([], [put])
            )

    with pytest.raises(MetadataQuotaError):
        await overwrite_repeatedly()
    await endpoints.close()
