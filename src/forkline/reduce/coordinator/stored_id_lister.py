"""Lists the record IDs on the disk, with which a seal checks its index, beside the reduce."""

import asyncio
import functools

from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.memo import Memo
from forkline.reduce.partition_placement import SMALL_RECORD_COUNT
from forkline.reduce.reducer_messages import ListStoredIds
from forkline.reduce.scheduling import CostClass, ReduceQueues
from forkline.reduce.streams.stored_ids import unite_ids
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Selection
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import REDUCER_ROLE_PREFIX, Endpoint


class StoredIdLister:
    """Uses no index, and copies no stream."""

    def __init__(
        self,
        context: NodeContext,
        slot: int,
        reader: StreamReader,
        dispatcher: Dispatcher,
        queues: ReduceQueues,
    ) -> None:
        self._node_name = name = context.settings.name
        self._reader = reader
        self._dispatcher = dispatcher
        self._queues = queues
        self._ids: Memo[bytes] = Memo(expiry_seconds=10, max_value_count=16)
        # Listing a large stream takes as long as its reduce, so another process is asked first.
        others = [other for other in range(context.settings.reducer_count) if other != slot]
        self._listers = [Endpoint(name, f"{REDUCER_ROLE_PREFIX}{i}") for i in (*others[:1], slot)]

    async def get_ids(self, selection: Selection) -> bytes:
        """Return the sorted distinct record IDs of `selection`, concatenated."""
        if selection.others:
            parts = await asyncio.gather(*map(self.get_ids, selection.parts))
            return await asyncio.to_thread(unite_ids, parts)
        request_ids = functools.partial(self._request_ids, ListStoredIds(selection))
        return await self._ids.get(selection.compute_key(), request_ids)

    async def _request_ids(self, request: ListStoredIds) -> bytes:
        stream = request.selection.stream
        if self._node_name not in stream.replicas:
            return await self._reader.list_stored_ids(request)
        if len(self._listers) == 1 or await self._classify_cost(request.selection) == "small":
            return await self.list_stored_ids(request)
        _, record_ids = await self._dispatcher.call_any(stream, self._listers, request, bytes)
        return record_ids

    async def list_stored_ids(self, request: ListStoredIds) -> bytes:
        part = request.selection
        async with self._queues.admit(
            "check", await self._classify_cost(part), part.stream.stream_id
        ):
            return await self._reader.list_stored_ids(request)

    async def _classify_cost(self, part: Selection) -> CostClass:
        return "small" if await self._reader.count_records(part) < SMALL_RECORD_COUNT else "indexed"
