"""Serves a `SqliteDatabase` to a local cluster's nodes, from a thread of the launcher.

Nodes never open the file, so a paused or killed node holds no lock on it.
"""

import asyncio
import hmac
import socket
import sqlite3
import threading
from pathlib import Path

import msgspec
from aiohttp import web

from forkline.errors import ForbiddenError
from forkline.metadata import etcd_messages
from forkline.metadata.sqlite import SqliteDatabase
from forkline.utils.browser_guard import refuse_foreign_page

MAX_REQUEST_BYTES = 2 * 2**20  # etcd's default limit, 1.5 MiB, once encoded in base64


class SqliteServer:
    """Answers etcd gateway requests on `listener` from construction until `close`."""

    _database: SqliteDatabase
    _runner: web.ServerRunner

    def __init__(self, path: Path, listener: socket.socket, secret: str | None = None) -> None:
        host, port = listener.getsockname()
        self.url = f"http://{host}:{port}"
        self._credential = etcd_messages.derive_credential(secret) if secret else None
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="sqlite", daemon=True)
        self._thread.start()
        try:
            asyncio.run_coroutine_threadsafe(
                self._start_server(path, listener), self._loop
            ).result()
        except BaseException:
            self._stop_loop()
            raise

    def close(self) -> None:
        """Close the listener, the connections and the database."""
        asyncio.run_coroutine_threadsafe(self._stop_server(), self._loop).result()
        self._stop_loop()

    async def _start_server(self, path: Path, listener: socket.socket) -> None:
        self._database = SqliteDatabase(path)
        self._runner = web.ServerRunner(
            web.Server(self._handle_request, access_log=None), shutdown_timeout=0.1
        )
        await self._runner.setup()
        await web.SockSite(self._runner, listener, backlog=1024).start()

    async def _stop_server(self) -> None:
        await self._runner.cleanup()
        self._database.close()

    def _stop_loop(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        credential = request.headers.get(etcd_messages.CREDENTIAL_HEADER, "")
        if self._credential and not (
            credential.isascii() and hmac.compare_digest(credential, self._credential)
        ):
            return web.Response(status=401, text="the secret differs from the cluster's")
        try:
            refuse_foreign_page(
                request.headers.get("Host", ""),
                request.headers.get("Origin", ""),
                request.headers.get("Sec-Fetch-Site", ""),
            )
            body = await request.clone(client_max_size=MAX_REQUEST_BYTES).read()
            response = self._execute_request(request.path, body)
        except ForbiddenError as error:
            return web.Response(status=403, text=str(error))
        except (ValueError, web.HTTPRequestEntityTooLarge) as error:
            return web.Response(status=400, text=str(error))
        except sqlite3.Error as error:
            return web.Response(status=503, text=f"SQLite failed: {error}")
        return web.Response(body=msgspec.json.encode(response), content_type="application/json")

    def _execute_request(self, path: str, body: bytes) -> etcd_messages.EtcdResponse:
        if path == etcd_messages.RANGE_PATH:
            return self._database.read_range(
                etcd_messages.decode_message(body, etcd_messages.RangeRequest)
            )
        if path == etcd_messages.TXN_PATH:
            txn = etcd_messages.decode_message(body, etcd_messages.TxnRequest)
            if _count_operations(txn) > etcd_messages.MAX_TXN_OPERATIONS:
                raise ValueError("too many operations in txn request")
            return self._database.apply_txn(txn)
        if path in (etcd_messages.COMPACTION_PATH, etcd_messages.ALARM_PATH):
            return etcd_messages.EtcdResponse()  # SQLite keeps no history and has no quota
        raise ValueError(f"unsupported path {path!r}")


def _count_operations(txn: etcd_messages.TxnRequest) -> int:
    nested = [_count_operations(item.request_txn) for item in txn.success if item.request_txn]
    return max(len(txn.compare), len(txn.success)) + max(nested, default=0)
