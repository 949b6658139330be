"""Telling the peers and the node's reducers which of a replica's streams have grown."""

from forkline.metadata.model import get_run_id
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.reducers import get_roster
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    ListChangedStreams,
    ListOpenStreamIds,
    ListOpenStreams,
    OpenStream,
    PeekStream,
    StreamChanges,
    StreamContent,
)
from forkline.rpc.transport import Handlers
from forkline.storage.batch_sets import omit_unfinished_transactions

VERSIONS_PER_EPOCH = 2**40


class ChangeFeed:
    """Answers the polls with which peers and reducers find the streams that have new batches."""

    def __init__(self, replica: Replica, poller: MetadataPoller) -> None:
        self._replica = replica
        self._poller = poller

    def get_handlers(self) -> Handlers:
        return {
            ListChangedStreams: self.list_changed_streams,
            ListOpenStreamIds: self.list_open_stream_ids,
            ListOpenStreams: self.list_open_streams,
            PeekStream: self.peek_stream,
        }

    async def list_changed_streams(self, request: ListChangedStreams) -> StreamChanges:
        store, base_version = self._replica.store, self._replica.epoch * VERSIONS_PER_EPOCH
        stream_ids = store.list_changed_streams(request.after_version - base_version)
        return StreamChanges(stream_ids, base_version + store.version)

    async def list_open_stream_ids(self, request: ListOpenStreamIds) -> list[str]:
        runs = self._poller.active_runs
        return [runs[run_id].primary_stream.stream_id for run_id in self._poller.open_run_ids]

    async def list_open_streams(self, request: ListOpenStreams) -> list[OpenStream]:
        store, base_version = self._replica.store, self._replica.epoch * VERSIONS_PER_EPOCH
        changed_ids = store.list_changed_streams(request.after_version - base_version)
        run_ids = dict.fromkeys(
            (*map(get_run_id, changed_ids), *sorted(self._poller.spread_run_ids))
        )
        return [
            OpenStream(
                stream,
                run.config,
                omit_unfinished_transactions(store.list_batches(stream.stream_id)),
                store.get_record_count(stream.stream_id),
                base_version + store.version,
                [other for other in run.record_streams if other is not stream],
                get_roster(run) if run.config.planned_entry_count else None,
                store.get_size(stream.stream_id),
            )
            for run in filter(None, map(self._poller.active_runs.get, run_ids))
            if run.state == "open" and self._replica.name in (stream := run.primary_stream).replicas
        ]

    async def peek_stream(self, request: PeekStream) -> StreamContent:
        store, stream_id = self._replica.store, request.stream_id
        batches = omit_unfinished_transactions(store.list_batches(stream_id))
        return StreamContent(batches, store.get_record_count(stream_id))
