"""The HTTP replies of an ingress that cannot start while a recovery of the store is waiting."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator
from pathlib import Path

from forkline.cluster_schema import ClusterStatus
from forkline.errors import ForklineError, UnavailableError
from forkline.metadata.model import format_cluster_id, get_replication_factor
from forkline.replication.witness.metadata_recovery import WAIT_REASON_PATH
from forkline.rpc.node_context import NodeContext
from forkline.schema import CLUSTER_ID_HEADER
from forkline.server import handlers
from forkline.server.access import AccessPolicy, check_cluster_id
from forkline.server.http.parsing import RequestHead, parse_head
from forkline.server.http.responses import (
    Response,
    build_json_response,
    build_problem_response,
    encode_response,
)
from forkline.server.routes import ROUTES
from forkline.server.routing import match_route
from forkline.settings import NodeSettings
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import read_cluster_id
from forkline.utils.tls import create_server_context

POLL_INTERVAL_SECONDS = 0.2
REQUEST_TIMEOUT_SECONDS = 5.0
WAIT_MESSAGE = "the recovery of the metadata store is waiting"


@contextlib.asynccontextmanager
async def respond_until_open(
    settings: NodeSettings,
    listener: socket.socket,
    opening: contextlib.AbstractAsyncContextManager[NodeContext],
) -> AsyncIterator[NodeContext]:
    """Enter `opening`. Meanwhile, answer requests on `listener` once the replica reports a wait."""
    responding = asyncio.create_task(_Responder(settings).serve_requests(listener))
    async with contextlib.AsyncExitStack() as stack:
        try:
            context = await stack.enter_async_context(opening)
        finally:
            responding.cancel()
            await asyncio.wait([responding])
        yield context


class _Responder:
    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        self._access = AccessPolicy(settings)
        self._cluster_id = ""  # empty if the directory has none

    async def serve_requests(self, listener: socket.socket) -> None:
        while not self._read_reason():
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if cluster_id := read_cluster_id(LocalDisk(self._settings.data_directory)):
            self._cluster_id = format_cluster_id(cluster_id)
        tls_context = create_server_context(self._settings.tls)
        server = await asyncio.start_server(
            self._answer_request, sock=listener.dup(), ssl=tls_context
        )
        with contextlib.closing(server):
            await asyncio.Event().wait()

    def _read_reason(self) -> str:
        try:
            return Path(self._settings.data_directory, WAIT_REASON_PATH).read_text()
        except FileNotFoundError:
            return ""

    async def _answer_request(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        errors = OSError, EOFError, asyncio.LimitOverrunError, ForklineError
        with contextlib.closing(writer), contextlib.suppress(*errors):
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                head = parse_head(await reader.readuntil(b"\r\n\r\n"))
                header = f"{CLUSTER_ID_HEADER}: {self._cluster_id}\r\n" if self._cluster_id else ""
                response = self._build_response(head)
                writer.writelines(encode_response(head, response, header.encode(), True))
                while await reader.read(2**16):  # closing with an unread body would reset the reply
                    pass

    def _build_response(self, head: RequestHead) -> Response:
        try:
            if self._cluster_id:
                check_cluster_id(head, self._cluster_id)
            if match_route(ROUTES, head)[0].handler is not handlers.get_cluster:
                raise UnavailableError(f"{WAIT_MESSAGE}; see `forkline cluster status`")
            self._access.authorize_request(head, "read", [None])
        except ForklineError as error:
            return build_problem_response(error)
        status = ClusterStatus(
            nodes=[],
            replication_factor=get_replication_factor(self._settings, []),
            is_metadata_available=False,
            problems=[f"{WAIT_MESSAGE}: {self._read_reason() or 'this node is restarting'}"],
        )
        return build_json_response(status)
