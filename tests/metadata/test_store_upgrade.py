"""The first start of this release keeps earlier ones out of the metadata store."""

import asyncio
from contextlib import suppress
from unittest import mock

import msgspec
import pytest
from xxhash import xxh3_64_digest

from forkline.errors import UnavailableError
from forkline.metadata import open_store
from forkline.metadata.model import Generation, Node
from forkline.metadata.registry import GENERATION_KEY, Registry, format_generation_key
from forkline.node.local_metadata import run_metadata
from forkline.rpc.node_context import _join_cluster
from forkline.rpc.transport import REPLICA_ROLE
from forkline.settings import NodeSettings
from forkline.storage.identity import IDENTITY_PATH, SUPERSEDED_MARKER_PATH, Identity
from tests.storage.test_sorted_table import fail_queries

CLUSTER_ID = b"\x01" * 16
LAST_FORMAT_VERSION_OF_0_5_0 = 4
RECOVERED = Generation(number=2, generation_id=b"id", last_forced_number=1)


@pytest.fixture
def run_steps(tmp_path):
    """A function that calls `steps` with the registry of node "b", which runs 0.5.0."""

    async def run(steps, generation, urls):
        earlier = Registry(store := open_store(urls))
        try:
            writes = {"forkline/cluster_id": CLUSTER_ID}
            if generation:
                payload = msgspec.msgpack.encode(generation)
                writes[GENERATION_KEY] = b"\x02" + xxh3_64_digest(payload, seed=2) + payload
                writes[format_generation_key(generation)] = b""
            await store.commit({}, writes)
            await earlier.load_generation(None)
            assert await earlier.commit_node(Node(name="b", url="", protocol_version=5), 0, {}, {})
            await steps(earlier)
        finally:
            await store.close()

    with run_metadata(tmp_path / "metadata", "sqlite") as metadata:
        yield lambda steps, generation=None: asyncio.run(run(steps, generation, metadata.urls))


async def join_cluster(store, directory, identity, *, name="a", role=REPLICA_ROLE):
    (directory / IDENTITY_PATH).write_bytes(msgspec.json.encode(identity) if identity else b"")
    settings = NodeSettings(name=name, data_directory=str(directory), metadata_urls=())
    await _join_cluster(settings, role, registry := Registry(store), b"new")
    return registry


@pytest.mark.parametrize("generation", [None, RECOVERED])
def test_earlier_release_can_neither_start_nor_commit(run_steps, tmp_path, generation):
    async def steps(earlier):
        identity = Identity(5, CLUSTER_ID.hex(), "a")
        first = await join_cluster(earlier.store, tmp_path, identity)
        assert (await earlier.store.get(GENERATION_KEY)).value[0] > LAST_FORMAT_VERSION_OF_0_5_0
        with pytest.raises(UnavailableError):
            await earlier.commit({}, {"key": b""})
        second = await join_cluster(earlier.store, tmp_path, None, name="c")
        for registry in first, second:
            assert registry.generation == (generation or Generation())
            assert await registry.commit({}, {"key": b""})

    run_steps(steps, generation)


@pytest.mark.parametrize(
    "identity",
    [None, Identity(5, "02", "a"), Identity(5, CLUSTER_ID.hex(), "c")],
    ids=["empty_directory", "other_cluster", "other_node"],
)
def test_start_by_mistake_leaves_the_earlier_cluster_running(run_steps, tmp_path, identity):
    async def steps(earlier):
        with suppress(UnavailableError):
            await join_cluster(earlier.store, tmp_path, identity)
        assert await earlier.commit({}, {"key": b""})

    run_steps(steps)


def test_removed_node_leaves_the_earlier_cluster_running(run_steps, tmp_path):
    async def steps(earlier):
        removed = Node(name="a", url="", protocol_version=5, membership="removed")
        assert await earlier.commit_node(removed, 0, {}, {})
        with pytest.raises(UnavailableError, match="'b' last ran an earlier release"):
            await join_cluster(earlier.store, tmp_path, Identity(5, CLUSTER_ID.hex(), "a"))
        assert await earlier.commit({}, {"key": b""})

    run_steps(steps)


@pytest.mark.parametrize(
    ("stored_id", "is_marked", "is_upgraded"),
    [("other", False, False), ("own", True, False), ("own", False, True), ("", False, True)],
)
@pytest.mark.parametrize("name", ["a", "b"], ids=["two_nodes", "one_node"])
def test_only_the_current_directory_of_a_member_upgrades_the_store(
    run_steps, tmp_path, name, stored_id, is_marked, is_upgraded
):
    async def steps(earlier):
        member = Node(name=name, url="", protocol_version=5, directory_id=stored_id)
        assert await earlier.commit_node(member, (await earlier.read_node(name))[1], {}, {})
        identity = Identity(5, CLUSTER_ID.hex(), name, "own")
        if is_marked:
            (tmp_path / SUPERSEDED_MARKER_PATH).touch()
        with suppress(UnavailableError):
            await join_cluster(earlier.store, tmp_path, identity, name=name)
        assert await earlier.has_generation_changed() == is_upgraded

    run_steps(steps)


def test_only_the_replica_goes_on_before_the_upgrade(run_steps, tmp_path):
    async def steps(earlier):
        identity = Identity(5, CLUSTER_ID.hex(), "a")
        with pytest.raises(UnavailableError, match="yet to be upgraded"):
            await join_cluster(earlier.store, tmp_path, identity, role="ingress-0")
        await join_cluster(earlier.store, tmp_path, identity)
        await join_cluster(earlier.store, tmp_path, identity, role="ingress-0")

    run_steps(steps)


def test_only_node_of_a_cluster_upgrades_it_from_an_empty_directory(run_steps, tmp_path):
    async def steps(earlier):
        registry = await join_cluster(earlier.store, tmp_path, None, name="b")
        assert await earlier.has_generation_changed()
        assert await registry.commit({}, {"key": b""})

    run_steps(steps)


def test_unreadable_identity_file_founds_no_cluster(tmp_path, monkeypatch):
    fail_queries(monkeypatch, 0, [IDENTITY_PATH])
    (tmp_path / "checkpoint.0").write_text("readable")
    registry = mock.Mock(load_generation=mock.AsyncMock(return_value=None))
    (tmp_path / IDENTITY_PATH).write_bytes(msgspec.json.encode(Identity(6, CLUSTER_ID.hex(), "a")))
    settings = NodeSettings(name="a", data_directory=str(tmp_path), metadata_urls=())
    with pytest.raises(UnavailableError, match="empty"):
        asyncio.run(_join_cluster(settings, REPLICA_ROLE, registry, b"new"))
    assert registry.load_generation.call_args.args == (None,)
