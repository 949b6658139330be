"""A gateway that answers an expired token by closing the connection, as upstream etcd 3.4.23."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer

from forkline.metadata import open_store
from forkline.metadata.authentication import AUTHENTICATE_PATH
from forkline.settings import MetadataLogin


class ClosingGateway:
    def __init__(self) -> None:
        self.token = "first"
        self.login_count = 0
        self.transaction_count = 0

    async def handle_request(self, request: web.Request) -> web.Response:
        if request.path == AUTHENTICATE_PATH:
            self.login_count += 1
            return web.json_response({"token": self.token})
        if request.headers["Authorization"] != self.token:
            request.transport.close()
        else:
            self.transaction_count += b"request_put" in await request.read()
        return web.json_response(
            {"header": {"revision": "7"}, "succeeded": True, "responses": [{}]}
        )


def test_client_logs_in_again_after_a_closed_connection() -> None:
    async def run_scenario() -> None:
        gateway, application = ClosingGateway(), web.Application()
        application.router.add_post("/{path:.*}", gateway.handle_request)
        async with LocalServer(application) as server:
            store = open_store([str(server.make_url(""))], login=MetadataLogin("user", "password"))
            assert await store.get("forkline/key") is None
            gateway.token = "second"
            reads = [store.get("forkline/key") for _ in range(10)]
            assert await asyncio.gather(*reads) == [None] * 10
            gateway.token = "third"
            assert await store.commit({}, {"forkline/key": b"value"}) == 7
            await store.close()
        assert (gateway.login_count, gateway.transaction_count) == (3, 1)

    asyncio.run(run_scenario())
