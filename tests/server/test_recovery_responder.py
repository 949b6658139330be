"""The replies of a node whose recovery of the metadata store waits."""

import asyncio
import contextlib
import random
import socket

import httpx
import pytest

from forkline.metadata.model import format_cluster_id
from forkline.replication.witness.metadata_recovery import WAIT_REASON_PATH
from forkline.schema import CLUSTER_ID_HEADER
from forkline.server.recovery_responder import respond_until_open
from forkline.settings import NodeSettings
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import claim_directory

CLUSTER_ID = bytes(range(16))


@pytest.mark.parametrize(
    ("requested_id", "expected_status"), [(format_cluster_id(CLUSTER_ID), 200), ("other", 421)]
)
def test_reply_names_the_cluster(tmp_path, requested_id, expected_status):
    @contextlib.asynccontextmanager
    async def request_status(port):
        async with httpx.AsyncClient(timeout=60) as client:
            url = f"http://127.0.0.1:{port}/v1/cluster"
            yield await client.get(url, headers={CLUSTER_ID_HEADER: requested_id})

    async def get_response():
        settings = NodeSettings(name="a", data_directory=str(tmp_path), metadata_urls=())
        with socket.create_server(("127.0.0.1", 0)) as listener:
            opening = request_status(listener.getsockname()[1])
            async with respond_until_open(settings, listener, opening) as response:
                return response

    claim_directory(LocalDisk(str(tmp_path)), CLUSTER_ID, "a", random.Random(0))
    (tmp_path / WAIT_REASON_PATH).write_text("waits for b")
    response = asyncio.run(get_response())
    assert response.status_code == expected_status
    assert response.headers[CLUSTER_ID_HEADER] == format_cluster_id(CLUSTER_ID)
