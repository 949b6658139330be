"""Giving a disk the sealed results that were abridged before it stored their runs."""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable
from contextlib import suppress

from forkline.errors import ForklineError, StorageFullError, UnavailableError
from forkline.metadata.model import Run
from forkline.replication.result_reader import DISK_TIMEOUT_SECONDS, ReadResult, list_result_peers
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint

PAGE_SIZE = 64


class ResultCopier:
    """Keeps a result readable without its archive, however often the disks are replaced.

    The table lists the results that it lacks, so a restart continues the work. A result that no
    node has is given up: only an object then has it, and a restored cluster can have millions.

    Args:
        read_local: Answers a `ReadResult` from this node's disk.
    """

    def __init__(
        self,
        context: NodeContext,
        witness: Witness,
        read_local: Callable[[ReadResult], Awaitable[bytes]],
    ) -> None:
        self._context = context
        self._witness = witness
        self._read_local = read_local

    async def copy_missing_results(self) -> None:
        """Try once to obtain each result that the table lacks."""
        after = ""
        while runs := await self._witness.list_runs_without_result(after, PAGE_SIZE):
            outcomes = await asyncio.gather(*map(self._fetch_result, runs))
            await self._witness.write_results([item for item in outcomes if item])
            after = runs[-1].run_id

    async def copy_from_archive(self, run: Run) -> None:
        """Store the result of `run` from this disk's archive, if the table lacks it.

        The table of release 0.5.0 did not list the results that it lacked.
        """
        if run.result_digest and await self._witness.read_result(run.run_id) is None:
            with suppress(UnavailableError, StorageFullError):
                result = await self._read_local(ReadResult(run, may_download=False))
                await self._witness.write_results([(run, result)])

    async def _fetch_result(self, run: Run) -> tuple[Run, bytes | None] | None:
        """Return `run` with its result, or with None if no node has it. None: try again later."""
        context, request = self._context, ReadResult(run, may_download=False)
        with suppress(UnavailableError):
            return run, await self._read_local(request)
        peers = list_result_peers(context, run)
        unreachable_names = context.liveness.list_unreachable(peers)
        is_conclusive = not unreachable_names
        for name in (name for name in peers if name not in unreachable_names):
            endpoint = Endpoint(name)
            try:
                result = await context.transport.call(
                    endpoint, request, bytes, DISK_TIMEOUT_SECONDS
                )
            except ForklineError as error:
                if not error.details.get("lacks_result"):
                    is_conclusive = False
                    context.liveness.probe_endpoint(endpoint)
            else:
                if hashlib.sha256(result).digest() == run.result_digest:
                    return run, result
        return (run, None) if is_conclusive else None
