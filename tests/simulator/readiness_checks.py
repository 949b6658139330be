"""What a passing readiness probe promises, compared with the simulated disks and the store.

A probe takes time, and a fault can strike between its last check and its reply. So a violation is
a state that holds both before and after a probe that passes.
"""

import asyncio
import inspect
from collections.abc import Iterator
from pathlib import PurePosixPath
from typing import NamedTuple, NoReturn

from forkline.errors import CorruptDataError, ForklineError
from forkline.metadata.group_layout import Layout
from forkline.metadata.model import Node, Run, Stream, decode_value
from forkline.metadata.registry import LAYOUT_KEY, NODES_PREFIX, RUNS_PREFIX
from forkline.replication.replica_messages import CheckRedundancy
from forkline.storage.batch_sets import STAGING_PREFIX
from forkline.storage.segment import scan_segment
from tests.simulator.checker import require
from tests.simulator.client import start_request
from tests.simulator.cluster import Cluster, Ingress, Machine


class SingleCopy(NamedTuple):
    run_id: str
    record: bytes
    holder: Machine
    replica_names: frozenset[str]  # of all streams that the record can be in
    other_stream_ids: frozenset[str]  # for a late record: the streams from before the seal


class ClusterImage:
    """The disks, the store and the acknowledged records at one instant."""

    def __init__(self, cluster: Cluster, *, needs_voters: bool = False) -> None:
        self._cluster = cluster
        self._entries = dict(cluster.metadata.entries)
        self._views = {run_id: checker.known for run_id, checker in cluster.checker.runs.items()}
        # A replaced machine that still runs is a holder for its peers, but is no node to wipe.
        self._node_machines = list(cluster.nodes.values())
        machines = [m for m in cluster.machines if m.replica_loop or m in self._node_machines]
        self._contents = {
            machine: [
                file.cached
                for path, file in machine.file_system.files.items()
                if path.endswith((".segment", ".archive"))
            ]
            for machine in machines
        }
        self.listening_loops = {m: m.replica_loop for m in machines if m.is_listening()}
        self._voting_names = {
            machine.node_name
            for machine in machines
            if needs_voters
            and (status := machine.get_status())
            and status.has_metadata_copy
            and not status.recovering_run_count
        }

    def list_nodes(self) -> list[Node]:
        return self._decode_values(NODES_PREFIX, Node)

    def find_single_copies(self) -> set[SingleCopy]:
        """Return the acknowledged records that exactly one disk has.

        A node cannot know of a flipped bit or a damaged object before it reads them. A replaced
        store may not show which streams are uploaded.
        """
        cluster = self._cluster
        may_hide_uploads = cluster.has_object_store() and cluster.metadata.was_replaced
        if may_hide_uploads or any(machine.may_be_corrupt for machine in cluster.machines):
            return set()
        contents = {machine: b"".join(files) for machine, files in self._contents.items()}
        copies = set()
        for run in self._list_live_runs():
            view, checker = self._views[run.run_id], self._cluster.checker.runs[run.run_id]
            # A disk can still have a part of the transaction of a record whose loss was accepted.
            for records, streams in (
                (view.records - (checker.forfeited - checker.sealed_records), run.record_streams),
                (view.late_records - checker.forfeited_late, run.late_streams),
            ):
                if not streams or any(stream.stored_object for stream in streams):
                    continue
                names = frozenset(streams[0].replicas).intersection(*(s.replicas for s in streams))
                other_ids = frozenset(s.stream_id for s in run.record_streams if s not in streams)
                for record in records:
                    holders = [machine for machine in contents if record in contents[machine]]
                    if len(holders) == 1 and holders[0] in self._node_machines:
                        copies.add(SingleCopy(run.run_id, record, holders[0], names, other_ids))
        return copies

    def find_groups_without_spare(self, has_two_members: bool = False) -> set[str]:
        """Describe the streams and home groups that have no quorum without some voting node.

        Two members have no spare, so it then describes the groups that lack one of them.
        """
        removed_names = {node.name for node in self.list_nodes() if node.membership == "removed"}
        groups = [(s.stream_id, s.replicas, s.majority) for s in self._iterate_logged_streams()]
        for layout in self._decode_values(LAYOUT_KEY, Layout):
            groups += [("a home group", g.names, g.quorum_size) for g in layout.list_groups()]
        return {
            f"{subject} on {names} has only the voters {voters}"
            for subject, names, quorum_size in groups
            if len(voters := sorted(self._voting_names.intersection(names) - removed_names))
            <= (1 if has_two_members else quorum_size)
            and not removed_names.issuperset(names)  # no wipe can harm it further
        }

    def _iterate_logged_streams(self) -> Iterator[Stream]:
        return (s for run in self._list_live_runs() for s in run.streams if s.state != "archived")

    def _list_live_runs(self) -> list[Run]:
        runs = self._decode_values(RUNS_PREFIX, Run)
        return [run for run in runs if not run.is_deleted and run.run_id in self._views]

    def _decode_values(self, prefix: str, value_type: type) -> list:
        try:
            entries = (entry for key, entry in self._entries.items() if key.startswith(prefix))
            return [decode_value(entry.value, value_type) for entry in entries]
        except CorruptDataError:  # a script has damaged the store
            return []


