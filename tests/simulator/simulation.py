"""One seed: a workload under faults, then a healed cluster that must finish all its work."""

import asyncio
import contextlib
import functools
import gc
import logging
import random
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import replace
from unittest import mock

from forkline.archives import (
    archive_manager,
    archive_mover,
    archive_schedule,
    archive_transfer,
    result_archiver,
    run_queue,
)
from forkline.archives.tier import (
    archive_cache,
    archive_objects,
    archive_tier,
    foreign_objects,
    metadata_backup,
    object_ownership,
    object_reconciler,
    object_store_monitor,
)
from forkline.metadata import change_log, registry
from forkline.reconciliation import reconciler
from forkline.reduce import client
from forkline.reduce.streams import local_storage
from forkline.replication import appender, checkpoints, metadata_poller, replica
from forkline.replication.recovery import holder_probe, repair, resumption
from forkline.replication.witness import confirmation, handoff, metadata_recovery, run_recall
from forkline.rpc import liveness
from forkline.service import cluster_service, run_service
from forkline.service.background import maintenance, replica_node
from forkline.storage import batch_store, log
from tests.simulator import progress
from tests.simulator.checker import require
from tests.simulator.cluster import Cluster, ClusterOptions
from tests.simulator.faults import FaultInjector
from tests.simulator.missing_nodes import MissingNodesOperator
from tests.simulator.readiness_checks import monitor_readiness
from tests.simulator.reducers import split_records
from tests.simulator.rolling_replacement import replace_disks, wait_until_ready
from tests.simulator.schedule import FaultSchedule
from tests.simulator.store_faults import EMPTY_IMAGE, recover_store
from tests.simulator.workload import Workload

Scenario = Callable[[Cluster], Awaitable[None]]

