"""Faults of the metadata store's data and of the clocks, and the operator's response."""

import asyncio
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from forkline.replication.witness_store import HEADER_KEY, WITNESS_FILE_NAME, WitnessHeader
from tests.simulator import progress
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.faults import FaultInjector
from tests.simulator.metadata import StoreImage

DAY_SECONDS = 86_400


class StoreFaults:
    def __init__(self, cluster: Cluster, faults: FaultInjector) -> None:
        self._cluster = cluster
        self._faults = faults
        self._rng = cluster.rng
        self._images = [cluster.metadata.take_image()]

    def choose_faults(self) -> list[Callable[[Machine], None]]:
        """Return the faults that this seed enables. Call it before any disk is damaged."""
        faults = [self.shift_clock] * (self._rng.random() < 0.1)
        budget = self._faults.budget
        # With a majority of the disks lost as well, a recovery needs `allow_missing_nodes`.
        if not budget.allows_majority and self._rng.random() < 0.4:
            budget.is_cumulative = True
            faults += self._rng.choices((self.restore_store, self.empty_store), (3, 1), k=2)
        return faults

    def take_image(self) -> None:
        """Remember a state to which `restore_store` may return."""
        self._images.append(self._cluster.metadata.take_image())

    def restore_store(self, _: Machine) -> None:
        image = self._rng.choice((self._images[-1], self._rng.choice(self._images)))
        self._replace_store(image)

    def empty_store(self, _: Machine) -> None:
        self._replace_store(StoreImage({}, 1))

    def shift_clock(self, machine: Machine) -> None:
        """Set one wall clock, or the one that all machines share, far ahead or behind."""
        offset_seconds = self._rng.choice((-40, 40, 0)) * DAY_SECONDS
        for target in self._rng.choice(([machine], self._cluster.machines)):
            target.clock_offset_seconds = offset_seconds

    def _replace_store(self, image: StoreImage) -> None:
        cluster, rng = self._cluster, self._rng
        if not are_copies_complete(cluster):
            return
        if cluster.metadata.was_replaced and not is_store_accepted(cluster):
            return
        original = cluster.metadata.take_image()
        if rng.random() < 0.5:  # other writers make the revision catch up
            image = image._replace(revision=original.revision + rng.randint(0, 20))
        cluster.replace_store(image)
        if rng.random() < 0.3:
            self._faults.cut_all_power(cluster.machines[0])

        def put_store_back(_: Machine) -> None:
            if not any(machine.settings.recover_metadata for machine in cluster.machines):
                cluster.replace_store(original)

        if rng.random() < 0.2:
            self._faults.inject_later(0.6, put_store_back, cluster.machines[0])
        else:
            for machine in rng.sample(cluster.machines, rng.randint(1, len(cluster.machines))):
                self._faults.inject_later(0.6, restart_to_recover, machine)


def restart_to_recover(machine: Machine) -> None:
    """Restart the node with `--recover-metadata`, which then stays on."""
    machine.settings = replace(machine.settings, recover_metadata=True)
    machine.kill_node()
    machine.start()


def are_copies_complete(cluster: Cluster) -> bool:
    """Whether each disk has been filled once. Until then, its node counts as missing."""
    for machine in cluster.nodes.values():
        content = machine.file_system.take_snapshot().get(WITNESS_FILE_NAME)
        header = content and msgspec.msgpack.decode(content)[HEADER_KEY]
        if not (header and msgspec.msgpack.decode(header, type=WitnessHeader).is_complete):
            return False
    return True


def is_store_accepted(cluster: Cluster) -> bool:
    statuses = [machine.get_status() for machine in cluster.nodes.values()]
    return cluster.metadata.is_in_order() and all(
        status and status.has_metadata_copy and not status.metadata_error for status in statuses
    )


async def recover_store(cluster: Cluster) -> bool:
    """Act as an operator who restarts the nodes with the option if any of them asks for it.

    Returns False if two histories conflict and the disk that would decide is lost.
    """
    if cluster.metadata.was_replaced:
        await asyncio.sleep(3.5)  # longer than any delayed request, and then a poll
        if not is_store_accepted(cluster):
            for machine in cluster.nodes.values():
                restart_to_recover(machine)
        counts = cluster.event_counts
        has_lost_disk = any(counts[name] for name in ("wiped", "rolled_back", "replaced"))

        def is_undecidable() -> bool:
            return has_lost_disk and counts["undecidable_recovery"] > 0

        await progress.wait_until_resolved(
            lambda: None if is_store_accepted(cluster) or is_undecidable() else "no recovery"
        )
        if is_undecidable():
            return False
        for machine in cluster.nodes.values():
            machine.start()
    return True
