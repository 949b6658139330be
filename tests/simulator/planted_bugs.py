"""Bugs that the simulator must find. Each patches the production code for the length of a block."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from types import SimpleNamespace
from typing import Any
from unittest import mock

from msgspec.structs import replace

from forkline.archives.archive_manager import ArchiveManager
from forkline.archives.archive_producer import ArchiveProducer
from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Layout
from forkline.metadata.model import Node, Run
from forkline.metadata.registry import Registry
from forkline.reconciliation.catch_up import CatchUp
from forkline.reconciliation.copy_comparison import CopyComparison
from forkline.reconciliation.deficits import DeficitFinder
from forkline.reconciliation.reconciler import Reconciler
from forkline.reconciliation.redundancy_check import RedundancyCheck
from forkline.reduce.streams.local_storage import LocalStorage
from forkline.replication import checkpoints, quorum_reader
from forkline.replication.disks import disk_history
from forkline.replication.disks.disk_history import Trust
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.quorum import Epochs
from forkline.replication.recovery import repair, startup
from forkline.replication.reducers import Selection
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import ListBatches, Listing, QuorumReply
from forkline.replication.streams import StreamTable
from forkline.replication.witness import metadata_recovery, store_witness
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.handoff import Handoffs
from forkline.replication.witness.homes import HomeGroups
from forkline.replication.witness.run_recall import RunRecall
from forkline.replication.witness.witness_store import ClockReading, WitnessStore
from forkline.replication.witness_service import WitnessService
from forkline.service import lifecycle, run_listing
from forkline.service.background import replica_node
from forkline.service.background.maintenance import Maintenance
from forkline.service.background.node_replacer import NodeReplacer
from forkline.service.background.retention import Retention
from forkline.service.background.run_mover import RunMover
from forkline.service.replacement_plan import ClusterSurvey, ReplacementStep
from forkline.service.request_guard import RunRequestGuard
from forkline.service.run_service import RunService
from forkline.service.submissions import Submissions
from forkline.storage import batch_store, segment
from forkline.storage.batch_sets import unite_batches
from forkline.storage.log import Log
from forkline.storage.positions import CommitMemory
from tests.simulator.disk import SimulatedDisk
from tests.simulator.host import SimulatedHost

Patch = AbstractContextManager[object]

PLANTED_BUGS: dict[str, Callable[[], Patch]] = {}


def register_bug(plant: Callable[[], Patch]) -> Callable[[], Patch]:
    PLANTED_BUGS[plant.__name__] = plant
    return plant


def wrap_method(owner: Any, name: str, wrapper: Callable[..., Any]) -> Patch:
    """Replace a function by `wrapper`, which receives the original as its first argument."""
    original = getattr(owner, name)
    return mock.patch.object(owner, name, lambda *args, **kw: wrapper(original, *args, **kw))


async def do_nothing(*_: object) -> None:
    pass


@register_bug
def acknowledge_before_fsync() -> Patch:
    async def append(original, replica, request):
        coroutine = original(replica, replace(request, is_paced=False))
        with mock.patch.object(Log, "flush", do_nothing):
            return await coroutine  # nothing suspends it

    return wrap_method(Replica, "append", append)


@register_bug
def skip_directory_fsync() -> Patch:
    def create_file(original, log, *arguments):
        with mock.patch.object(SimulatedDisk, "sync"):
            original(log, *arguments)

    return wrap_method(Log, "_create_file", create_file)


@register_bug
def replay_without_checksums() -> Patch:
    def scan_segment(salt, content):
        return [entry for table in segment._find_tables(salt, content) for entry in table], []

    return mock.patch("forkline.storage.log.scan_segment", scan_segment)


@register_bug
def compact_without_copying() -> Patch:
    async def empty_segment(store, emptied_segment):
        for stream_id, stream in list(store.streams.items()):
            if stream.segment_bytes.get(emptied_segment.number):
                store.drop_stream(stream_id)
        await store.log.release_segment(emptied_segment)

    return mock.patch.object(batch_store.BatchStore, "_empty_segment", empty_segment)


def skip_write_back(state: str) -> Patch:
    async def select_by_quorum(original, quorums, run, stream, timeout_seconds):
        if stream.state != state:
            return await original(quorums, run, stream, timeout_seconds)
        listings = await quorums.gather(stream, ListBatches(stream), Listing, timeout_seconds)
        union = unite_batches(quorum_reader._get_batch_sets(stream, listings).values())
        # Reducers pull what they lack. From the largest listing, they write back the least.
        holder = max(listings, key=lambda node: listings[node].batches == union)
        return Selection(run.run_id, run.config, stream, union, (holder,))

    return wrap_method(lifecycle, "select_by_quorum", select_by_quorum)


@register_bug
def read_without_write_back() -> Patch:
    return skip_write_back("open")


@register_bug
def read_through_fence() -> Patch:
    def get_batch_sets(original, stream, listings):
        return original(replace(stream, state="fenced"), listings)

    return wrap_method(quorum_reader, "_get_batch_sets", get_batch_sets)


@register_bug
@contextmanager
def lose_fence_at_restart() -> Iterator[None]:
    def apply_active_streams(original, table, streams, revision):
        original(table, [replace(stream, state="open") for stream in streams], revision)

    def apply_streams(original, poller, run):
        streams = (s if s.state == "archived" else replace(s, state="open") for s in run.streams)
        original(poller, replace(run, streams=tuple(streams)))

    with (
        wrap_method(StreamTable, "apply_active_streams", apply_active_streams),
        wrap_method(MetadataPoller, "_apply_streams", apply_streams),
    ):
        yield


@register_bug
@contextmanager
def list_without_fencing() -> Iterator[None]:
    async def list_batches(original, replica, request):
        return await original(replica, ListBatches(replace(request.stream, state="open")))

    with wrap_method(Replica, "list_batches", list_batches), witness_without_fencing():
        yield


def witness_without_fencing() -> Patch:
    return mock.patch.object(WitnessService, "_apply_fences")


@register_bug
def reopen_retired_stream() -> Patch:
    def get_state(original, table, stream_id, revision):
        return original(table, stream_id, max(revision, table.applied_revision + 1))

    return wrap_method(StreamTable, "get_state", get_state)


@register_bug
def count_superseded_epoch() -> Patch:
    return mock.patch.object(Epochs, "is_current", return_value=True)


@register_bug
def skip_recovery() -> Patch:
    return mock.patch.object(StreamTable, "get_trust", return_value=Trust.INTACT)


@register_bug
def recover_from_one_peer() -> Patch:
    def find_blocker(original, stream, items, *arguments):
        return None if items else original(stream, items, *arguments)

    return wrap_method(repair, "find_blocker", find_blocker)


@register_bug
def admit_lost_home() -> Patch:
    return mock.patch.object(Handoffs, "_require_accepted_loss", do_nothing)


@register_bug
@contextmanager
def recover_from_damaged_majority() -> Iterator[None]:
    def find_blocker(original, stream, items, peers, lost_nodes):
        return None if peers <= items.keys() else original(stream, items, peers, lost_nodes)

    with admit_lost_home(), wrap_method(repair, "find_blocker", find_blocker):
        yield


@register_bug
def ignore_checkpoint_positions() -> Patch:
    return mock.patch.object(startup, "find_lost_entries", return_value=[])


@register_bug
def ignore_lost_batches() -> Patch:
    def find_lost_entries(original, *arguments):
        return None if original(*arguments) is None else []

    return wrap_method(startup, "find_lost_entries", find_lost_entries)


@register_bug
def pass_readiness_without_archives() -> Patch:
    """A probe would find the missing archives by itself, so it is not told of them either."""
    return mock.patch.multiple(CatchUp, is_caught_up=True, list_missing_copies=lambda *_: {})


@register_bug
def ignore_deficits() -> Patch:
    return mock.patch.multiple(
        DeficitFinder, find_deficit=lambda _: None, may_hold_last_copy=lambda _: False
    )


@register_bug
def count_removed_nodes_as_holders() -> Patch:
    def classify_peers(original, check, *arguments):
        peers, names = original(check, *arguments), check._context.directory.list_removed_names()
        return peers._replace(failed=peers.failed.difference(names))

    return wrap_method(RedundancyCheck, "_classify_peers", classify_peers)


@register_bug
def pass_readiness_without_poll() -> Patch:
    return mock.patch.object(
        CopyComparison, "_fetch_recent_streams", mock.AsyncMock(return_value=[])
    )


@register_bug
def ignore_commit_memory() -> Patch:
    return mock.patch.object(CommitMemory, "list_positions", return_value=[])


@register_bug
def skip_checkpoints() -> Patch:
    return mock.patch.object(Log, "_record_position", _record_without_notice)


def _record_without_notice(log, position):
    log.positions[position.number] = position


@register_bug
def recycle_before_checkpoint() -> Patch:
    async def release_segment(original, log, segment):
        await original(log, segment)
        await log.recycle_segments([segment])

    return wrap_method(Log, "release_segment", release_segment)


@register_bug
@contextmanager
def recycle_without_local_checkpoint() -> Iterator[None]:
    with recycle_before_checkpoint(), forget_checkpoint_revision():
        yield


@register_bug
def trust_a_copy() -> Patch:
    def identify_process(original, host):
        return replace(original(host), directory_inode="")

    return wrap_method(SimulatedHost, "identify_process", identify_process)


@register_bug
def forget_absent_disks() -> Patch:
    def limit_spans(spans):
        return [span for span in spans if span.absent_disk is None]

    return mock.patch.object(disk_history, "_limit_spans", limit_spans)


@register_bug
def keep_recoveries_in_memory() -> Patch:
    def encode_writes(original, node_name, checkpoint, history):
        return original(node_name, checkpoint, None)

    return wrap_method(checkpoints, "encode_writes", encode_writes)


@register_bug
def compact_a_damaged_log() -> Patch:
    async def compact(original, store, *, first_number, **options):
        await original(store, **options)

    return wrap_method(batch_store.BatchStore, "compact", compact)


@register_bug
def hide_accepted_loss() -> Patch:
    async def build_listing(original, replica, stream):
        return replace(await original(replica, stream), accepted_losses={})

    return wrap_method(Replica, "_build_listing", build_listing)


@register_bug
@contextmanager
def recover_without_loss_notice() -> Iterator[None]:
    async def list_streams(original, replica, request):
        reply = await original(replica, request)
        items = {
            key: replace(item, accepted_losses={}, has_accepted_damage=False)
            for key, item in reply.items.items()
        }
        return replace(reply, items=items)

    def track_run(original, repairer, run):
        streams = tuple(replace(stream, accepted_losses={}) for stream in run.streams)
        original(repairer, replace(run, streams=streams))

    with (
        wrap_method(Replica, "list_streams", list_streams),
        wrap_method(repair.Repairer, "track_run", track_run),
    ):
        yield


@register_bug
@contextmanager
def place_runs_on_unrecovered_disks() -> Iterator[None]:
    with admit_lost_home(), mock.patch("forkline.service.scaling.placement._require_lasting_disks"):
        yield


@register_bug
def never_rebuild_archives() -> Patch:
    return mock.patch.object(
        ArchiveProducer, "_guess_manifest", side_effect=UnavailableError("planted")
    )


@register_bug
def recover_without_fence() -> Patch:
    async def list_streams(original, replica, request):
        reply = await original(replica, request)
        items = {key: replace(item, is_fenced=False) for key, item in reply.items.items()}
        return replace(reply, items=items)

    return wrap_method(Replica, "list_streams", list_streams)


@register_bug
@contextmanager
def seal_without_reading_epochs() -> Iterator[None]:
    with recover_without_fence(), mock.patch.object(lifecycle.Lifecycle, "read_epochs", do_nothing):
        yield


@register_bug
def count_superseded_peer_listing() -> Patch:
    async def list_peer_streams(original, repairer, streams):
        repairer._replica.epochs.is_current = lambda *_: True
        return await original(repairer, streams)

    return wrap_method(repair.Repairer, "_list_peer_streams", list_peer_streams)


@register_bug
def take_the_name_back() -> Patch:
    return mock.patch.object(startup._Start, "_require_free_name", do_nothing)


@register_bug
def count_refusal_as_confirmation() -> Patch:
    async def append(original, replica, request):
        return replace(await original(replica, request), refusals={})

    return wrap_method(Replica, "append", append)


@register_bug
@contextmanager
def confirm_beside_old_process() -> Iterator[None]:
    with vote_after_reboot(), mock.patch.object(StreamTable, "may_confirm", return_value=True):
        yield


@register_bug
def wait_for_removed_peers() -> Patch:
    def list_peers(repairer, stream):
        return set(stream.replicas) - {repairer._replica.name}

    return mock.patch.object(repair.Repairer, "_list_peers", list_peers)


@register_bug
def commit_without_comparison() -> Patch:
    async def commit_run(original, registry, run, previous, *arguments):
        store = SimpleNamespace(commit=lambda _, writes: registry.store.commit({}, writes))
        return await original(Registry(store) if previous else registry, run, previous, *arguments)

    return wrap_method(Registry, "_commit_run", commit_run)


@register_bug
def report_fenced_as_late() -> Patch:
    async def route_late(original, submissions, run: Run, pending):
        reducers = submissions._lifecycle.reducers

        async def find_missing(_, record_ids):
            return record_ids

        reducers.find_missing = find_missing
        await original(submissions, run, pending)

    return wrap_method(Submissions, "_route_late", route_late)


@register_bug
def trust_batches_after_fence() -> Patch:
    async def list_before_fence(original, replica, request):
        batches = replica.store.list_batches(request.stream.stream_id)
        return replace(await original(replica, request), batches=batches)

    return wrap_method(Replica, "list_before_fence", list_before_fence)


@register_bug
def archive_on_one_replica() -> Patch:
    async def confirm_archived(original, archiver, run, stream):
        await original(archiver, run, replace(stream, replicas=(archiver._replica.name,)))

    return wrap_method(ArchiveManager, "_confirm_archived", confirm_archived)


@register_bug
def ignore_anchor() -> Patch:
    return mock.patch.object(store_witness, "_includes_write", return_value=True)


@register_bug
@contextmanager
def witness_any_value() -> Iterator[None]:
    with ignore_anchor(), mock.patch.object(store_witness, "includes_run", return_value=True):
        yield


@register_bug
def witness_value_of_other_history() -> Patch:
    return mock.patch.object(store_witness, "_require_current_history")


@register_bug
def forget_second_anchor() -> Patch:
    async def write(original, store, header, *arguments, **options):
        await original(store, replace(header, second_anchor=None), *arguments, **options)

    return wrap_method(WitnessStore, "write", write)


@register_bug
def drop_copy_before_archive() -> Patch:
    def needs_copy(witness, run):
        return run.has_replica(witness._name) or witness._is_home(run)

    return mock.patch.object(store_witness.Witness, "needs_copy", needs_copy)


@register_bug
def reply_before_confirmation() -> Patch:
    return mock.patch.object(ConfirmedRuns, "_confirm_value", return_value=True)


@register_bug
def forget_checkpoint_revision() -> Patch:
    return mock.patch.object(LocalCheckpoint, "write", do_nothing)


@register_bug
def confirm_without_home() -> Patch:
    async def gather(*_: object) -> list[object]:
        return []

    return mock.patch.object(HomeGroups, "gather", gather)


@register_bug
def finish_handoff_without_copy() -> Patch:
    return mock.patch.object(Handoffs, "_transfer_slots", do_nothing)


@register_bug
def accept_older_layout() -> Patch:
    return mock.patch.object(Layout, "includes", return_value=True)


@register_bug
def vote_with_new_disk() -> Patch:
    return mock.patch.object(Handoffs, "_require_peer_checks", do_nothing)


@register_bug
def vote_after_reboot() -> Patch:
    async def load(original, local_checkpoint, host):
        await original(local_checkpoint, host)
        local_checkpoint.is_continuous = True

    return wrap_method(LocalCheckpoint, "load", load)


@register_bug
@contextmanager
def vote_with_old_disk() -> Iterator[None]:
    async def mark_incomplete(owner):
        owner.copies.header = replace(owner.copies.header, completeness="complete")

    with (
        vote_after_reboot(),
        mock.patch.object(store_witness.Witness, "mark_incomplete", mark_incomplete),
    ):
        yield


@register_bug
@contextmanager
def trust_old_disk() -> Iterator[None]:
    async def load(original, local_checkpoint, host):
        await original(local_checkpoint, host)
        local_checkpoint.original = None

    with (
        wrap_method(LocalCheckpoint, "load", load),
        mock.patch.object(LocalCheckpoint, "has_missed_epoch", return_value=False),
        mock.patch.object(metadata_recovery, "is_copied_directory", return_value=False),
    ):
        yield


@register_bug
def mark_only_missing_majority() -> Patch:
    def mark_missing_disks(original, run, missing, *arguments):
        stream = run.primary_stream
        is_majority = len(missing.epochs.keys() & stream.replicas) >= stream.majority
        return original(run, missing, *arguments) if is_majority else run

    return wrap_method(metadata_recovery, "mark_missing_disks", mark_missing_disks)


@register_bug
def skip_late_stream_after_forced_recovery() -> Patch:
    async def select_export(original, service, run_id, late):
        selections = await original(service, run_id, late)
        is_forced = service._lifecycle.context.registry.generation.last_forced_number
        return selections[1:] if late and is_forced else selections

    return wrap_method(RunService, "select_export", select_export)


@register_bug
def ignore_accepted_loss() -> Patch:
    return mock.patch.object(StreamTable, "_is_loss_accepted", return_value=False)


@register_bug
def recover_from_minority() -> Patch:
    return mock.patch.object(metadata_recovery._Recovery, "_require_permission")


@register_bug
def recover_oldest_copy() -> Patch:
    def choose_run(stored, copies, missing_names, layouts):
        return min(copies.values(), key=lambda run: run.version)

    return mock.patch.object(metadata_recovery, "choose_run", choose_run)


@register_bug
def recall_from_own_disk() -> Patch:
    async def recall_run(original, service, run_id):
        copy = await service._witness.read_copy(run_id)
        return copy.run if copy and copy.run.result else await original(service, run_id)

    return wrap_method(RunRecall, "_recall_run", recall_run)


@register_bug
def serve_archive_without_digest() -> Patch:
    return mock.patch.object(LocalStorage, "_require_digest", do_nothing)


@register_bug
def expire_by_wall_clock() -> Patch:
    def read_clocks(original, replica_witness):
        unix_time = original(replica_witness).unix_time
        return ClockReading(unix_time, unix_time)

    return wrap_method(store_witness.Witness, "read_clocks", read_clocks)


@register_bug
def expire_without_majority() -> Patch:
    async def check_expiry(retention, request):
        return QuorumReply(retention._replica.get_epochs(request.replicas))

    return mock.patch.object(Retention, "check_expiry", check_expiry)


@register_bug
def repeat_changes() -> Patch:
    return mock.patch.object(RunRequestGuard, "wrap_change", lambda guard, change: change)


@register_bug
def expire_pinned_run() -> Patch:
    async def set_pinned(original, run_lifecycle, run_id, is_pinned, guard):
        await original(run_lifecycle, run_id, False, guard)

    return wrap_method(lifecycle.Lifecycle, "set_pinned", set_pinned)


@register_bug
def list_without_audit() -> Patch:
    async def find_runs(confirmed_runs, registry, run_filter, limit, cursor):
        runs = [run async for run in registry.iterate_runs()]
        return [run for run in runs if run_listing._is_match(run, run_filter)], None

    return mock.patch("forkline.service.run_service.find_runs", find_runs)


@register_bug
def confirm_on_replicas_only() -> Patch:
    """The run's replicas witness its changes, and nobody witnesses that its ID is unused."""

    async def send_to_homes(runs, run, timeout_seconds, is_read):
        return await runs._send_to_replicas(run.streams[0], run, timeout_seconds)

    is_absent = mock.AsyncMock(return_value=True)
    return mock.patch.multiple(ConfirmedRuns, _send_to_homes=send_to_homes, is_absent=is_absent)


