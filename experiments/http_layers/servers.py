"""The compared HTTP layers. Each reads the body, waits one loop iteration and acknowledges.

Usage: python -m experiments.http_layers.servers NAME PORT [PEM_FILE]
"""

import asyncio
import gc
import math
import socket
import sys
from pathlib import Path
from typing import ClassVar

import httptools
import uvloop

HOST = "127.0.0.1"
SECRET = "0123456789abcdef0123456789abcdef"
ACKNOWLEDGEMENT = b'{"record_ids":["%b"]}' % (b"0" * 64)


class ImmediateRuns:
    """A run service whose submissions are durable in the next loop iteration."""

    moved_urls: ClassVar = {}

    def submit(self, run_id, records):
        future = asyncio.get_running_loop().create_future()
        future.set_result(None)
        return future


class BareProtocol(asyncio.Protocol):
    """The lower bound: httptools with no routing, token, limit, timeout or metric."""

    RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n%%b\r\n%b" % (
        len(ACKNOWLEDGEMENT),
        ACKNOWLEDGEMENT,
    )

    def connection_made(self, transport):
        self.transport = transport
        self.parser = httptools.HttpRequestParser(self)

    def data_received(self, data):
        self.parser.feed_data(data)

    def on_body(self, body):
        self.body = body

    def on_message_complete(self):
        self.is_keep_alive = self.parser.should_keep_alive()
        ImmediateRuns().submit("", []).add_done_callback(self.send_response)

    def send_response(self, future):
        self.transport.write(
            self.RESPONSE % (b"" if self.is_keep_alive else b"Connection: close\r\n")
        )
        if not self.is_keep_alive:
            self.transport.close()


def create_tls_context(pem_file):
    from forkline.settings import TlsSettings
    from forkline.tls import create_server_context

    return create_server_context(TlsSettings(certificate_file=pem_file))


async def serve_bare(port, pem_file):
    loop = asyncio.get_running_loop()
    server = await loop.create_server(
        BareProtocol, HOST, port, ssl=create_tls_context(pem_file), backlog=1024
    )
    await server.serve_forever()


async def serve_forkline(port, pem_file, variant):
    from forkline.server import acceptor, application, limits, submission
    from forkline.server.http_server import HttpServer
    from forkline.server.metrics import Metrics
    from forkline.server.routes import ROUTES
    from forkline.server.shared_counters import create_counter_file
    from forkline.settings import NodeSettings

    if not variant.startswith("parse"):
        submission.parse_body = lambda body: [body[:32]]
    if variant == "no-cache":
        application._MAX_CACHED_HEAD_BYTES = 0
    if variant == "uvloop-accept":
        acceptor._SLOW_ITERATION_SECONDS = math.inf
    if variant == "eager-accept":
        acceptor._CONNECTION_SECONDS = 0
    if variant == "python-accept":

        async def watch_listener(self):
            self._listener.setblocking(False)
            self._watch_listener()

        acceptor.Acceptor.start_accepting = watch_listener
    if variant == "task":
        application.SMALL_BODY_BYTES = 0
        submission.iterate_body = lambda body: [[body[:32]]]
    if variant == "parse-inline":
        application.SMALL_BODY_BYTES = sys.maxsize
    if variant == "parse-thread":

        async def submit_in_thread(self, request, body):
            await asyncio.to_thread(submission.parse_body, body)
            return submission.Response(ACKNOWLEDGEMENT)

        submission.Submitter.submit_large_body = submit_in_thread
    settings = NodeSettings(name="n", data_directory="", metadata_urls=(), secret=SECRET)
    metrics = Metrics([route.name for route in ROUTES], create_counter_file(), 1, 0)
    api = application.Application(settings, ImmediateRuns(), None, metrics)
    server = HttpServer(api, limits.derive_limits(settings), metrics)
    listener = socket.create_server((HOST, port))
    gc.freeze()  # as the supervisor does
    await server.serve_requests(listener, create_tls_context(pem_file), asyncio.Event(), 0)


def serve_aiohttp(port, pem_file):
    from aiohttp import web

    async def handle_submission(request):
        await request.read()
        await asyncio.sleep(0)
        return web.Response(body=ACKNOWLEDGEMENT, content_type="application/json")

    app = web.Application()
    app.router.add_post("/v1/runs/{run_id}/records", handle_submission)
    web.run_app(
        app,
        host=HOST,
        port=port,
        ssl_context=create_tls_context(pem_file),
        access_log=None,
        print=None,
        loop=uvloop.new_event_loop(),
        backlog=1024,
    )


async def handle_asgi(scope, receive, send):
    while (await receive()).get("more_body"):
        pass
    await asyncio.sleep(0)
    headers = [
        (b"content-type", b"application/json"),
        (b"content-length", b"%d" % len(ACKNOWLEDGEMENT)),
    ]
    await send({"type": "http.response.start", "status": 200, "headers": headers})
    await send({"type": "http.response.body", "body": ACKNOWLEDGEMENT})


def serve_uvicorn(port, pem_file):
    import uvicorn

    uvicorn.run(
        handle_asgi,
        host=HOST,
        port=port,
        loop="uvloop",
        http="httptools",
        lifespan="off",
        access_log=False,
        proxy_headers=False,
        log_level="error",
        ssl_certfile=pem_file,
    )


async def handle_rsgi(scope, protocol):
    await protocol.read()
    await asyncio.sleep(0)
    protocol.write_bytes(200, [("content-type", "application/json")], ACKNOWLEDGEMENT)


def serve_granian(port, pem_file):
    from granian import Granian

    pem_path = pem_file and Path(pem_file)
    Granian(
        "experiments.http_layers.servers:handle_rsgi",
        HOST,
        port,
        interface="rsgi",
        loop="uvloop",
        log_level="error",
        ssl_cert=pem_path,
        ssl_key=pem_path,
    ).serve()


def main(name, port, pem_file=None):
    if name.startswith("forkline"):
        uvloop.run(serve_forkline(int(port), pem_file, name.partition(":")[2]))
    elif name == "bare":
        uvloop.run(serve_bare(int(port), pem_file))
    else:
        servers = {"aiohttp": serve_aiohttp, "uvicorn": serve_uvicorn, "granian": serve_granian}
        servers[name](int(port), pem_file)


if __name__ == "__main__":
    main(*sys.argv[1:])