# Sizes and delays of background work, reduced so that a run's whole life fits into seconds.
REDUCED_CONSTANTS = {
    (archive_cache, "FETCH_ERROR_SECONDS"): 0.05,
    (archive_cache, "MIN_RESIDENCE_SECONDS"): 0.3,
    (archive_objects, "UPLOAD_CHUNK_BYTES"): 512,
    (archive_tier, "INTERVAL_SECONDS"): 0.1,
    (change_log, "MAX_CHANGE_COUNT"): 2,
    (foreign_objects, "QUIET_SECONDS"): 0.3,
    (foreign_objects, "MAX_RETRY_SECONDS"): 0.5,
    (metadata_backup, "INTERVAL_SECONDS"): 0.3,
    (metadata_backup, "MAX_SEGMENT_RUN_COUNT"): 2,
    (metadata_backup, "MAX_TAIL_RUN_COUNT"): 2,
    (metadata_backup, "TAKEOVER_SECONDS"): 0.5,
    (object_ownership, "RENEWAL_SECONDS"): 1.0,
    (object_ownership, "TAKEOVER_GRACE_SECONDS"): 1.0,
    (result_archiver, "TAKEOVER_SECONDS"): 0.2,
    (run_queue, "MIN_RETRY_SECONDS"): 0.05,
    (run_queue, "MAX_RETRY_SECONDS"): 0.5,
    (object_reconciler, "TAKEOVER_SECONDS"): 0.2,
    (object_store_monitor, "PROBE_INTERVAL_SECONDS"): 0.2,
    (archive_schedule, "BUILD_TAKEOVER_SECONDS"): 0.3,
    (batch_store, "COMPACTION_DELAY_SECONDS"): 0.3,
    (batch_store, "IDLE_SEGMENT_SECONDS"): 0.1,
    (client, "ARCHIVE_TIMEOUT_SECONDS"): 1.0,
    (metadata_recovery, "MAX_TRANSACTION_RUNS"): 2,
    (metadata_recovery, "PAGE_SIZE"): 2,
    (log, "RECYCLED_LIFETIME_SECONDS"): 1.0,
    (maintenance, "LATE_STREAM_SECONDS"): 0.2,
    (maintenance, "MAX_LATE_STREAM_SECONDS"): 0.4,
    (maintenance, "METADATA_COMPACTION_SECONDS"): 0.5,
}
# Simulated records and documents have formats of their own.
CODEC_STUBS = {
    (run_service, "pack_batch"): b"".join,
    (run_service, "unpack_records"): split_records,
    (run_service, "complete_explanation"): lambda body, *_: body,
}
# The protocol's timeouts and intervals. A share of the seeds keeps production's values.
SHORT_DELAYS = {
    (archive_manager, "CHECK_TIMEOUT_SECONDS"): 0.3,
    (archive_mover, "CHECK_TIMEOUT_SECONDS"): 0.3,
    (archive_transfer, "CHECK_TIMEOUT_SECONDS"): 0.3,
    (client, "MAX_EXPORT_SILENCE_SECONDS"): 0.3,
    (handoff, "STEP_TIMEOUT_SECONDS"): 0.3,
    (handoff, "TAKEOVER_SECONDS"): 0.05,
    (liveness, "PING_TIMEOUT_SECONDS"): 0.3,
    (local_storage, "REPLICA_TIMEOUT_SECONDS"): 0.3,
    (checkpoints, "INTERVAL_SECONDS"): 0.12,
    (confirmation, "OPTIONAL_REPLY_SECONDS"): 0.2,
    (confirmation, "RECALL_DELAY_SECONDS"): 0.1,
    (confirmation, "RECALL_TIMEOUT_SECONDS"): 0.5,
    (metadata_recovery, "JOIN_SECONDS"): 0.2,
    (metadata_recovery, "POLL_INTERVAL_SECONDS"): 0.03,
    (metadata_recovery, "PROBE_TIMEOUT_SECONDS"): 0.1,
    (run_recall, "COPY_TIMEOUT_SECONDS"): 0.2,
    (maintenance, "TAKEOVER_SECONDS"): 0.2,
    (repair, "LISTING_TIMEOUT_SECONDS"): 0.3,
    (replica, "FETCH_TIMEOUT_SECONDS"): 0.4,
    (replica_node, "SHUTDOWN_TIMEOUT_SECONDS"): 1.0,
    (resumption, "OUTAGE_POLL_COUNT"): 0.5,  # also saves images between successful polls
    (resumption, "SAVE_INTERVAL_SECONDS"): 0.1,
    (holder_probe, "PROBE_TIMEOUT_SECONDS"): 0.05,
    (holder_probe, "STORE_PROBE_TIMEOUT_SECONDS"): 0.3,  # can miss a poll, as under load
    (holder_probe, "STORE_PROBE_INTERVAL_SECONDS"): 0.01,
}
PRODUCTION_DELAY_PROBABILITY = 0.15
RETIREMENT_PROBABILITY = 0.06
ROLLING_REPLACEMENT_PROBABILITY = 0.08
UNCHECKED_REMOVAL_PROBABILITY = 0.3  # 0.2.0 removed a run's majority without a refusal
EARLY_REPLACEMENT_PROBABILITY = 0.3  # nodes replace each other after a few missed pings
OBJECT_STORE_SEED_INTERVAL = 4  # every such seed has an object store
# Every such seed probes readiness only at its end, because a probe makes its node poll and repair.
UNPROBED_SEED_INTERVAL = 3
MAX_PROBE_INTERVAL_SECONDS = 0.8
MAX_FAULT_PROBE_INTERVAL_SECONDS = 0.15
MAX_SEED_SECONDS = 1000.0
# The weight of each node count and replication factor.
CLUSTER_SHAPES = {(3, 3): 15, (4, 3): 4, (5, 3): 3, (5, 5): 7, (6, 3): 2, (6, 5): 3}
CLUSTER_SHAPES |= {(7, 3): 2, (8, 5): 1, (9, 3): 2, (11, 5): 0.5, (12, 3): 0.5}


