"""A replica's newest changes of runs, for a peer that cannot read them from the metadata store."""

import math
from collections import OrderedDict

from forkline.metadata.model import Run, Stream
from forkline.reconciliation.redundancy_messages import ListRecentStreams, RecentStreams

MAX_RUN_COUNT = 4096


class RecentChanges:
    """Invariant: it has every run that the replica has stored after `covered_revision`."""

    def __init__(self) -> None:
        self.covered_revision: float = math.inf  # its owner sets it once the active runs are loaded
        # By run ID, the oldest first: the run's revision, and its streams that need copies.
        self._changes: OrderedDict[str, tuple[int, list[Stream]]] = OrderedDict()

    def track_run(self, run: Run) -> None:
        known_revision, _ = self._changes.get(run.run_id, (0, []))
        if run.revision > max(self.covered_revision, known_revision):
            self._changes[run.run_id] = run.revision, list_replicated_streams(run)
            self._changes.move_to_end(run.run_id)
            if len(self._changes) > MAX_RUN_COUNT:
                _, (revision, _) = self._changes.popitem(last=False)
                self.covered_revision = max(self.covered_revision, revision)

    async def list_streams(self, request: ListRecentStreams) -> RecentStreams:
        streams = [
            stream
            for revision, streams in self._changes.values()
            if revision > request.after_revision
            for stream in streams
            if request.node_name in stream.replicas
        ]
        return RecentStreams(streams, request.after_revision >= self.covered_revision)


def list_replicated_streams(run: Run) -> list[Stream]:
    """Return the streams of `run` whose records exist only on their replicas' disks."""
    return [s for s in run.streams if not (run.is_deleted or s.is_abandoned or s.stored_object)]
