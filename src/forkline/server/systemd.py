"""Tells systemd when the node is ready, so that `systemctl restart` waits for `/readyz`."""

import logging
import os
import socket

from forkline.service.cluster_service import ClusterService
from forkline.utils.concurrency import retry_until_available

logger = logging.getLogger(__name__)


async def notify_when_ready(cluster: ClusterService) -> None:
    """Send the `READY=1` of sd_notify(3), if a unit of `Type=notify` has started the node."""
    if not (path := os.environ.get("NOTIFY_SOCKET")):
        return
    await retry_until_available(cluster.check_ready)
    address = "\0" + path[1:] if path.startswith("@") else path  # "@" marks an abstract socket
    try:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as connection:
            connection.sendto(b"READY=1", address)
    except OSError as error:
        logger.warning("cannot notify systemd at NOTIFY_SOCKET=%s: %s", path, error)