def run_seed(
    seed: int,
    fault_name: str | None = None,
    node_count: int | None = None,
    *,
    is_only_fault: bool = False,
    has_object_store: bool = False,
    is_verbose: bool = False,
) -> Cluster:
    """Simulate one random cluster, workload and fault schedule. Raises if a check fails.

    `fault_name` and `node_count` narrow the choices, so that a search reaches a rare path sooner.
    With `is_only_fault`, no other fault can mask that one.
    """
    rng = random.Random(seed)
    shapes = [shape for shape in CLUSTER_SHAPES if node_count in (None, shape[0])]
    [shape] = rng.choices(shapes, [CLUSTER_SHAPES[shape] for shape in shapes])
    options = ClusterOptions(*shape, rng.choice((200, 1000, 4000, 10**6)))
    options = replace(options, balance_above_rate=rng.choice((1, 1000)))
    if rng.random() < PRODUCTION_DELAY_PROBABILITY:
        options = replace(options, request_timeout_seconds=10, has_short_delays=False)
    # Small sizes make transfers take several requests, as large runs do.
    page_size = rng.choice((2, 1000))
    constants = {
        (archive_transfer, "COPY_CHUNK_BYTES"): rng.choice((256, 2**22)),
        (registry, "NOTIFICATION_PAGE_SIZE"): page_size,
        (metadata_poller, "NOTIFICATION_PAGE_SIZE"): page_size,
        (registry, "MIN_RANGE_KEY_COUNT"): page_size,
        (log, "PAGE_SIZE"): 64,
        (appender, "PART_BYTES"): rng.choice((80, 80, 2**21)),
        (batch_store, "MIN_LIVE_FRACTION"): rng.choice((0.1, 0.25)),
        (batch_store, "READ_BYTES"): rng.choice((100, 2**22)),
        (reconciler, "POLL_INTERVAL_SECONDS"): rng.choice((0.25, 0.5)),
    }
    if rng.random() < UNCHECKED_REMOVAL_PROBABILITY:
        constants[cluster_service, "_require_remaining_majorities"] = lambda *_: None
        options = replace(options, has_unchecked_removals=True)
    options = replace(options, zone_count=rng.choice((0, 0, 2, 3)))
    if fault_name in ("silence_node", "flap_node") or (
        not is_only_fault and rng.random() < EARLY_REPLACEMENT_PROBABILITY
    ):
        options = replace(options, replace_after_seconds=rng.choice((0.1, 0.2, 0.5)))
    if has_object_store or (seed % OBJECT_STORE_SEED_INTERVAL == 0 and not is_only_fault):
        options = replace(options, archive_cache_bytes=rng.choice((0, 0, 0, 1000, 2**30)))
    try:
        with _patch_constants(constants):
            is_probed = seed % UNPROBED_SEED_INTERVAL > 0 and not is_only_fault
            scenario = functools.partial(_run_random_scenario, fault_name, is_only_fault, is_probed)
            return run_scenario(scenario, options, rng, is_verbose=is_verbose)
    except Exception as error:
        arguments = {"--first-seed": seed, "--fault": fault_name, "--nodes": node_count}
        words = " ".join(f"{name} {value}" for name, value in arguments.items() if value)
        words += " --object-store" * has_object_store
        error.add_note(f"reproduce with: python -m tests.simulator {words} --verbose")
        raise


def run_scenario(
    scenario: Scenario,
    options: ClusterOptions,
    rng: random.Random,
    *,
    is_verbose: bool = False,
) -> Cluster:
    """Run `scenario` on the controller's loop, after all nodes have started."""

    async def start_and_run() -> None:
        cluster.start_nodes()
        while not all(machine.get_status() for machine in cluster.machines):
            await asyncio.sleep(0.01)
        await scenario(cluster)

    cluster = Cluster(options, rng, is_verbose=is_verbose)
    with (
        _patch_constants(REDUCED_CONSTANTS | CODEC_STUBS),
        _patch_constants(SHORT_DELAYS if options.has_short_delays else {}),
        _observe_recovery_log(cluster),
        _defer_garbage_collection(),
        contextlib.nullcontext() if is_verbose else _disable_logging(),
    ):
        try:
            task = cluster.controller.create_task(start_and_run())
            cluster.scheduler.run_until(task.done)
            task.result()
        finally:
            for loop in cluster.list_loops():
                loop.kill()
    for loop in cluster.list_loops():
        loop.check_tasks()
    return cluster


