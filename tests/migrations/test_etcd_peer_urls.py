"""No peer port of a local etcd executes a request that a foreign web page can cause."""

import asyncio
import json

import httpx
import pytest

from forkline.metadata import open_store
from forkline.node import local_metadata


async def create_key(metadata):
    store = open_store(metadata.urls, login=metadata.login, timeout_seconds=30)
    try:
        return await store.commit({"forkline/key": 0}, {"forkline/key": b"value"})
    finally:
        await store.close()


@pytest.mark.parametrize("member_count", [1, 3])
def test_plain_peer_ports_move_to_tls_and_keep_their_data(tmp_path, member_count):
    directory = tmp_path / "metadata"
    directory.mkdir()
    layout = {"format_version": 1, "kind": "etcd", "member_count": member_count}
    (directory / "layout.json").write_text(json.dumps(layout | {"ports": [0, 0] * member_count}))
    with local_metadata._run_store(directory, ["etcd"], member_count, None, None, True) as metadata:
        asyncio.run(create_key(metadata))
    with local_metadata.run_metadata(tmp_path, "etcd", member_count=member_count) as metadata:
        assert asyncio.run(create_key(metadata)) is None
        for port in json.loads((directory / "layout.json").read_text())["ports"][member_count:]:
            url = f"https://127.0.0.1:{port}/version"
            assert httpx.get(url, verify=False, trust_env=False, timeout=30).status_code == 200
