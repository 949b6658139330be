"""The largest requests and replies stay within the limits of etcd and its gateway."""

import asyncio

import aiohttp
import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

import forkline
from forkline.metadata import etcd_messages, open_store
from forkline.metadata.model import Run, Stream
from forkline.metadata.registry import Registry
from forkline.node.local_metadata import run_metadata
from forkline.schema import RunConfig
from tests.metadata.mock_members import run_with_members

MAX_REPLY_BYTES = 4 * 2**20
VALUES = {f"forkline/runs/{index:03d}": bytes([index]) * 250_000 for index in range(40)}


@pytest.fixture(scope="module")
def etcd_url(tmp_path_factory):
    async def write_values(store):
        for key, value in VALUES.items():
            await store.commit({key: 0}, {key: value})

    with run_metadata(tmp_path_factory.mktemp("etcd"), "etcd") as metadata:
        run_with_members([build_limited_gateway(metadata.urls[0])], write_values, 30)
        yield metadata.urls[0]


def build_limited_gateway(url):
    """Return a handler that gives the installed etcd the limit and the error of 3.4.16."""

    async def forward_request(request):
        async with aiohttp.request("POST", url + request.path, data=await request.read()) as reply:
            body = await reply.read()
        if len(body) <= MAX_REPLY_BYTES:
            return web.Response(status=reply.status, body=body)
        message = f"grpc: received message larger than max ({len(body)} vs. {MAX_REPLY_BYTES})"
        return web.json_response({"error": message, "message": message, "code": 8}, status=429)

    return forward_request


def test_concurrent_reads_exceed_one_reply(etcd_url):
    async def read_values(store):
        return await asyncio.gather(*map(store.get, VALUES))

    entries = run_with_members([build_limited_gateway(etcd_url)], read_values, 30)
    assert {entry.key: entry.value for entry in entries} == VALUES


@pytest.mark.parametrize("limit", [0, 25, 1000])
def test_list_that_exceeds_one_reply_is_of_one_revision(etcd_url, limit):
    forward_request, stores = build_limited_gateway(etcd_url), []

    async def write_before_each_page(request):
        if request.path == etcd_messages.RANGE_PATH:
            await stores[0].commit({}, {"forkline/runs/024": VALUES["forkline/runs/024"]})
        return await forward_request(request)

    async def list_values(store):
        stores.append(store)
        return await store.list_prefix("forkline/runs/", limit=limit)

    entries, revision = run_with_members([write_before_each_page], list_values, 30)
    assert [(entry.key, entry.value) for entry in entries] == [*VALUES.items()][: limit or None]
    assert max(entry.revision for entry in entries) <= revision


STREAM = Stream(stream_id="large#0", replicas=("a",), epochs={"a": 1}, opened_at=0)


def generate_names(length: int, character: str = "\U0001f600") -> list[str]:
    return [str(index).ljust(length, character) for index in range(64)]


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
def test_largest_run_is_sealed_and_listed_as_active(tmp_path, kind):
    labels = dict(zip(generate_names(128), generate_names(1024), strict=True))
    config = RunConfig(labels=labels, score_range=dict.fromkeys(generate_names(1024), (0.0, 1.0)))
    scores = dict.fromkeys(generate_names(1024, "\x01"), 1)  # 6 bytes each in JSON
    result = msgspec.json.encode(forkline.pool([{"worker_id": "w", "scores": {"t": scores}}]))

    async def seal_run(registry: Registry) -> None:
        run = Run(run_id="small", config=RunConfig(), created_at=0, streams=(STREAM,))
        small = await registry.create_run(run)
        await registry.create_run(replace(run, run_id="large", config=config))
        large = await registry.modify_run(
            "large", lambda run: replace(run, edited_labels=labels, result=result)
        )
        assert (await registry.list_active_runs())[0] == [small, large]
        assert await registry.count_active_runs() == 2

    async def run_with_store(urls: list[str]) -> None:
        store = open_store(urls, timeout_seconds=60)
        try:
            await seal_run(Registry(store))
        finally:
            await store.close()

    with run_metadata(tmp_path, kind) as metadata:
        asyncio.run(run_with_store(metadata.urls))
