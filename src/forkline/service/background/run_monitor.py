"""Finding the unsealed runs that lack their roster or their earlier records."""

import functools
import itertools

from forkline.archives.archive_placement import get_membership
from forkline.metadata.model import Run, Stream
from forkline.replication.blockers import find_missing_streams
from forkline.replication.lost_streams import set_missing
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import Blocker
from forkline.service.lifecycle import Lifecycle
from forkline.service.roster import has_uncounted_roster, verify_roster
from forkline.utils.concurrency import Jobs, repeat_forever

INTERVAL_SECONDS = 0.5
MAX_JOB_COUNT = 16


class RunMonitor:
    """Keeps `Replica.run_blockers` current for the record streams of the replica's active runs."""

    def __init__(
        self, lifecycle: Lifecycle, replica: Replica, poller: MetadataPoller, jobs: Jobs[str]
    ) -> None:
        self._lifecycle = lifecycle
        self._context = lifecycle.context
        self._replica = replica
        self._poller = poller
        self._jobs = jobs
        self._unchecked_runs: dict[str, Run] = {}  # those for which `_check_run` has work
        self._membership_key: tuple[int, int] | None = None
        self._follow_membership()
        poller.listeners.append(self._follow_run)

    async def run(self) -> None:
        await repeat_forever(self._start_checks, INTERVAL_SECONDS)

    def _follow_membership(self) -> None:
        if (key := get_membership(self._context).compute_key()) != self._membership_key:
            self._membership_key = key
            for run in self._poller.active_runs.values():
                self._follow_run(run)

    def _follow_run(self, applied: Run) -> None:
        run = self._poller.active_runs.get(applied.run_id)  # `applied` can be outdated
        self._unchecked_runs.pop(applied.run_id, None)
        blockers, is_sealing = self._replica.run_blockers, run and run.state == "sealing"
        for stream in (run or applied).streams:
            blocker = blockers.get(stream.stream_id) if stream.kind == "records" else None
            if blocker and not (blocker.seal_error and is_sealing):  # `Maintenance` adds those
                del blockers[stream.stream_id]
        if run is None or run.result:
            return
        if blocker := self._find_blocker(run):
            blockers |= {s.stream_id: blocker for s in run.record_streams}
        if has_uncounted_roster(run) or self._find_removed_stream(run):
            self._unchecked_runs[run.run_id] = run

    def _find_blocker(self, run: Run) -> Blocker | None:
        """Return why the unsealed `run` needs an operator, if it does.

        A roster that is still being stored is no reason, unless its stream must move to other
        nodes.
        """
        stream = run.roster_stream
        if stream and stream is run.streams[1] and not stream.is_final:
            must_move = get_membership(self._context).lacks_replicas(stream)
            return find_missing_streams(run) if must_move else None
        return find_missing_streams(run)

    def _find_removed_stream(self, run: Run) -> Stream | None:
        """Return a final stream that has no replica left to report it as missing."""
        for stream in run.streams:
            is_candidate = stream.is_final and not (stream.is_missing or stream.is_abandoned)
            if is_candidate and {*stream.replicas} <= {
                *self._context.directory.list_removed_names()
            }:
                return stream
        return None

    async def _start_checks(self) -> None:
        self._follow_membership()
        for run_id in [*itertools.islice(self._unchecked_runs, MAX_JOB_COUNT - len(self._jobs))]:
            run = self._unchecked_runs[run_id] = self._unchecked_runs.pop(run_id)  # goes last
            self._jobs.start(run_id, functools.partial(self._check_run, run))

    async def _check_run(self, run: Run) -> None:
        if (stream := self._find_removed_stream(run)) is None:
            await verify_roster(self._lifecycle, run)
            return
        changed = set_missing(run, stream.stream_id, True)
        if committed := await self._context.registry.replace_run(changed, run):
            await self._lifecycle.runs.confirm_run(committed)
