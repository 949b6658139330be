"""Whether a replica's streams and the home groups would survive the loss of any one disk.

A node that is down or lags is not ready itself, so an orchestrator waits for it. A *deficit* is a
lack of redundancy that no member would show in that way: the missing copy belongs to a node that
has left the cluster, or to none because the replication factor has risen. A replica has no deficit
only if all of these hold for the nodes that remain:

    Each of its unarchived streams    Keeps a majority without any one of them
    Each home group of the layout     Keeps a quorum without any one of them
    Each of its archives              Is on a second one

With a replication factor of 2, no majority has a spare node, so two copies suffice. With 1, there
is no deficit. Two copies also suffice while a growing cluster has only two members.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable

from forkline.archives.archive_placement import get_membership
from forkline.metadata.group_layout import MIN_FAULT_TOLERANT_FACTOR, Names
from forkline.metadata.model import Run
from forkline.reconciliation.last_copies import LastCopies
from forkline.reconciliation.redundancy_messages import Deficit
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.replication.witness.store_witness import Witness


class DeficitFinder:
    """Its cost depends on the number of groups, and not on the number of runs.

    Args:
        has_swept_without: Whether `last_copies` has received every run since these nodes' removal.
    """

    def __init__(
        self,
        replica: Replica,
        witness: Witness,
        poller: MetadataPoller,
        last_copies: LastCopies,
        has_swept_without: Callable[[Iterable[str]], bool],
    ) -> None:
        # As of the last probe: the nodes that have left, although the directory has no removal.
        self.departed_names: set[str] = set()
        self._replica = replica
        self._context = replica.context
        self._witness = witness
        self._poller = poller
        self._last_copies = last_copies
        self._has_swept_without = has_swept_without
        # The replicas of this node's unarchived streams: by run ID, and the runs of each group.
        self._run_groups: dict[str, set[Names]] = {}
        self._run_counts: Counter[Names] = Counter()

    def track_run(self, run: Run) -> None:
        """`run` can be outdated, so its streams are taken from the poller."""
        for names in self._run_groups.pop(run.run_id, ()):
            self._run_counts[names] -= 1
            if not self._run_counts[names]:
                del self._run_counts[names]
        if active := self._poller.active_runs.get(run.run_id):
            groups = {stream.replicas for stream in self._poller.list_logged_streams(active)}
            self._run_groups[run.run_id] = groups
            self._run_counts.update(groups)

    def list_logged_groups(self) -> Collection[Names]:
        """Return the distinct replicas of this node's unarchived streams."""
        return self._run_counts.keys()

    def find_deficit(self) -> Deficit | None:
        replica, replication_factor = self._replica, self._get_replication_factor()
        needs_majority = replication_factor >= MIN_FAULT_TOLERANT_FACTOR
        lost_names = self._list_lost_names()
        run_count = len(self._last_copies.run_ids) + sum(
            count
            for names, count in self._run_counts.items()
            if needs_majority and not self._has_spare(names, len(names) // 2 + 1, lost_names)
        )
        has_last_copy = self.may_hold_last_copy()
        has_home_group = needs_majority and self._has_home_group_without_spare(lost_names)
        if not (run_count or has_last_copy or has_home_group):
            return None
        has_lost_majority = any(
            2 * len(lost_names.intersection(names)) >= len(names) for names in self._run_counts
        )
        return Deficit(
            has_last_copy=has_last_copy,
            run_count=run_count,
            has_home_group=has_home_group,
            needs_operator=has_lost_majority
            or bool(replica.run_blockers)
            or replica.is_storage_full(),
        )

    def may_hold_last_copy(self) -> bool:
        """Return whether no other node that remains may have some stream of this node.

        After a change of the membership, `last_copies` is incomplete until the next sweep. The
        counts of runs by group answer meanwhile.
        """
        if self._get_replication_factor() == 1:
            return False
        lost_names, own_names = self._list_lost_names(), {self._replica.name}
        return (
            bool(self._last_copies.run_ids)
            or any(set(names) - lost_names == own_names for names in self._run_counts)
            or (
                not self._has_swept_without(lost_names)
                and self._witness.run_counts.is_last_replica(lost_names)
            )
        )

    def _get_replication_factor(self) -> int:
        return get_membership(self._context).replication_factor

    def _list_lost_names(self) -> set[str]:
        return self.departed_names.union(self._context.directory.list_removed_names())

    def _has_home_group_without_spare(self, lost_names: set[str]) -> bool:
        # A full disk stores no new layout, and a resumed process has read none.
        layouts = self._context.registry.get_layout(), self._witness.layout
        layout, nodes = max(layouts, key=lambda x: x.version), self._context.directory.nodes
        # A node is removed automatically only once it has left the layout, which may be outdated.
        lost_names = {
            name for name in lost_names if not (name in nodes and nodes[name].is_replaced)
        }
        return not all(
            self._has_spare(g.names, g.quorum_size, lost_names) for g in layout.list_groups()
        )

    def _has_spare(self, names: Names, quorum_size: int, lost_names: set[str]) -> bool:
        """A group of all members cannot grow, and recovers a wiped disk without an operator."""
        if len(set(names) - lost_names) > quorum_size:
            return True
        membership = get_membership(self._context)
        return set(names) == set(membership.list_members(membership.nodes))