async def is_node_ready(cluster: Cluster, machine: Machine) -> bool:
    """Probe the node. If it passes, wiping any one other node must lose none of its records."""
    return await _probe_node(cluster, machine, ClusterImage(cluster))


async def are_members_ready(cluster: Cluster) -> bool:
    """Probe all nodes at once. If all members pass, wiping one must lose and block nothing.

    A node that the cluster has drained for its silence counts as a member.
    """
    before, machines = ClusterImage(cluster, needs_voters=True), dict(cluster.nodes)
    outcomes = await asyncio.gather(*(_probe_node(cluster, m, before) for m in machines.values()))
    ready_names = {name for name, is_ready in zip(machines, outcomes, strict=True) if is_ready}
    after = ClusterImage(cluster, needs_voters=True)
    member_names = {
        node.name
        for node in (*before.list_nodes(), *after.list_nodes())
        if node.membership == "member" or (node.membership == "draining" and node.is_replaced)
    }
    if not (member_names and member_names <= ready_names):
        return False
    if before.listening_loops == after.listening_loops:
        cluster.event_counts["all_members_ready"] += 1
        replication_factor = min(machines[n].settings.replication_factor for n in member_names)
        is_growing = len(member_names) == 2 < replication_factor
        replication_factor = min(replication_factor, len(member_names))
        if replication_factor >= 2:
            for copy in _find_lasting_single_copies(before, after):
                require(_is_only_staged(copy), f"all members are ready, and {_describe_copy(copy)}")
        if is_growing or replication_factor >= 3:
            groups = after.find_groups_without_spare(is_growing)
            groups &= before.find_groups_without_spare(is_growing)
            require(not groups, f"all members are ready, and {min(groups, default='')}")
    return True


async def monitor_readiness(cluster: Cluster, max_interval_seconds: float) -> NoReturn:
    """Probe all nodes until this task is cancelled. A slow probe does not delay the next ones."""
    while True:
        cluster.start_task(are_members_ready(cluster))
        await asyncio.sleep(max_interval_seconds * cluster.rng.random())


async def _probe_node(cluster: Cluster, machine: Machine, before: ClusterImage) -> bool:
    async def check_ready(ingress: Ingress) -> str:
        try:
            await ingress.cluster.check_ready()
        except ForklineError as error:
            return error.code
        return "ok"

    unanswered_names = _list_unanswered_peers(cluster, machine)
    if await start_request(cluster, machine, check_ready, "check_ready") != "ok":
        return False
    after = ClusterImage(cluster)
    if machine in after.listening_loops:
        unanswered_names |= _list_unanswered_peers(cluster, machine)
        for copy in _find_lasting_single_copies(before, after):
            require(
                copy.holder is machine
                or machine.node_name not in copy.replica_names
                or not unanswered_names.isdisjoint(copy.replica_names)  # a cold start
                or _is_only_staged(copy),
                f"{machine.host} is ready, and {_describe_copy(copy)}",
            )
    return True


def _find_lasting_single_copies(before: ClusterImage, after: ClusterImage) -> list[SingleCopy]:
    copies = after.find_single_copies()
    return sorted(copies and copies & before.find_single_copies(), key=lambda copy: copy.record)


def _is_only_staged(copy: SingleCopy) -> bool:
    """Whether the holder has the record only in a staged part, which no reader can select.

    Nor does a reader find a late record in a batch that missed the seal.

    The record is then lost already, as after a rollback of the disk to before its commit.
    """
    staged_count = total_count = 0
    for path, file in copy.holder.file_system.files.items():
        if path.endswith((".segment", ".archive")):
            total_count += file.cached.count(copy.record)
        if path.endswith(".segment"):
            salt = bytes.fromhex(PurePosixPath(path).stem.partition("-")[2])
            staged_count += sum(
                file.cached.count(copy.record, entry.offset, entry.offset + entry.size)
                for entry in scan_segment(salt, bytes(file.cached))[0]
                if entry.origin.startswith(STAGING_PREFIX)
                or entry.stream_id in copy.other_stream_ids
            )
    return staged_count == total_count


def _list_unanswered_peers(cluster: Cluster, machine: Machine) -> set[str]:
    """Return the peers that are not removed, and have never answered the machine's process."""
    server = cluster.network.servers.get(machine.replica_name)
    if not (machine.is_listening() and CheckRedundancy in server.handlers):  # it is starting
        return set()
    check = inspect.unwrap(server.handlers[CheckRedundancy]).__self__
    names = check._catch_up.list_peers({other.node_name for other in cluster.machines})
    return {name for name in names if not check._has_answered(name)}


def _describe_copy(copy: SingleCopy) -> str:
    return f"only {copy.holder.host} has record {copy.record[:4].hex()} of {copy.run_id}"
