"""Counts of a replica's runs by the nodes that store them. No I/O.

Runs on the same groups share one counter. So the cost of counting the runs that a dead node leaves
under-replicated depends on the number of groups, and not on the number of runs.
"""

from collections import Counter
from collections.abc import Collection, Sequence

import msgspec

from forkline.metadata.group_layout import Names
from forkline.metadata.model import Run


class UnderReplicatedCounts(msgspec.Struct, frozen=True):
    run_count: int
    # Those of which this node is the first answering replica by name. These add up over all nodes.
    first_replica_run_count: int


class RunCounts:
    """A scan of the unsettled runs fills the counters, and `replace_run` keeps them current.

    The caller must not change a copy between reading a page and passing it to `add_page`.
    """

    def __init__(self, node_name: str) -> None:
        self.cursor: str | None = ""  # the last run ID of the scan; None once it has ended
        self._node_name = node_name
        # By the replicas of each stream that needs their copies, and of each uploaded stream of an
        # unsealed run. That of a sealed run never moves: see `NodeDirectory.reassign_stream`.
        self._counts: Counter[frozenset[Names]] = Counter()
        self._uploaded_counts: Counter[frozenset[Names]] = Counter()

    def add_page(self, runs: Sequence[Run]) -> None:
        """Count the copies that follow `cursor`. An empty page ends the scan."""
        for run in runs:
            self._add_count(run, 1)
        self.cursor = runs[-1].run_id if runs else None

    def replace_run(self, previous: Run | None, current: Run | None) -> None:
        for run, increment in (previous, -1), (current, 1):
            if run and not run.is_settled and (self.cursor is None or run.run_id <= self.cursor):
                self._add_count(run, increment)

    def count_under_replicated(
        self, answering_names: Collection[str], replication_factor: int
    ) -> UnderReplicatedCounts:
        """Count the runs with a stream on fewer than `replication_factor` of `answering_names`."""
        run_count = first_replica_run_count = 0
        answering = set(answering_names)
        for groups, count in self._counts.items():
            live_groups = [answering.intersection(names) for names in groups]
            if min(map(len, live_groups)) < replication_factor:
                run_count += count
                if min(set.union(*live_groups), default=None) == self._node_name:
                    first_replica_run_count += count
        return UnderReplicatedCounts(run_count, first_replica_run_count)

    def is_last_replica(self, removed_names: Collection[str]) -> bool:
        """Return whether this node is the only replica of some stream outside `removed_names`."""
        return any(
            set(names).difference(removed_names) == {self._node_name}
            for groups in self._counts
            for names in groups
        )

    def list_replica_names(self) -> list[str] | None:
        """Return the nodes of this node's runs, or None until the scan has ended."""
        all_groups = (*self._counts, *self._uploaded_counts)
        names = {name for groups in all_groups for group in groups for name in group}
        return sorted(names) if self.cursor is None else None

    def _add_count(self, run: Run, increment: int) -> None:
        streams = [s for s in run.streams if not (run.is_deleted or s.is_abandoned)]
        streams = [s for s in streams if not (run.result and s.stored_object)]
        for counts, is_uploaded in (self._counts, False), (self._uploaded_counts, True):
            groups = frozenset(
                tuple(sorted(s.replicas)) for s in streams if bool(s.stored_object) == is_uploaded
            )
            if any(self._node_name in names for names in groups):
                counts[groups] += increment
                if not counts[groups]:
                    del counts[groups]
