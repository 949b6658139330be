"""Detects a disk that has stopped answering, as a detached network volume does."""

import asyncio
import functools
import logging
from typing import NoReturn

from forkline.errors import UnavailableError
from forkline.storage.disk import Disk
from forkline.storage.read_errors import READ_ERRNOS, require_readable_device

PROBE_INTERVAL_SECONDS = 1.0
# Far above the latency of a busy disk, because all nodes can be busy at once.
MAX_PROBE_SECONDS = 10.0

logger = logging.getLogger(__name__)


class DiskMonitor:
    """Reads a small file from the device periodically."""

    def __init__(self, disk: Disk, node_name: str) -> None:
        self._disk = disk
        self._message = (
            f"the disk of node {node_name} has completed no read for {MAX_PROBE_SECONDS:.0f} s"
        )
        self._is_stalled = False

    def require_responsive_disk(self) -> None:
        """Raise `UnavailableError` if no probe has succeeded for `MAX_PROBE_SECONDS`."""
        if self._is_stalled:
            raise UnavailableError(self._message)

    async def run(self) -> NoReturn:
        while True:
            timer = asyncio.get_running_loop().call_later(MAX_PROBE_SECONDS, self._report_stall)
            try:
                while not await self._probe_device():
                    await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            finally:
                timer.cancel()
            if self._is_stalled:
                logger.info("the disk completes reads again")
            self._is_stalled = False
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def _report_stall(self) -> None:
        logger.error("%s; refusing requests until it does", self._message)
        self._is_stalled = True

    async def _probe_device(self) -> bool:
        try:
            await self._disk.run_probe(functools.partial(require_readable_device, self._disk))
        except OSError as error:
            return error.errno not in READ_ERRNOS  # a lack of descriptors is no fault of the disk
        return True
