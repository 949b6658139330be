"""The entry point of an ingress process."""

import asyncio
import socket
import ssl
from collections.abc import Callable, Mapping
from functools import partial

from forkline.reduce.client import ReducerClient
from forkline.rpc.node_context import NodeContext
from forkline.server.advertised_urls import AdvertisedUrls
from forkline.server.application import Application
from forkline.server.http.http_limits import derive_limits
from forkline.server.http.http_server import HttpServer
from forkline.server.http.key_exchange import KeyExchangeSelector
from forkline.server.metrics import Metrics
from forkline.server.routes import ROUTES
from forkline.server.systemd import notify_when_ready
from forkline.service.cluster_service import ClusterService
from forkline.service.run_service import RunService
from forkline.settings import TlsSettings
from forkline.utils.concurrency import BackgroundTasks
from forkline.utils.tls import create_server_context


async def run_ingress(
    context: NodeContext,
    listener: socket.socket,
    metrics_fd: int,
    slot: int,
    expiry_times: Mapping[str, float],
    on_starvation: Callable[[], None],
    stop: asyncio.Event,
) -> None:
    """Serve the HTTP API until `stop` is set, then finish the requests in progress.

    Args:
        context: The node's settings and its access to the cluster.
        listener: A bound socket on the HTTP port.
        metrics_fd: The node's counter file, from `create_counter_file`.
        slot: This process's index among the node's ingress processes.
        expiry_times: The Unix time at which each certificate file expires, by its setting.
        on_starvation: Called while requests queue and other processes take this one's CPU.
        stop: Set to shut down.
    """
    settings = context.settings
    route_names = [route.name for route in ROUTES]
    metrics = Metrics(route_names, metrics_fd, settings.ingress_count, slot, expiry_times)
    runs = RunService(context, ReducerClient(context))
    cluster, urls = ClusterService(context), AdvertisedUrls(context)
    application = Application(
        settings,
        runs,
        cluster,
        metrics,
        context.cluster_id,
        urls.list_unknown_digests,
        urls.is_restored_copy,
    )
    tls = None
    if settings.tls is not None:
        tls = KeyExchangeSelector(partial(_create_tls_context, settings.tls)).select_context
    server = HttpServer(application, derive_limits(settings), metrics, listener, tls, on_starvation)
    tasks = BackgroundTasks()
    if slot == 0:
        tasks.start(notify_when_ready(cluster))
    await server.serve_requests(stop, settings.request_timeout_seconds)
    await tasks.cancel_all()


def _create_tls_context(tls: TlsSettings) -> ssl.SSLContext:
    context = create_server_context(tls)
    assert context is not None  # `validate_settings` requires a certificate
    # Only the process that issued a ticket could resume its session, and most clients never do.
    context.num_tickets = 0
    return context