async def _run_random_scenario(
    fault_name: str | None, is_only_fault: bool, is_probed: bool, cluster: Cluster
) -> None:
    cluster.controller.call_later(MAX_SEED_SECONDS, require, False, "the seed does not end")
    cluster.network.latency_seconds = cluster.rng.choice((0.001, 0.001, 0.004, 0.015))
    max_seconds = 5 if cluster.has_early_replacements() or cluster.has_object_store() else 2.2
    workload = Workload(cluster, cluster.rng.uniform(0.6, max_seconds))
    faults = FaultInjector(cluster, workload)
    schedule = FaultSchedule(cluster, workload, faults)
    injection = cluster.start_task(schedule.run(fault_name, is_only_fault=is_only_fault))
    if is_probed:
        cluster.start_task(monitor_readiness(cluster, MAX_PROBE_INTERVAL_SECONDS))
        probes = cluster.start_task(monitor_readiness(cluster, MAX_FAULT_PROBE_INTERVAL_SECONDS))
        injection.add_done_callback(lambda _: probes.cancel())
    if cluster.has_object_store():
        object_faults = cluster.start_task(cluster.bucket.inject_faults())
        injection.add_done_callback(lambda _: object_faults.cancel())
    await workload.run()
    injection.cancel()
    while schedule.store_faults.is_in_progress():
        await asyncio.sleep(0.05)
    faults.heal()
    damaged_names = faults.budget.list_damaged_names() if faults.budget.is_cumulative else []
    operator, clients = MissingNodesOperator(cluster, workload, damaged_names), workload.clients
    await operator.recover_cluster()
    operator.check_only_copies()
    await progress.complete_membership_changes(cluster, faults.removed_names)
    cluster.start_task(progress.give_up_lost_homes(cluster))
    if cluster.has_object_store():
        cluster.start_task(progress.promote_if_asked(cluster))
    cluster.start_task(progress.give_up_lost_data(cluster, clients, operator.damaged_names))
    await asyncio.gather(*(progress.check_status(cluster, client) for client in clients))
    await asyncio.gather(*(progress.finish_run(cluster, client) for client in clients))
    await progress.scrub_flipped_disks(cluster)
    await progress.read_cluster(cluster, clients)
    await wait_until_ready(cluster, list(cluster.nodes.values()))
    if cluster.rng.random() < RETIREMENT_PROBABILITY:
        await _retire_nodes(cluster)
        await progress.read_cluster(cluster, clients)
    operator.check_only_copies()
    if cluster.rng.random() < ROLLING_REPLACEMENT_PROBABILITY:
        await replace_disks(cluster, workload)


async def _retire_nodes(cluster: Cluster) -> None:
    """Replace up to a whole group of nodes, one at a time. Then perhaps lose the store."""
    rng, machines = cluster.rng, list(cluster.nodes.values())
    for machine in cluster.machines:
        if machine not in machines:
            machine.lose_power()
    for machine in rng.sample(machines, rng.randint(1, cluster.options.replication_factor)):
        await progress.retire_node(cluster, machine)
    if rng.random() < 0.5:
        cluster.replace_store(EMPTY_IMAGE)
        await recover_store(cluster)
        removed_names = sorted({m.node_name for m in cluster.machines} - cluster.nodes.keys())
        await progress.complete_membership_changes(cluster, removed_names)


@contextlib.contextmanager
def _patch_constants(values: dict[tuple[object, str], object]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for (module, name), value in values.items():
            stack.enter_context(mock.patch.object(module, name, value))
        yield


def _observe_recovery_log(cluster: Cluster) -> contextlib.AbstractContextManager[object]:
    """A recovery that waits for a node to decide a conflict says so only in its log."""
    logger = metadata_recovery.logger

    def log_warning(message: str, *arguments: object) -> None:
        if "disagree" in message % arguments:
            cluster.record_conflict(message % arguments)
        logger.log(logging.WARNING, message, *arguments)

    return mock.patch.object(logger, "warning", log_warning)


@contextlib.contextmanager
def _defer_garbage_collection() -> Iterator[None]:
    """Finalizers must not run at arbitrary points of a trace."""
    gc.collect(1)  # frees the previous simulation
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@contextlib.contextmanager
def _disable_logging() -> Iterator[None]:
    logging.disable()
    try:
        yield
    finally:
        logging.disable(logging.NOTSET)
