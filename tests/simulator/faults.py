"""Single faults. Each strikes a given machine, and ends after a random time."""

import asyncio
import errno
import functools
import itertools
import math
from collections.abc import Awaitable, Callable, Iterable

from forkline.errors import ConflictError, NotFoundError, UnavailableError
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.service.cluster_service import ClusterService
from forkline.storage.identity import IDENTITY_PATH
from tests.simulator.cluster import MAX_NODE_COUNT, RESERVED_DISK_BYTES, Cluster, Machine
from tests.simulator.damage import DamageBudget
from tests.simulator.disk import CAPACITY_BYTES, InjectedDiskError, Interrupted, Volume
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.network import Blockage
from tests.simulator.workload import Workload


def list_process_names(machines: Iterable[Machine]) -> list[str]:
    return [name for m in machines for name in (m.replica_name, m.ingress_name, m.reducer_name)]


class FaultInjector:
    def __init__(self, cluster: Cluster, workload: Workload) -> None:
        self.removed_names: list[str] = []
        self._cluster = cluster
        self._workload = workload
        self._rng = cluster.rng
        self._controller = cluster.controller
        self.budget = DamageBudget(cluster)
        self.budget.allows_majority = self._rng.random() < 0.4
        self._is_active = True
        self._silent_until = 0.0  # the end of the last `silence_machine`
        self._label_numbers = itertools.count()
        self._reversals: list[Callable[[], None]] = []  # each brings back a volume or a machine
        self._snapshots: dict[str, list[dict[str, bytes]]] = {}  # by host

    def heal(self) -> None:
        """End every fault. Flipped bits and bad sectors remain."""
        cluster, network = self._cluster, self._cluster.network
        while self._reversals and self._rng.random() < 0.8:
            self._reversals.pop()()
        cluster.record_event("heal")
        self._is_active = False
        cluster.triggers.clear()
        network.loss_probability = network.straggler_probability = 0
        network.duplicate_probability = cluster.metadata.ambiguity_probability = 0
        for blockage in list(network.blockages):
            network.unblock(blockage)
        for machine in cluster.machines:
            machine.file_system.fault = None
            machine.file_system.failing_read_count = 0
            machine.file_system.is_stalled = False
            machine.file_system.free_bytes = CAPACITY_BYTES
            machine.start()
            if machine.node_name in self.removed_names:
                machine.lose_power()

    def take_snapshot(self, machine: Machine) -> None:
        """Remember a state to which `roll_back_disk` may return."""
        if not self.budget.may_hide_damage(machine):
            self._snapshots.setdefault(machine.host, []).append(machine.file_system.take_snapshot())

    def kill_process(self, machine: Machine) -> None:
        self._rng.choice((machine.kill_ingress, machine.kill_replica, machine.kill_node))()
        self._restart_later(machine)

    def kill_reducer(self, machine: Machine) -> None:
        machine.kill_reducer()
        self._restart_later(machine)

    def cut_power(self, machine: Machine) -> None:
        machine.lose_power()
        self._restart_later(machine)

    def cut_all_power(self, _: Machine) -> None:
        for machine in self._cluster.machines:
            self.cut_power(machine)

    def restart_replica(self, machine: Machine) -> None:
        machine.kill_replica()
        machine.start()

    def stop_cleanly(self, machine: Machine) -> None:
        self._stop_then(
            machine, self._rng.choice((self.kill_process, self.cut_power, self.flip_bit))
        )

    def roll_back_stopped(self, machine: Machine) -> None:
        """Roll the disk back after a clean stop, which must void the shutdown marker."""
        self._stop_then(machine, self.roll_back_disk)

    def pause(self, machine: Machine) -> None:
        duration_seconds = self.draw_duration()
        for loop in machine.list_loops():
            if self._rng.random() < 0.7:
                loop.pause(duration_seconds, self._controller)

    def silence_machine(self, machine: Machine, duration_seconds: float) -> None:
        """Stop, pause or partition `machine`. Most calls wait their turn, or none is replaced."""
        cluster, now = self._cluster, self._cluster.scheduler.now
        if not self._is_active or (now < self._silent_until and self._rng.random() < 0.95):
            return
        self._silent_until = now + duration_seconds
        others = [other for other in cluster.machines if other is not machine]
        match self._rng.choice(("power", "power", "pause", "partition", "one_way")):
            case "power":
                machine.lose_power()
                self._controller.call_later(duration_seconds, machine.start)
            case "pause":
                for loop in machine.list_loops():
                    loop.pause(duration_seconds, self._controller)
            case "partition":
                self.split([machine], others, duration_seconds)
            case "one_way":  # it still reaches the metadata store
                sides = [list_process_names([machine]), list_process_names(others)]
                self.block(*self._rng.sample(sides, 2), duration_seconds)

    def interrupt_write(self, machine: Machine) -> None:
        machine.file_system.fault = Interrupted()
        machine.file_system.fault_countdown = self._rng.choice((0, 0, 1, 2, 4))

    def fail_write(self, machine: Machine) -> None:
        machine.file_system.fault = InjectedDiskError(errno.EIO, "injected failure")
        machine.file_system.fault_countdown = self._rng.choice((0, 0, 1, 2, 4))

    def slow_disk(self, machine: Machine) -> None:
        self._set_temporarily(machine.file_system, "latency_seconds", 0.2, 0.001)

    def stall_disk(self, machine: Machine) -> None:
        """Block every disk operation, often until the faults end."""
        machine.file_system.is_stalled = True
        delay_seconds = self.draw_duration(20)
        self._controller.call_later(
            delay_seconds, setattr, machine.file_system, "is_stalled", False
        )

    def fail_reads(self, machine: Machine) -> None:
        """Fail a few reads, or all for a while. That is no damage, so any disk may do so."""
        if self._rng.random() < 0.5:
            self._set_temporarily(machine.file_system, "failing_read_count", math.inf, 0)
        else:
            machine.file_system.failing_read_count = self._rng.randint(1, 6)
        if self._rng.random() < 0.5:
            self.restart_replica(machine)

    def add_bad_sector(self, machine: Machine) -> None:
        files = machine.file_system.files
        paths = [path for path, file in files.items() if "/" in path and file.durable]
        if paths and self.budget.try_damage(machine, path := self._rng.choice(paths)):
            self._cluster.record_event("bad sector in " + path.rpartition(".")[2][:7], path)
            machine.may_be_corrupt = True
            machine.file_system.add_bad_page(path)
            if self._rng.random() < 0.5:
                self.restart_replica(machine)

    def fill_disk(self, machine: Machine) -> None:
        free_bytes = self._rng.choice((0, RESERVED_DISK_BYTES // 16, RESERVED_DISK_BYTES // 2))
        self._set_temporarily(machine.file_system, "free_bytes", free_bytes, CAPACITY_BYTES)

    def wipe_disk(self, machine: Machine) -> None:
        self._restore_disk(machine, {})

    def roll_back_disk(self, machine: Machine) -> None:
        self._restore_disk(machine, self._rng.choice(self._snapshots.get(machine.host) or [{}]))

    def roll_back_metadata_copy(self, machine: Machine) -> None:
        """Put an earlier `witness.sqlite3` among the current files."""
        snapshot = self._rng.choice(self._snapshots.get(machine.host) or [{}])
        files = machine.file_system.take_snapshot()
        is_own = WITNESS_FILE_NAME in snapshot and snapshot[IDENTITY_PATH] == files.get(
            IDENTITY_PATH
        )
        if is_own and not self.budget.may_hide_damage(machine):
            self._restore_disk(machine, files | {WITNESS_FILE_NAME: snapshot[WITNESS_FILE_NAME]})

    def remove_segment(self, machine: Machine) -> None:
        files = machine.file_system.take_snapshot()
        paths = [path for path in files if path.endswith(".segment")]
        if paths and not self.budget.may_hide_damage(machine):
            del files[self._rng.choice(paths)]
            self._restore_disk(machine, files)

    def remove_log(self, machine: Machine) -> None:
        files = machine.file_system.take_snapshot()
        if not self.budget.may_hide_damage(machine):
            self._restore_disk(
                machine, {k: v for k, v in files.items() if not k.startswith("log/")}
            )

    def revert_damage(self, _: Machine) -> None:
        """Bring back a volume or a machine that an earlier fault has displaced."""
        if self._reversals:
            self._reversals.pop(self._rng.randrange(len(self._reversals)))()

    def flip_bit(self, machine: Machine) -> None:
        files = machine.file_system.files
        paths = [path for path, file in files.items() if "/" in path and file.durable]
        if paths and self.budget.try_damage(machine, path := self._rng.choice(paths)):
            self._cluster.record_event("flipped " + path.rpartition(".")[2][:7], path)
            machine.may_be_corrupt = True
            machine.file_system.flip_bit(path)

    def replace_machine(self, machine: Machine) -> None:
        """Start the node on a new machine, although the old one may still be running."""
        self._start_successor(machine, self._create_volume({}), is_provable=True)

    def clone_machine(self, machine: Machine) -> None:
        """Like `replace_machine`, on a copy of the files or of the block device."""
        if not self.budget.may_hide_damage(machine):
            file_system = machine.file_system
            inode = self._rng.choice((None, file_system.inode))
            volume = self._create_volume(file_system.take_snapshot(), inode)
            self._start_successor(machine, volume, is_provable=inode is None)

    def block_links(self, machine: Machine) -> None:
        """Cut or delay one direction between a process and some others."""
        names = list_process_names(self._cluster.machines)
        sides = [
            [self._rng.choice(list_process_names([machine]))],
            self._rng.sample(names, self._rng.randint(1, len(names))),
        ]
        self._rng.shuffle(sides)
        self.block(*sides, self.draw_duration())

    def split_network(self, _: Machine) -> None:
        machines = self._rng.sample(self._cluster.machines, len(self._cluster.machines))
        index = self._rng.randrange(1, len(machines))
        self.split(machines[:index], machines[index:], self.draw_duration())

    def block_metadata(self, machine: Machine) -> None:
        """Cut or delay the requests or the replies of the store, for one machine or for all."""
        machines = self._rng.choice(([machine], self._cluster.machines))
        sides = [list_process_names(machines), [METADATA_NAME]]
        self._rng.shuffle(sides)
        self.block(*sides, self.draw_duration())

    def add_node(self, _: Machine) -> None:
        if len(self._cluster.nodes) < MAX_NODE_COUNT:
            self._cluster.add_node()

    def drain_node(self, machine: Machine) -> None:
        is_draining = self._rng.random() < 0.8
        self._operate(lambda service: service.set_draining(machine.node_name, is_draining))

    def remove_node(self, machine: Machine) -> None:
        """Destroy a machine permanently. The operator repeats the removal after the faults end."""
        has_spare = len(self._cluster.nodes) > self._cluster.options.replication_factor
        is_provable = self.budget.is_empty_disk_provable()
        if has_spare and self.budget.try_damage(machine, is_provable=is_provable):
            self._cluster.record_event("destroyed", machine.host)
            machine.lose_power()
            machine.file_system.restore_snapshot({})
            del self._cluster.nodes[machine.node_name]
            self.removed_names.append(machine.node_name)
            self._operate(lambda service: service.remove_node(machine.node_name))

    def start_scrub(self, _: Machine) -> None:
        self._operate(ClusterService.start_scrub)

    def inject(self, fault: Callable[[Machine], None], machine: Machine) -> None:
        if self._is_active:
            self._cluster.record_event(fault.__name__, machine.host)
            fault(machine)

    def inject_later(
        self, max_delay_seconds: float, fault: Callable[[Machine], None], machine: Machine
    ) -> None:
        delay_seconds = max_delay_seconds * self._rng.random()
        self._controller.call_later(delay_seconds, self.inject, fault, machine)

    def draw_duration(self, max_seconds: float = 1.5) -> float:
        return max_seconds * self._rng.random() ** 2

    def _stop_then(self, machine: Machine, fault: Callable[[Machine], None]) -> None:
        async def stop_and_restart() -> None:
            loop = machine.replica_loop
            machine.stop_replica()
            while loop and loop.is_alive:
                await asyncio.sleep(0.01)
            self.inject(fault, machine)
            self._restart_later(machine)

        self._controller.create_task(stop_and_restart())

    def _restart_later(self, machine: Machine) -> None:
        self._controller.call_later(self._rng.random() ** 4, machine.start)

    def _create_volume(self, files: dict[str, bytes], inode: str | None = None) -> Volume:
        label = f"volume {next(self._label_numbers)}"
        return Volume(files, label, inode or label)

    def _restore_disk(self, machine: Machine, snapshot: dict[str, bytes]) -> None:
        inode = self._rng.choice((None, machine.file_system.inode))
        event = "rolled_back" if snapshot else "wiped"
        self._swap_volume(machine, self._create_volume(snapshot, inode), event)

    def _swap_volume(self, machine: Machine, volume: Volume, event: str) -> None:
        is_reversible = not self.budget.may_hide_damage(machine)
        is_reboot = self._rng.choice((True, False))
        if machine.is_offline or not self.budget.try_swap(machine, volume, is_reboot=is_reboot):
            return
        self._cluster.record_event(event, machine.host)
        (machine.lose_power if is_reboot else machine.kill_node)()
        self._restart_later(machine)
        if is_reversible:
            original = machine.file_system.export_volume()
            reversal = functools.partial(self._swap_volume, machine, original, "volume_returned")
            self._reversals.append(reversal)
        machine.file_system.mount_volume(volume)

    def _start_successor(self, machine: Machine, volume: Volume, *, is_provable: bool) -> None:
        is_reversible = not self.budget.may_hide_damage(machine)
        is_provable &= not self.budget.is_cumulative
        if machine.is_offline or not self.budget.try_damage(machine, is_provable=is_provable):
            return
        self._cluster.record_event("cloned" if volume.files else "replaced", machine.host)
        if not machine.kernel.commit_memory.get_epoch():  # it could take the name back, once
            machine.kill_node()
        if volume.inode == machine.file_system.inode:
            self._cluster.cloned_names.add(machine.node_name)
        successor = self._cluster.add_machine(machine.node_name)
        successor.file_system.mount_volume(volume)
        duration_seconds = self.draw_duration(2)
        self.block([machine.replica_name], [METADATA_NAME], duration_seconds)
        if self._rng.random() < 0.8:
            self.block([successor.replica_name], [machine.replica_name], duration_seconds)
        successor.start()
        if is_reversible:
            self._reversals.append(functools.partial(self._return_to_machine, machine))

    def _return_to_machine(self, machine: Machine) -> None:
        current = self._cluster.nodes.get(machine.node_name)
        volume = machine.file_system.export_volume()
        if current and self.budget.try_swap(current, volume, is_reboot=True):
            self._cluster.reinstate_machine(machine)

    def _set_temporarily(self, target: object, name: str, value: float, normal: float) -> None:
        setattr(target, name, value)
        self._controller.call_later(self.draw_duration(), setattr, target, name, normal)

    def block(
        self,
        sources: list[str],
        targets: list[str],
        duration_seconds: float,
        message_kind: str | None = None,
        hold_probability: float = 0.5,
    ) -> None:
        if not self._is_active:
            return
        is_holding = self._rng.random() < hold_probability
        blockage = Blockage(frozenset(sources), frozenset(targets), is_holding, message_kind)
        self._cluster.record_event("blockage", (sources, targets, is_holding, message_kind))
        self._cluster.network.blockages.append(blockage)
        self._controller.call_later(duration_seconds, self._cluster.network.unblock, blockage)

    def split(self, left: list[Machine], right: list[Machine], duration_seconds: float) -> None:
        """Partition both ways. The metadata store is on the side of `right`."""
        left_names = list_process_names(left)
        right_names = [METADATA_NAME, *list_process_names(right)]
        self.block(left_names, right_names, duration_seconds)
        self.block(right_names, left_names, duration_seconds)

    def _operate(self, operation: Callable[[ClusterService], Awaitable[None]]) -> None:
        async def run_operation(service: ClusterService) -> None:
            try:
                await operation(service)
            except (ConflictError, NotFoundError, UnavailableError) as error:
                self._cluster.record_event(f"operation -> {error.code}")

        if ingress := self._workload.choose_machine().ingress:
            ingress.loop.create_task(run_operation(ingress.cluster))
