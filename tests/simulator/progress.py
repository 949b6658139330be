"""What must happen once the faults have stopped."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import AbstractContextManager
from unittest import mock

from msgspec.structs import replace

from forkline.archives.tier import archive_cache
from forkline.archives.tier.object_ownership import FOREIGN_OWNER_MESSAGE
from forkline.errors import CorruptDataError, ForklineError
from forkline.metadata.group_layout import Layout
from forkline.metadata.history import includes_run
from forkline.metadata.model import Node, Run, Stream, decode_value
from forkline.metadata.registry import ACTIVE_PREFIX, LAYOUT_KEY, NODES_PREFIX, NOTIFICATIONS_PREFIX
from forkline.replication.witness.lost_homes import find_lost_homes, list_unaccepted_names
from forkline.service import losses
from forkline.service.cluster_service import ClusterService
from forkline.service.request_guard import REQUEST_WITHOUT_ID, ClusterRequestGuard
from forkline.storage.archive_store import ARCHIVE_DIRECTORY, ArchiveStore
from tests.simulator.checker import require
from tests.simulator.client import RunClient, start_request
from tests.simulator.cluster import MAX_NODE_COUNT, Cluster, Ingress, Machine
from tests.simulator.cluster_client import ClusterClient
from tests.simulator.damage import has_lost_majority, is_destroyed
from tests.simulator.disk import get_directory
from tests.simulator.reducers import count_records, create_record, decode_archive

PROGRESS_TIMEOUT_SECONDS = 30.0
MAX_ATTEMPT_COUNT = 10
PRODUCTION_RESIDENCE_SECONDS = archive_cache.MIN_RESIDENCE_SECONDS
RETRYABLE_OUTCOMES = ("unavailable", "no_reply")


async def wait_until_resolved(find_problem: Callable[[], str | None]) -> None:
    loop = asyncio.get_running_loop()
    deadline = loop.time() + PROGRESS_TIMEOUT_SECONDS
    while problem := find_problem():
        require(loop.time() < deadline, f"no progress: {problem}")
        await asyncio.sleep(0.1)


async def wait_for_starts(cluster: Cluster) -> None:
    """Every replica that is starting must exit or answer its peers, whatever the store holds."""
    loops = {machine: machine.replica_loop for machine in cluster.nodes.values()}

    def find_unfinished_start() -> str | None:
        for machine, loop in loops.items():
            if loop and loop.is_alive and not machine.is_listening():
                return f"the start of {machine.host} does not end"
        return None

    await wait_until_resolved(find_unfinished_start)


async def stop_machines(machines: list[Machine], *, is_reboot: bool = True) -> None:
    """Stop the machines cleanly, and keep them offline."""
    for machine in machines:
        machine.is_offline = True
        machine.stop_replica()
    await wait_until_resolved(
        lambda: next((f"{m.host} does not stop" for m in machines if m.replica_loop), None)
    )
    for machine in machines:
        machine.kill_node()
        if is_reboot:
            machine.kernel.reboot()
        machine.file_system.lose_power()  # a clean stop relies on no unsynced write


async def retire_node(cluster: Cluster, machine: Machine) -> None:
    """Replace a running node by a new one, as docs/nodes.md says."""
    name = machine.node_name
    if len(cluster.nodes) < MAX_NODE_COUNT:
        successor = cluster.add_node()
        await wait_until_resolved(lambda: None if successor.has_recovered() else "a new node")
    await wait_for_status(cluster)
    await run_operation(cluster, ClusterService.set_draining, name, True)
    await wait_until_resolved(
        lambda: f"{name} keeps its archives" if machine.get_status().archive_count else None
    )
    await wait_for_status(cluster)
    await stop_machines([machine], is_reboot=cluster.rng.random() < 0.5)
    machine.is_offline = False
    del cluster.nodes[name]
    cluster.record_event("retired", machine.host)
    await complete_membership_changes(cluster, [name])


async def complete_membership_changes(cluster: Cluster, removed_names: list[str]) -> None:
    """Remove the destroyed nodes that no run needs, and end drains if too few would be left."""
    replication_factor = cluster.options.replication_factor
    unknown_names = set()  # a removal has got 404
    for _ in range(MAX_ATTEMPT_COUNT + len(removed_names)):
        members = [name for name in list_nodes(cluster, "member") if name in cluster.nodes]
        draining = [name for name in list_nodes(cluster, "draining") if name in cluster.nodes]
        settled = {*cluster.nodes, *list_nodes(cluster, "removed"), *unknown_names}
        unremoved = [name for name in removed_names if name not in settled]
        if len(members) < replication_factor and not draining:  # a new node is still starting
            await asyncio.sleep(0.5)
        elif len(members) < replication_factor:
            await run_operation(cluster, ClusterService.set_draining, draining[0], False)
        elif unremoved:
            outcome = await run_operation(cluster, ClusterService.remove_node, unremoved[0])
            if outcome == "not_found":
                unknown_names.add(unremoved[0])
            elif outcome == "conflict" and unremoved[0] in list_needed_nodes(cluster):
                revive_node(cluster, unremoved[0])
        else:
            return
    require(False, f"no progress: cannot remove {unremoved}")


def list_needed_nodes(cluster: Cluster) -> list[str]:
    """Return the destroyed nodes that leave no majority of a stream that has yet to be archived.

    `accept-loss` suffices for an unfinished stream whose destroyed nodes are all removed.
    """
    needed_names, removed_names = [], set(list_nodes(cluster, "removed"))
    for stream in (stream for stream in list_streams(cluster) if stream.state != "archived"):
        names = [name for name in stream.replicas if name not in cluster.nodes]
        is_acceptable = not stream.is_final and removed_names.issuperset(names)
        if not is_acceptable and len(stream.replicas) - len(names) < stream.majority:
            needed_names += names
    return needed_names


def revive_node(cluster: Cluster, node_name: str) -> None:
    """Start a destroyed node on an empty disk."""
    cluster.record_event("revived", node_name)
    cluster.add_machine(node_name).start()


def list_streams(cluster: Cluster) -> list[Stream]:
    """Return the live streams, each with the nodes that should serve it."""
    runs = [checker.stored for checker in cluster.checker.runs.values()]
    streams, members = [], set(list_nodes(cluster, "member"))
    for run in (run for run in runs if run and not run.is_deleted):
        for stream in (stream for stream in run.streams if not stream.is_abandoned):
            names = cluster.list_homes(run.run_id)[-1].names if stream.stored_object else ()
            is_whole = members >= {*stream.replicas} and len(stream.replicas) >= len(names)
            is_reassigned = run.result and names and not is_whole
            streams.append(replace(stream, replicas=names) if is_reassigned else stream)
    return streams


def _has_other_result(cluster: Cluster, run: Run) -> bool:
    """Whether an archive can be from a seal that a replaced store has lost."""
    return len(cluster.checker.runs[run.run_id].whole_results) > 1


async def check_status(cluster: Cluster, client: RunClient) -> None:
    """`forkline cluster status` must not pass both before and after a run is unavailable."""
    machine = choose_machine(cluster)
    for _ in range(2):
        if await ClusterClient(cluster).get_status(machine) != "ok":
            return
        if await client.export_records(machine) != "unavailable":
            return
    outcome = await ClusterClient(cluster).get_status(machine)
    require(outcome != "ok", f"the status passes while {client.run_id} is unavailable")


async def wait_for_status(cluster: Cluster) -> None:
    deadline = cluster.scheduler.now + PROGRESS_TIMEOUT_SECONDS
    while await ClusterClient(cluster).get_status(choose_machine(cluster)) != "ok":
        require(cluster.scheduler.now < deadline, "no progress: the status does not pass")
        await asyncio.sleep(0.3)


def choose_machine(cluster: Cluster) -> Machine:
    return cluster.rng.choice(list(cluster.nodes.values()))


async def give_up_lost_homes(cluster: Cluster) -> None:
    """Until cancelled, accept the loss of each home group's quorum of disks that were damaged.

    It gives up no record, so a stream's refusal must still be justified by `give_up_lost_data`.
    """

    async def accept_losses(service: ClusterService, names: Collection[str]) -> None:
        context = service._context
        guard = ClusterRequestGuard(context, "loss", REQUEST_WITHOUT_ID)
        await losses._accept_node_losses(
            context, {*names}, await context.directory.refresh(), guard
        )

    while True:
        await asyncio.sleep(0.3)
        entry, nodes = cluster.metadata.entries.get(LAYOUT_KEY), _read_nodes(cluster)
        for names in (
            find_lost_homes(decode_value(entry.value, Layout), nodes).values() if entry else ()
        ):
            if list_unaccepted_names(names, nodes):
                members = {name for name in names if nodes[name].membership != "removed"}
                require(
                    members <= cluster.damaged_names, f"an intact disk of {names} counts as lost"
                )
                stop_replaced_machines(cluster)
                cluster.record_event("accepted_home_loss")
                await run_operation(cluster, accept_losses, names)


def stop_replaced_machines(cluster: Cluster) -> None:
    """docs/recovery.md requires this before a loss is accepted."""
    for machine in cluster.machines:
        if cluster.nodes.get(machine.node_name) is not machine:
            machine.lose_power()


async def give_up_lost_data(
    cluster: Cluster, clients: list[RunClient], lost_names: Collection[str] = ()
) -> None:
    """Act as the operator until cancelled, but only where damage to a majority is still there."""
    # Without one of these, no refusal is excused.
    events = ("damaged_majority", "replaced_missing_disk", "damaged_object")
    while not any(map(cluster.event_counts.get, events)):
        await asyncio.sleep(0.3)
    stop_replaced_machines(cluster)

    async def repair_runs() -> None:
        for client in clients:
            run, machine = client.checker.stored, choose_machine(cluster)
            streams = run.streams if run and (run.is_unconfirmed or not run.is_deleted) else ()
            if any(not run.is_deleted and is_destroyed(cluster, stream) for stream in streams):
                await check_status(cluster, client)
                cluster.record_event("destroyed_run", client.run_id)
                await client.delete_run(machine)
            elif any(not s.is_final and has_lost_majority(cluster, s, lost_names) for s in streams):
                await check_status(cluster, client)
                await client.accept_loss(machine)
        if cluster.options.has_unchecked_removals and (names := list_needed_nodes(cluster)):
            await asyncio.gather(*(check_status(cluster, client) for client in clients))
            revive_node(cluster, names[0])

    while True:
        await asyncio.sleep(0.3)
        cluster.operator_step = cluster.start_task(repair_runs())
        await cluster.operator_step


async def promote_if_asked(cluster: Cluster) -> None:
    """Until cancelled, promote a cluster whose faults have made it look like a copy."""
    while True:
        await asyncio.sleep(3)
        statuses = [machine.get_status() for machine in cluster.nodes.values()]
        if all(s and s.object_store.error == FOREIGN_OWNER_MESSAGE for s in statuses):
            cluster.record_event("promoted")
            await run_operation(cluster, ClusterService.promote)


async def scrub_flipped_disks(cluster: Cluster) -> None:
    """Only a scrub finds damage in an archive that no client reads."""
    machines = cluster.nodes.values()
    if (
        any(machine.may_be_corrupt for machine in machines)
        or cluster.event_counts["damaged_object"]
    ):
        await wait_until_resolved(lambda: find_unfinished_work(cluster, allow_damage=True))
        await run_operation(cluster, ClusterService.start_scrub)


async def finish_run(cluster: Cluster, client: RunClient) -> None:
    """Create and seal the run if the workload did not."""
    checker = client.checker
    await _repeat_request(cluster, client.run_id, client.create_run)
    if client.config.auto_seal:
        await wait_until_resolved(lambda: "auto_seal" if checker.is_due_for_seal() else None)
    record = create_record(client.run_id, 2**32)
    await _repeat_request(cluster, client.run_id, lambda machine: client.submit(machine, [record]))
    await _repeat_request(cluster, client.run_id, lambda machine: client.seal(machine, True))


async def read_run(cluster: Cluster, client: RunClient) -> None:
    """Read everything back. By now only archives hold it."""
    for request in (
        client.get_run,
        lambda machine: client.get_result(machine, include_record_ids=True),
        lambda machine: client.export_records(machine, late=True),
        lambda machine: client.submit(
            machine, sorted(client.checker.known.records - client.checker.forfeited)
        ),
    ):
        was_deleted = client.checker.stored.is_deleted
        outcome = await _repeat_request(cluster, client.run_id, request)
        # A delete may overlap the request. The checker refuses a 410 for a run that is not deleted.
        expected_outcomes = ("run_deleted",) if was_deleted else ("ok", "run_deleted")
        require(outcome in expected_outcomes, f"final outcome {outcome}")


def use_production_residence() -> AbstractContextManager[object]:
    """Keep fetched archives in the cache for as long as production does.

    The simulator's shorter value evicts archives during reads. A request that needs several
    archives can then lose the first before it has the last, in every attempt.
    """
    return mock.patch.object(archive_cache, "MIN_RESIDENCE_SECONDS", PRODUCTION_RESIDENCE_SECONDS)


async def read_cluster(cluster: Cluster, clients: list[RunClient]) -> None:
    """Once all work is done, every run is readable, the status passes and a backup succeeds."""
    await wait_until_resolved(lambda: find_unfinished_work(cluster))
    with use_production_residence():
        await asyncio.gather(*(read_run(cluster, client) for client in clients))
    await wait_for_status(cluster)
    await _repeat_request(cluster, "a backup", ClusterClient(cluster).write_backup)


def find_unfinished_work(cluster: Cluster, *, allow_damage: bool = False) -> str | None:
    for prefix in (ACTIVE_PREFIX, NOTIFICATIONS_PREFIX):
        if entries := cluster.metadata.list_prefix(prefix).entries:
            return f"the metadata store holds {entries[0].key}"
    for node in _read_nodes(cluster).values():
        if node.is_replaced and node.name in cluster.nodes:
            return f"{node.name} was replaced and has not rejoined"
    streams = list_streams(cluster)
    members = list_nodes(cluster, "member")
    for run in (checker.stored for checker in cluster.checker.runs.values()):
        if (
            run
            and run.result
            and not (run.result_digest or allow_damage or _has_other_result(cluster, run))
        ):
            return f"the metadata store holds the whole result of {run.run_id}"
    replica_count = min(cluster.options.replication_factor, len(members))
    for stream in streams:
        if len(stream.replicas) < replica_count or not set(stream.replicas) <= set(members):
            return f"{stream.stream_id} is on {stream.replicas}, and the members are {members}"
    if cluster.has_object_store() and (problem := _find_object_problem(cluster, allow_damage)):
        return problem
    problems = (_find_disk_problem(m, streams, allow_damage) for m in cluster.nodes.values())
    return next(filter(None, problems), None)


def list_nodes(cluster: Cluster, membership: str) -> list[str]:
    return [name for name, node in _read_nodes(cluster).items() if node.membership == membership]


def _read_nodes(cluster: Cluster) -> dict[str, Node]:
    entries = cluster.metadata.list_prefix(NODES_PREFIX).entries
    return {node.name: node for node in (decode_value(entry.value, Node) for entry in entries)}


def _find_object_problem(cluster: Cluster, allow_damage: bool) -> str | None:
    for stream in list_streams(cluster):
        stored, keys = stream.stored_object, cluster.bucket.find_intact_keys(stream)
        if not (stored and (allow_damage or stored.key in keys)):
            return f"{stream.stream_id} has {stored}, and its intact objects are {keys}"
    for run in (checker.stored for checker in cluster.checker.runs.values()):
        if run and run.is_deleted and any(stream.stored_object for stream in run.streams):
            return f"the objects of {run.run_id} are not deleted"
    saved_runs = cluster.bucket.read_backup()
    for run in (checker.stored for checker in cluster.checker.runs.values()):
        if run and not (
            includes_run(saved := saved_runs.get(run.run_id), run) and saved.version == run.version
        ):
            return f"the bucket has {saved}, expected {run}"
    for machine in cluster.nodes.values():
        status = machine.get_status()
        if status and status.archive_bytes > machine.settings.archive_cache_bytes:
            return f"{machine.host} has {status.archive_bytes} bytes of archives"
        if status and (status.object_store.pending_run_count or status.object_store.error):
            return f"{machine.host} reports {status.object_store}"
    return None


def _find_disk_problem(machine: Machine, streams: list[Stream], allow_damage: bool) -> str | None:
    if not machine.has_recovered():
        return f"{machine.host} reports {machine.get_status()}"
    files = machine.file_system.files
    if segment_paths := [path for path in files if path.endswith(".segment")]:
        return f"{machine.host} still has {segment_paths}"
    get_path = ArchiveStore(None).get_path
    expected_digests = {
        get_path(stream.stream_id): stream.record_set_digest
        for stream in streams
        if machine.node_name in stream.replicas
        and (not stream.stored_object or get_path(stream.stream_id) in files)
    }
    digests = {
        path: _read_digest(file.durable)
        for path, file in files.items()
        if get_directory(path) == ARCHIVE_DIRECTORY
    }
    if digests.keys() != expected_digests.keys() or not (
        allow_damage or digests == expected_digests
    ):
        return f"{machine.host} has the archives {digests}, expected {expected_digests}"
    return None


def _read_digest(archive: bytes) -> str:
    try:
        return count_records(decode_archive(archive)).record_set_digest
    except CorruptDataError:
        return "damaged"


async def _repeat_request(
    cluster: Cluster, subject: str, request: Callable[[Machine], asyncio.Future[str]]
) -> str:
    for _ in range(MAX_ATTEMPT_COUNT):
        outcome = await request(choose_machine(cluster))
        if outcome not in RETRYABLE_OUTCOMES:
            break
        await asyncio.sleep(0.2)
        if step := cluster.operator_step:  # a run is refused until its loss has been accepted
            await asyncio.wait([step], timeout=PROGRESS_TIMEOUT_SECONDS)
            require(step.done(), "no progress: a request of the operator does not end")
    is_expected = outcome in ("ok", "run_sealed", "run_deleted")
    require(is_expected, f"no progress: a request for {subject} ends with {outcome}")
    return outcome


async def run_operation(
    cluster: Cluster, operation: Callable[..., Awaitable[None]], *arguments: object
) -> str:
    """Run a method of `ClusterService` on some ingress. Returns "ok" or an error code."""
    await wait_until_resolved(
        lambda: None if all(m.ingress for m in cluster.nodes.values()) else "an ingress is down"
    )

    async def send_request(ingress: Ingress) -> str:
        try:
            await operation(ingress.cluster, *arguments)
        except ForklineError as error:
            return error.code
        return "ok"

    machine = choose_machine(cluster)
    return await start_request(cluster, machine, send_request, operation.__name__, arguments)
