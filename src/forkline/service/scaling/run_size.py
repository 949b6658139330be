"""About how many records a run on several groups has, for less than the cost of a read."""

import asyncio

from forkline.metadata.model import Run, Stream, get_run_id
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import CountRecords, CountReducedRecords
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Handlers, call_replicas

COUNT_TIMEOUT_SECONDS = 0.2  # shorter than that of the request which it serves


async def count_stored_records(
    context: NodeContext, run: Run, timeout_seconds: float
) -> list[int | None]:
    """Return the records of each stream, copies included, or None if no majority has answered."""

    async def count_stream(stream: Stream) -> int | None:
        if stream.is_final:
            return stream.record_count
        requests = dict.fromkeys(stream.replicas, CountRecords([stream.stream_id]))
        replies = await call_replicas(context.transport, requests, list[int], timeout_seconds)
        return max(map(sum, replies.values())) if len(replies) >= stream.majority else None

    return await asyncio.gather(*map(count_stream, run.record_streams))


class RunSizeService:
    def __init__(self, replica: Replica, poller: MetadataPoller) -> None:
        self._replica = replica
        self._poller = poller

    def get_handlers(self) -> Handlers:
        return {CountReducedRecords: self.count_reduced_records}

    async def count_reduced_records(self, request: CountReducedRecords) -> int:
        run = self._poller.active_runs.get(get_run_id(request.stream_id))
        if run is None or run.primary_stream.stream_id != request.stream_id:
            return self._replica.store.get_record_count(request.stream_id)
        if run.record_count is not None:
            return run.record_count
        counts = await count_stored_records(self._replica.context, run, COUNT_TIMEOUT_SECONDS)
        return sum(filter(None, counts))
