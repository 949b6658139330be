"""The URLs that the cluster's nodes advertise, as far as one ingress process knows them."""

import contextlib

from forkline.concurrency import BackgroundTasks
from forkline.errors import UnavailableError
from forkline.metadata.directory import NodeDirectory
from forkline.url_digests import compute_url_digest


class AdvertisedUrls:
    """Answers from the cached directory. An outdated one costs a client only a round of probes."""

    def __init__(self, directory: NodeDirectory, node_name: str) -> None:
        self._directory = directory
        self._node_name = node_name
        self._tasks = BackgroundTasks()
        self._refresh_task = self._tasks.start(self._refresh_directory())

    def list_unknown_digests(self, digests: list[str]) -> list[str]:
        """Return those of a client's URL `digests` that it must probe for another cluster."""
        known = {compute_url_digest(node.url) for node in self._directory.nodes.values()}
        unknown = [digest for digest in digests if digest not in known]
        if unknown and self._refresh_task.done():
            self._refresh_task = self._tasks.start(self._refresh_directory())
        return unknown

    async def _refresh_directory(self) -> None:
        with contextlib.suppress(UnavailableError):
            await self._directory.get_node(self._node_name)
