"""What one ingress process tells a new client about the URLs that the client lists."""

import contextlib

from forkline.errors import UnavailableError
from forkline.replication.replica_messages import CheckRestoredCopy
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint
from forkline.service.cluster_identity import COPY_FLAG_POLL_SECONDS, COPY_FLAG_TIMEOUT_SECONDS
from forkline.utils.concurrency import BackgroundTasks, repeat_forever
from forkline.utils.url_digests import compute_url_digest


class AdvertisedUrls:
    """Answers from the cached directory. An outdated one costs a client only a round of probes."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._is_restored_copy: bool | None = None
        self._tasks = BackgroundTasks()
        self._refresh_task = self._tasks.start(self._refresh_directory())
        self._tasks.start(repeat_forever(self._refresh_copy_flag, COPY_FLAG_POLL_SECONDS))

    def list_unknown_digests(self, digests: list[str]) -> list[str]:
        """Return those of a client's URL `digests` that it must probe for another cluster."""
        known = {compute_url_digest(node.url) for node in self._context.directory.nodes.values()}
        unknown = [digest for digest in digests if digest not in known]
        if unknown and self._refresh_task.done():
            self._refresh_task = self._tasks.start(self._refresh_directory())
        return unknown

    def is_restored_copy(self) -> bool | None:
        """Whether an unknown URL that is silent may belong to this cluster's original.

        It is None until the node's replica has answered for the first time.
        """
        return self._is_restored_copy

    async def _refresh_directory(self) -> None:
        with contextlib.suppress(UnavailableError):
            await self._context.directory.get_node(self._context.settings.name)

    async def _refresh_copy_flag(self) -> None:
        endpoint = Endpoint(self._context.settings.name)
        with contextlib.suppress(UnavailableError):
            self._is_restored_copy = await self._context.transport.call(
                endpoint, CheckRestoredCopy(), bool, COPY_FLAG_TIMEOUT_SECONDS
            )