@register_bug
def discard_returning_seal() -> Patch:
    async def reconcile_copy(original, recovery, own, stored, disk, *, was_omitted):
        return await original(
            recovery, replace(own, is_unconfirmed=True), stored, disk, was_omitted=False
        )

    return wrap_method(metadata_recovery._Recovery, "_reconcile_copy", reconcile_copy)


@register_bug
@contextmanager
def hide_given_up_disks() -> Iterator[None]:
    with (
        discard_returning_seal(),
        mock.patch.object(metadata_recovery, "mark_missing_disks", lambda run, *_: run),
    ):
        yield


@register_bug
@contextmanager
def ignore_restored_checkpoints() -> Iterator[None]:
    async def load_history(original, start, previous, stored):
        generation_id = start._context.registry.generation.generation_id
        if stored and stored.generation_id == generation_id:
            return await original(start, previous, stored)
        *_, revision = await original(start, previous, stored)
        return *disk_history.derive_history(previous), revision

    with (
        wrap_method(startup._Start, "_load_history", load_history),
        mock.patch.object(LocalCheckpoint, "has_missed_epoch", return_value=False),
        mock.patch.object(metadata_recovery, "is_copied_directory", return_value=False),
    ):
        yield


@register_bug
def start_in_old_generation() -> Patch:
    return mock.patch.object(startup._Start, "_require_same_generation", do_nothing)


