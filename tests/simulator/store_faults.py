"""Faults of the metadata store's data and of the clocks, and the operator's response."""

import asyncio
from collections.abc import Awaitable, Callable, Collection

from msgspec.structs import replace

from forkline.replication.witness import metadata_recovery
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.faults import FaultInjector
from tests.simulator.metadata import METADATA_NAME, StoreImage
from tests.simulator.old_disks import list_unfilled_names
from tests.simulator.workload import Workload

DAY_SECONDS = 86_400
EMPTY_IMAGE = StoreImage({}, 1)
QUIET_SECONDS = 3.5  # longer than any delayed request, and then a poll


class StoreFaults:
    def __init__(self, cluster: Cluster, workload: Workload, faults: FaultInjector) -> None:
        self._cluster = cluster
        self._workload = workload
        self._faults = faults
        self._rng = cluster.rng
        self._task: asyncio.Task[None] | None = None
        self._images = [cluster.metadata.take_image()]

    def get_fault_weights(self) -> dict[Callable[[Machine], None], int]:
        """Return the faults that replace the store."""
        return {
            self.restore_store: 3,
            self.empty_store: 1,
            self.restore_after_creation: 3,
            self.replace_store_without_majority: 3,
            self.replace_store_during_start: 1,
            self.replace_store_and_roll_back_disk: 1,
            self.replace_store_and_damage_majority: 8 * self._faults.budget.allows_majority,
        }

    def is_in_progress(self) -> bool:
        """Whether a fault of several steps has begun and not ended."""
        return self._task is not None and not self._task.done()

    def take_image(self) -> None:
        """Remember a state to which `restore_store` may return."""
        self._images.append(self._cluster.metadata.take_image())

    def restore_store(self, _: Machine) -> None:
        image = self._rng.choice((self._images[-1], self._rng.choice(self._images)))
        self._replace_and_respond(image)

    def empty_store(self, _: Machine) -> None:
        self._replace_and_respond(EMPTY_IMAGE)

    def restore_after_creation(self, _: Machine) -> None:
        """Return to just before a job, perhaps while its nodes are down, and repeat the job."""

        async def restore_and_repeat() -> None:
            image, client = self._cluster.metadata.take_image(), self._workload.add_client()
            await self._workload.repeat_job(client)
            if not self._try_replace_store(image):
                return
            _, replicas = self._workload.choose_group(client)
            holders = list_holders(self._cluster, client.run_id)
            self._take_offline(self._rng.choice(([], replicas, holders)))
            for _ in range(2):
                await self._workload.repeat_job(client)

        self.start_task(restore_and_repeat)

    def replace_store_without_majority(self, _: Machine) -> None:
        """Lose the store while the majority that has a run's newest changes stays down."""

        async def change_and_replace() -> None:
            client, majority, others = self._choose_majority()
            image = self._rng.choice((EMPTY_IMAGE, self._cluster.metadata.take_image()))
            self._take_offline(others)
            await self._workload.repeat_job(client, self._rng.choice(majority))
            await asyncio.sleep(self._rng.choice((0, 0.1, 1.5)))
            bring_online(others)
            if self._try_replace_store(image):
                self._take_offline(majority)

        self.start_task(change_and_replace)

    def replace_store_and_damage_majority(self, _: Machine) -> None:
        """Lose the store, and the disks or logs of the majority that has acknowledged a batch."""

        async def submit_and_replace() -> None:
            rng, faults = self._rng, self._faults
            client, majority, others = self._choose_majority()
            self._take_offline(others)
            await self._workload.submit_records(client, rng.choice(majority))
            await asyncio.sleep(rng.choice((0.05, 0.4)))
            image = rng.choice((EMPTY_IMAGE, *[self._cluster.metadata.take_image()] * 2))
            await client.pin_run(rng.choice(majority))  # makes the image stale
            bring_online(others)
            if self._try_replace_store(image):
                kinds = (faults.remove_log, faults.remove_log, faults.remove_segment)
                for machine in majority:
                    faults.inject(rng.choice(kinds) if image.entries else faults.wipe_disk, machine)
                self._restart_some_to_recover()

        self.start_task(submit_and_replace)

    def replace_store_and_roll_back_disk(self, _: Machine) -> None:
        """Lose the store, roll back one disk of a bare majority, and perhaps stop the others."""

        async def change_and_replace() -> None:
            rng, faults = self._rng, self._faults
            client, (old, *holders), others = self._choose_majority()
            self._take_offline(others)
            images = [EMPTY_IMAGE, self._cluster.metadata.take_image()]
            for machine in old, *holders:
                faults.take_snapshot(machine)
            faults.inject(rng.choice((faults.restart_replica, faults.take_snapshot)), old)
            await asyncio.sleep(rng.choice((0, 0.1, 0.4)))
            images.append(self._cluster.metadata.take_image())
            await self._workload.repeat_job(client, rng.choice(holders))
            bring_online(others)
            if self._try_replace_store(rng.choice(images)):
                kinds = faults.roll_back_disk, faults.roll_back_disk, faults.roll_back_metadata_copy
                for machine in rng.choice(([old], [old, *holders])):
                    faults.inject(rng.choice(kinds), machine)
                self._take_offline(rng.choice(([], holders, holders)))

        self.start_task(change_and_replace)

    def replace_store_during_start(self, machine: Machine) -> None:
        """Delay a start's first commit until the store is stale or under recovery."""
        self._faults.restart_replica(machine)
        duration_seconds = 0.1 + self._faults.draw_duration()
        self._faults.block([machine.replica_name], [METADATA_NAME], duration_seconds, "commit")
        fault = self._rng.choice((self.restore_store, self.empty_store))
        self._faults.inject_later(0.2, fault, machine)

    def shift_clock(self, machine: Machine) -> None:
        """Set one wall clock, or the one that all machines share, far ahead or behind."""
        offset_seconds = self._rng.choice((-40, 40, 0)) * DAY_SECONDS
        for target in self._rng.choice(([machine], self._cluster.machines)):
            target.clock_offset_seconds = offset_seconds

    def _try_replace_store(self, image: StoreImage) -> bool:
        cluster, budget = self._cluster, self._faults.budget
        if list_unfilled_names(cluster):
            return False
        if cluster.metadata.was_replaced and not is_store_accepted(cluster):
            return False
        if budget.exceeds_minority() and (image.entries or not budget.has_only_empty_disks):
            return False  # nothing might be left that proves the damage, or the restore
        if self._rng.random() < 0.5:  # other writers make the revision catch up
            image = image._replace(revision=cluster.metadata.revision + self._rng.randint(0, 20))
        cluster.replace_store(image)
        return True

    def _replace_and_respond(self, image: StoreImage) -> None:
        cluster, rng = self._cluster, self._rng
        original = cluster.metadata.take_image()
        if not self._try_replace_store(image):
            return
        if rng.random() < 0.3:
            self._faults.cut_all_power(cluster.machines[0])

        def put_store_back(_: Machine) -> None:
            is_recovering = any(machine.settings.recover_metadata for machine in cluster.machines)
            if not (is_recovering or self._faults.budget.exceeds_minority()):
                cluster.replace_store(original)

        if rng.random() < 0.2:
            self._faults.inject_later(0.6, put_store_back, cluster.machines[0])
        else:
            self._restart_some_to_recover()

    def _restart_some_to_recover(self) -> None:
        machines = self._cluster.machines
        for machine in self._rng.sample(machines, self._rng.randint(1, len(machines))):
            self._faults.inject_later(0.6, restart_to_recover, machine)

    def _choose_majority(self) -> tuple[RunClient, list[Machine], list[Machine]]:
        """Return a run, a bare majority of its machines, and a minority."""
        client, group = self._workload.choose_group()
        replica_count = self._cluster.options.replication_factor
        return (
            client,
            group[: replica_count // 2 + 1],
            group[replica_count // 2 + 1 : replica_count],
        )

    def _take_offline(self, machines: list[Machine]) -> None:
        """Keep `machines` down, also after the faults end. Some other machine stays online."""
        if set(self._cluster.list_online_machines()) - set(machines):
            for machine in machines:
                self._cluster.record_event("offline", machine.host)
                machine.is_offline = True
                self._rng.choice((machine.lose_power, machine.kill_node))()

    def start_task(self, run_fault: Callable[[], Awaitable[None]]) -> None:
        """Run one fault of several steps at a time."""
        if not self.is_in_progress():
            self._task = self._cluster.start_task(run_fault())


def bring_online(machines: list[Machine]) -> None:
    for machine in machines:
        machine.is_offline = False
        machine.start()


def list_holders(cluster: Cluster, run_id: str) -> list[Machine]:
    """Return the machines whose disks name the run."""
    return [
        machine
        for machine in cluster.nodes.values()
        if any(run_id.encode() in file.cached for file in machine.file_system.files.values())
    ]


def restart_to_recover(machine: Machine) -> None:
    """Restart the node with `--recover-metadata`, which then stays on."""
    machine.settings = replace(machine.settings, recover_metadata=True)
    machine.kill_node()
    machine.start()


def list_missing_names(cluster: Cluster, damaged_names: Collection[str]) -> set[str]:
    """Return the nodes whose copies of the metadata a recovery cannot count on."""
    names = {*damaged_names, *list_unfilled_names(cluster)}
    return names | {machine.node_name for machine in cluster.machines if machine.is_offline}


def _has_silent_node(cluster: Cluster) -> bool:
    names = {*progress.list_nodes(cluster, "member"), *progress.list_nodes(cluster, "draining")}
    return not names <= {machine.node_name for machine in cluster.list_online_machines()}


def is_store_accepted(cluster: Cluster) -> bool:
    statuses = [machine.get_status() for machine in cluster.list_online_machines()]
    return cluster.metadata.is_in_order() and all(
        status and not status.metadata_error for status in statuses
    )


async def recover_store(cluster: Cluster, damaged_names: Collection[str] = ()) -> bool:
    """Act as an operator who restarts the nodes with the option if any of them asks for it.

    Returns False if the recovery rightly refuses: a node is down, the nodes in `damaged_names` can
    be a majority, or two histories conflict and the disk that would decide is lost or rebooted.
    """
    if not cluster.metadata.was_replaced:
        return True
    await asyncio.sleep(QUIET_SECONDS)
    await progress.wait_for_starts(cluster)
    if not is_store_accepted(cluster):
        for machine in cluster.list_online_machines():
            restart_to_recover(machine)
    missing_names = list_missing_names(cluster, damaged_names)
    may_lack_majority = len(missing_names) > cluster.options.replication_factor // 2
    rebooted_names = {n for n, m in cluster.nodes.items() if not m.kernel.has_admitted_process()}
    earlier_conflict_count = len(cluster.conflicting_run_ids)
    deadline = cluster.scheduler.now + metadata_recovery.JOIN_SECONDS + QUIET_SECONDS

    def is_refused() -> bool:
        for run_id in cluster.conflicting_run_ids[earlier_conflict_count:]:
            if missing_names or rebooted_names & cluster.copy_holders[run_id]:
                return True
        return (may_lack_majority or _has_silent_node(cluster)) and cluster.scheduler.now > deadline

    await progress.wait_until_resolved(
        lambda: None if is_store_accepted(cluster) or is_refused() else "no recovery"
    )
    for machine in cluster.nodes.values():
        machine.start()
    return is_store_accepted(cluster)
