"""Finding the archives that are on this replica alone, after a change of the membership."""

import itertools
from collections.abc import Iterable

from forkline.archives.archive_placement import get_membership
from forkline.metadata.model import Stream
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import CopyReport, CopyState, ReportCopies
from forkline.rpc.transport import call_replicas
from forkline.storage.batch_sets import subtract_batches

PAGE_SIZE = 500
REPORT_TIMEOUT_SECONDS = 1.0


class LastCopies:
    """Asks the peers, because `Stream.replicas` also names successors that have yet to copy."""

    def __init__(self, replica: Replica) -> None:
        self.run_ids: set[str] = set()  # each has an archive that no remaining peer has reported
        self._replica = replica
        self._uncounted_streams: dict[str, list[Stream]] = {}  # by run ID
        # Likewise, for those of `run_ids` that have been counted, in the order of their next count.
        self._unheld_streams: dict[str, list[Stream]] = {}

    def track_run(self, run_id: str, streams: Iterable[Stream], removed_names: set[str]) -> None:
        """Have `count_holders` check those of this replica's `streams` that may be at risk."""
        if at_risk := [stream for stream in streams if self._is_at_risk(stream, removed_names)]:
            self._uncounted_streams[run_id] = at_risk
            own_names = {self._replica.name}
            if any(set(stream.replicas) - removed_names == own_names for stream in at_risk):
                self.run_ids.add(run_id)
        else:
            self._uncounted_streams.pop(run_id, None)
            self.run_ids.discard(run_id)
        self._unheld_streams.pop(run_id, None)

    async def count_holders(self) -> None:
        """Count every run that has been tracked since its last count, and a page of `run_ids`."""
        for run_id in list(itertools.islice(self._unheld_streams, PAGE_SIZE)):
            self._uncounted_streams[run_id] = self._unheld_streams.pop(run_id)
        uncounted = iter(list(self._uncounted_streams.items()))
        while page := dict(itertools.islice(uncounted, PAGE_SIZE)):
            held_ids = await self._find_held_streams(itertools.chain(*page.values()))
            for run_id, streams in page.items():
                is_held = all(stream.stream_id in held_ids for stream in streams)
                is_current = self._uncounted_streams.get(run_id) is streams
                if is_current:
                    del self._uncounted_streams[run_id]
                if is_current and is_held:
                    self.run_ids.discard(run_id)
                elif is_current:
                    self._unheld_streams[run_id] = streams
                if not is_held and (is_current or run_id in self._uncounted_streams):
                    self.run_ids.add(run_id)

    def _is_at_risk(self, stream: Stream, removed_names: set[str]) -> bool:
        """Return whether this node may have the only copy of `stream`, although it needs more.

        A removed node stays in `stream.replicas` until its successors have the archive, unless an
        operator has accepted its loss. The stream is then archived on its other replicas alone.
        """
        removed_count = len(removed_names.intersection(stream.replicas))
        dropped_names = stream.accepted_losses.keys() - stream.replicas
        original_count = min(len(stream.epochs.keys() - dropped_names), len(stream.replicas))
        if not removed_count and original_count > 1:
            return False
        replication_factor = get_membership(self._replica.context).replication_factor
        return (
            replication_factor > 1
            and removed_count >= min(original_count, replication_factor) - 1
            and (
                self._replica.archives.has_intact_archive(stream.stream_id)
                or (stream.state == "archived" and stream.stream_id in self._replica.store.streams)
            )
        )

    def _is_second_copy(self, stream_id: str, copy: CopyState) -> bool:
        """Without an archive here, a peer's log can also have all that this node has."""
        return copy.has_archive or not (
            self._replica.archives.has_intact_archive(stream_id)
            or subtract_batches(self._replica.store.list_batches(stream_id), copy.logged_batches)
        )

    async def _find_held_streams(self, streams: Iterable[Stream]) -> set[str]:
        """Return the IDs of those of `streams` that have a copy on a peer that is not removed."""
        context = self._replica.context
        excluded_names = {self._replica.name, *context.directory.list_removed_names()}
        requests: dict[str, ReportCopies] = {}
        for stream in streams:
            for name in sorted(set(stream.replicas) - excluded_names):
                request = requests.setdefault(name, ReportCopies({}))
                request.streams[stream.stream_id] = stream.state == "archived"
        reports = await call_replicas(
            context.transport, requests, CopyReport, REPORT_TIMEOUT_SECONDS
        )
        return {
            stream_id
            for report in reports.values()
            for stream_id, copy in report.copies.items()
            if self._is_second_copy(stream_id, copy)
        }