@register_bug
def start_on_stale_store() -> Patch:
    return mock.patch.object(replica_node, "_load_first_metadata", Reconciler.load_metadata)


@register_bug
def hide_removed_nodes() -> Patch:
    return mock.patch("forkline.reconciliation.run_reconciler.find_removed_quorum", return_value={})


@register_bug
@contextmanager
def remove_any_node() -> Iterator[None]:
    with (
        hide_removed_nodes(),
        mock.patch("forkline.service.cluster_service._require_remaining_majorities"),
    ):
        yield


@register_bug
def reuse_given_up_epochs() -> Patch:
    return mock.patch.object(startup, "EPOCHS_PER_FORCED_RECOVERY", 0)


@register_bug
def ignore_placement_version() -> Patch:
    def get_batch_sets(original, stream, listings):
        return original(replace(stream, placement_version=2**62), listings)

    return wrap_method(quorum_reader, "_get_batch_sets", get_batch_sets)


@register_bug
def route_without_announcement() -> Patch:
    return mock.patch.object(RunMover, "_announce_streams", do_nothing)


@register_bug
def seal_primary_stream_only() -> Patch:
    """The other streams are closed as if they were empty."""

    async def select_by_quorum(original, owner, run, stream):
        if stream.state == "fenced" and stream.kind == "records" and stream != run.primary_stream:
            return Selection(run.run_id, run.config, stream, {}, ())
        return await original(owner, run, stream)

    return wrap_method(lifecycle.Lifecycle, "_select_by_quorum", select_by_quorum)


