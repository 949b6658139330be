"""Mock etcd members, which hold one key."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

import msgspec
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from forkline.metadata import etcd_messages, open_store

KEY = "forkline/key"


def build_reply(revision, **fields):
    """Return a reply in which `KEY` was last written at `revision`."""
    pair = etcd_messages.KeyValue(KEY.encode(), b"value", revision)
    reply = etcd_messages.EtcdResponse(
        etcd_messages.Header(revision), [pair], succeeded=True, **fields
    )
    return web.Response(body=msgspec.json.encode(reply))


def build_refusal(status, message):
    return web.json_response({"message": f"etcdserver: {message}"}, status=status)


async def answer_request(request, revision=7):
    document = await request.json()
    pair = etcd_messages.KeyValue(KEY.encode(), b"value", revision)
    response = etcd_messages.OperationResponse(etcd_messages.EtcdResponse(kvs=[pair]))
    return build_reply(revision, responses=[response for _ in document.get("success", ())])


@asynccontextmanager
async def connect_store(urls, **options):
    store = open_store(urls, **options)
    try:
        yield store
    finally:
        await store.close()


def run_with_members(handlers, use_store, timeout_seconds=3, login=None):
    """Run `use_store` on a client of one member for each handler. It tries the first one first."""

    async def start_and_run():
        async with AsyncExitStack() as stack:
            servers = [await stack.enter_async_context(RawTestServer(item)) for item in handlers]
            urls = [str(server.make_url("")) for server in servers]
            async with connect_store(urls, login=login, timeout_seconds=timeout_seconds) as store:
                return await use_store(store)

    return asyncio.run(start_and_run())
