"""The sealed reply of a run of which the metadata store has only an abridged one."""

import asyncio
import hashlib
from collections.abc import Sequence

from forkline.errors import ForklineError, UnavailableError
from forkline.metadata.model import Run
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, PeerRequest

MAX_CACHED_BYTES = 2**22
DISK_TIMEOUT_SECONDS = 1.0


class ReadResult(PeerRequest, frozen=True):
    """Reply: the bytes with `run.result_digest`, from the node's disk or else the object store."""

    run: Run
    may_download: bool


class ResultReader:
    """Any copy with the run's digest is right, so this needs no quorum and no metadata store."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._results: dict[bytes, bytes] = {}  # by digest, the least recently used first
        self._cached_bytes = 0

    async def read_result(self, run: Run) -> bytes:
        """Return the sealed reply of the sealed `run`, byte for byte."""
        assert run.result is not None
        if (digest := run.result_digest) is None:
            return run.result
        if (result := self._results.pop(digest, None)) is None:
            result = await self._fetch_result(run)
            self._cached_bytes += len(result) * (digest not in self._results)
        self._results[digest] = result
        while self._cached_bytes > MAX_CACHED_BYTES:
            self._cached_bytes -= len(self._results.pop(next(iter(self._results))))
        return result

    async def _fetch_result(self, run: Run) -> bytes:
        """Ask this node, then the run's nodes, and only then the object store."""
        context, stream = self._context, run.primary_stream
        own_name, peers = context.settings.name, list_result_peers(context, run)
        is_holder = own_name in _list_holders(context, run)
        attempts = [([own_name], False)] * is_holder + [(peers, False)]
        if stream.stored_object:
            attempts += [([own_name], True), (peers, True)]
        for asked_names, may_download in attempts:
            try:
                return await self._call_nodes(asked_names, ReadResult(run, may_download))
            except ForklineError as error:
                reason = str(error)
        raise UnavailableError(f"cannot read the sealed result of run {run.run_id!r}: {reason}")

    async def _call_nodes(self, names: Sequence[str], request: ReadResult) -> bytes:
        context = self._context
        timeout_seconds = (
            context.settings.request_timeout_seconds
            if request.may_download
            else DISK_TIMEOUT_SECONDS
        )
        calls = [
            context.transport.call(Endpoint(n), request, bytes, timeout_seconds) for n in names
        ]
        pending = set(calls)
        failure: BaseException = UnavailableError("no node has it")
        while pending:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for call in filter(done.__contains__, calls):
                if error := call.exception():
                    failure = error
                elif hashlib.sha256(call.result()).digest() == request.run.result_digest:
                    return call.result()
        raise failure


def list_result_peers(context: NodeContext, run: Run) -> list[str]:
    """Return the other nodes whose disks can have the sealed reply of `run`."""
    excluded_names = {context.settings.name, *context.directory.list_removed_names()}
    return sorted(_list_holders(context, run) - excluded_names)


def _list_holders(context: NodeContext, run: Run) -> set[str]:
    return context.registry.get_layout().list_holders(run.run_id).union(run.primary_stream.replicas)