@register_bug
def look_up_primary_stream_only() -> Patch:
    return wrap_method(lifecycle, "select_sealed", lambda select, run: select(run).parts[0])


@register_bug
def auto_seal_by_one_stream() -> Patch:
    async def may_be_complete(maintenance, run):
        counts = (maintenance._replica.store.get_record_count(s.stream_id) for s in run.streams)
        return max(counts) >= run.config.expected_workers

    return mock.patch.object(Maintenance, "_may_be_complete", may_be_complete)


@register_bug
def report_primary_losses_only() -> Patch:
    lost_disks = property(lambda selection: sorted(selection.stream.losses))
    return mock.patch.object(Selection, "lost_disks", lost_disks)


@register_bug
def commit_independent_batches() -> Patch:
    def build_origin(writer_origin: bytes, batch_count: int) -> bytes:
        return bytes([batch_count]) + writer_origin[:-1]

    return mock.patch("forkline.replication.appender.build_transaction_origin", build_origin)


@register_bug
def select_staged_batches() -> Patch:
    return mock.patch.object(quorum_reader, "omit_unfinished_transactions", lambda batches: batches)


@register_bug
@contextmanager
def remove_silent_node_without_drain() -> Iterator[None]:
    plan_drain = ClusterSurvey._plan_drain

    def plan_removal(survey: ClusterSurvey, node: Node) -> ReplacementStep:
        step = plan_drain(survey, node)
        return step._replace(membership=step.membership and "removed")

    with (
        mock.patch.object(ClusterSurvey, "_plan_drain", plan_removal),
        mock.patch.object(NodeReplacer, "_require_no_active_run", do_nothing),
    ):
        yield
