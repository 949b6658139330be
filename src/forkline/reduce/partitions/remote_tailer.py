"""Follows the streams of a run on several groups, for the reducers of its primary stream."""

import asyncio

from forkline.metadata.model import Stream
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.replication.reducers import Selection
from forkline.replication.replica_messages import OpenStream, PeekStream, StreamContent
from forkline.rpc.transport import Endpoint

MAX_SOURCE_SILENCE_SECONDS = 2


async def peek_parts(dispatcher: Dispatcher, item: OpenStream) -> tuple[list[Selection], int]:
    """Return what one replica has of each of `item.others`, and about how many records that is."""

    async def peek_stream(stream: Stream) -> tuple[Selection, int]:
        if stream.is_final:
            selection = Selection("", item.config, stream, stream.manifest or {}, ())
            return selection, stream.record_count
        # The node whose reducer `StreamReader` asks first, so that it need not pull any batch.
        endpoints = list(map(Endpoint, list_candidate_nodes(stream, 0)))
        request = PeekStream(stream.stream_id)
        source, content = await dispatcher.call_any(
            stream, endpoints, request, StreamContent, MAX_SOURCE_SILENCE_SECONDS
        )
        selection = Selection("", item.config, stream, content.batches, (source.node,))
        return selection, content.record_count

    replies = await asyncio.gather(*map(peek_stream, item.others))
    return [selection for selection, _ in replies], sum(count for _, count in replies)
