"""The fault schedule, and composite faults that aim at the protocol's narrow races."""

import asyncio
import functools
from collections.abc import Callable

from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.faults import FaultInjector, list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.store_faults import StoreFaults
from tests.simulator.workload import Workload

Fault = Callable[[Machine], None]

# Protocol steps at which a triggered fault strikes the machine that takes the step.
TRIGGER_EVENTS = (
    *("receive Append", "reply Append", "reply ListBatches", "reply StoreBatches"),
    *(
        "send ListBatches",
        "send StoreBatches",
        "send Locate",
        "send ListStreams",
        "send FetchBatches",
    ),
    *("send ReadArchive", "reply CheckArchive", "send ApplyRun", "commit"),
    *("send WitnessRuns", "reply WitnessRuns", "send ListCopies"),
    *("receive ComputeDocument", "reply ComputeDocument", "reply ReadExport", "send BuildArchive"),
    *("rename archive", "rename spare", "rename segment"),
)
OBJECT_TRIGGER_EVENTS = ("write object", "read object", "delete object") * 4


class FaultSchedule:
    """Each seed enables a random subset of the faults, since one fault often masks another."""

    def __init__(self, cluster: Cluster, workload: Workload, faults: FaultInjector) -> None:
        self._cluster = cluster
        self._workload = workload
        self._faults = faults
        self.store_faults = StoreFaults(cluster, workload, faults)
        self._rng = cluster.rng
        self._call_later = cluster.controller.call_later

    async def run(self, fault_name: str | None, *, is_only_fault: bool) -> None:
        """Inject faults until this task is cancelled. `fault_name` replaces the composite ones."""
        rng, network = self._rng, self._cluster.network
        network.loss_probability = rng.choice((0, 0, 0, 0.01, 0.08))
        network.duplicate_probability = rng.choice((0, 0.02, 0.1))
        network.straggler_probability = rng.choice((0, 0, 0.01, 0.08))
        self._cluster.metadata.ambiguity_probability = rng.choice((0, 0.1, 0.4))
        single_faults, composite_faults = self._list_single_faults(), self._list_composite_faults()
        enabled_faults = rng.sample(single_faults, rng.choice((0, 1, 2, 4, 8, len(single_faults))))
        enabled_faults += [self.store_faults.shift_clock] * (rng.random() < 0.1)
        if is_only_fault:
            enabled_faults.clear()
            network.loss_probability = network.straggler_probability = 0
        enabled_faults += self._require_fault(fault_name) if fault_name else self._choose_faults()
        events = TRIGGER_EVENTS + OBJECT_TRIGGER_EVENTS * self._cluster.has_object_store()
        interval_seconds = rng.choice((0.08, 0.2, 0.4))
        while True:
            await asyncio.sleep(rng.expovariate(1 / interval_seconds))
            machine = rng.choice(list(self._cluster.nodes.values()))
            self._faults.take_snapshot(machine)
            self.store_faults.take_image()
            fault = rng.choice(enabled_faults)
            if rng.random() < 0.35:
                max_delay_seconds = rng.choice((0, 0.003, 0.02))
                trigger = functools.partial(self._faults.inject_later, max_delay_seconds, fault)
                self._cluster.triggers[rng.choice(events)] = trigger
            else:
                self._faults.inject(fault, machine)
                if fault in composite_faults and rng.random() < 0.7:
                    await asyncio.sleep(0.4)  # lets it finish undisturbed

    def wipe_during_append(self, _: Machine) -> None:
        """Lose the first copy of a batch, and then deliver the copy that completes a quorum."""
        client, (first, last, *others) = self._workload.choose_group()
        writer = self._rng.choice([last, *others])
        self._faults.block([writer.ingress_name], [last.replica_name], 0.3, "Append", 1)
        self._block_appends(writer, others[: len(others) // 2 + 1])
        holders = [last, *others[len(others) // 2 + 1 :]]
        self._cluster.triggers["reply Append"] = lambda _: self._faults.inject_later(
            0, self._faults.wipe_disk, first
        )
        submission = self._workload.submit_records(client, writer)
        submission.add_done_callback(lambda _: self._read_without(client, holders, 0))

    def cut_power_after_acknowledgement(self, _: Machine) -> None:
        """Cut all power as soon as a batch is acknowledged, while the disks are slow."""
        client, group = self._workload.choose_group()
        for machine in group:
            self._faults.slow_disk(machine)
        submission = self._workload.submit_records(client, self._workload.choose_machine())
        submission.add_done_callback(
            lambda _: self._faults.inject(self._faults.cut_all_power, group[0])
        )

    def damage_after_acknowledgement(self, _: Machine) -> None:
        """Acknowledge a batch on a bare majority, and damage one of its holders at once."""
        client, group = self._workload.choose_group()
        faults, writer = self._faults, self._workload.choose_machine()
        self._block_appends(writer, group[len(group) // 2 + 1 :])
        fault = self._rng.choice((faults.roll_back_stopped, faults.roll_back_disk, faults.flip_bit))

        def damage_holder(_: object) -> None:
            faults.inject(fault, group[0])
            self._read_without(client, group[1 : len(group) // 2 + 1], 0.15)

        self._workload.submit_records(client, writer).add_done_callback(damage_holder)

    def abandon_append(self, _: Machine) -> None:
        """Leave a batch on one replica, and read with and then without that replica."""
        client, (holder, *others) = self._workload.choose_group()
        writer = self._workload.choose_machine()
        self._block_appends(writer, others)
        self._workload.submit_records(client, writer)
        self._call_later(0.02, self._read_without, client, others[:1], 0)
        self._call_later(0.1, self._read_without, client, [holder], 0)

    def restart_after_fence(self, _: Machine) -> None:
        """Restart a fenced replica, while a minority and a writer have missed the seal."""
        client, (restarted, *others) = self._workload.choose_group()
        writer = self._workload.choose_machine()
        uninformed, informed = others[: len(others) // 2], others[len(others) // 2 :]

        async def seal_and_restart() -> None:
            await self._workload.submit_records(client, writer)
            self._hide_fences(uninformed, "reply list", "reply get")
            self._block_requests(others, "CheckArchive", 0.5)
            await client.seal(self._workload.choose_machine(), allow_incomplete=True)
            self._faults.inject(self._faults.restart_replica, restarted)
            self._hide_fences([restarted])
            self._block_appends(writer, informed)
            self._workload.submit_records(client, writer)

        self._cluster.controller.create_task(seal_and_restart())

    def race_seals_unevenly(self, _: Machine) -> None:
        """Seal while a batch is on one replica, so that the sealers choose different sets."""
        client, (_, *others) = self._workload.choose_group()
        writer = self._workload.choose_machine()
        self._block_appends(writer, others)
        self._workload.submit_records(client, writer)
        self._workload.race_seals(client)

    def replace_behind_partition(self, _: Machine) -> None:
        """Replace a machine that is running, and that still reaches some of its peers."""
        _, (replaced, *others) = self._workload.choose_group()
        self._replace_and_split([replaced], others[: len(others) // 2])

    def replace_majority(self, _: Machine) -> None:
        """Replace a majority whose old processes still reach each other."""
        client, group = self._workload.choose_group()
        self._replace_and_split(group[: len(group) // 2 + 1], [])
        self._call_later(0.2, self._workload.submit_records, client, group[0])
        self._call_later(0.3, lambda: client.get_result(self._cluster.machines[-1]))

    def delete_behind_partition(self, _: Machine) -> None:
        """Pin or delete a run while some of its nodes, or their old processes, are cut off."""
        rng, workload = self._rng, self._workload

        async def change_and_request() -> None:
            client = workload.add_client()
            await client.create_run(workload.choose_machine())
            _, group = workload.choose_group(client)
            await asyncio.gather(*(workload.submit_records(client, machine) for machine in group))
            if rng.random() < 0.4:
                await client.seal(group[0], allow_incomplete=True)
            old_side = group[: rng.randint(1, len(group) // 2 + 1)]
            replaced_count = rng.randint(0, len(old_side))
            replaced, uninformed = old_side[:replaced_count], old_side[replaced_count:]
            self._faults.inject(lambda _: self._replace_and_split(replaced, uninformed), group[0])
            await asyncio.sleep(rng.choice((0, 0.1, 0.4)))
            machines = [machine for machine in self._cluster.machines if machine not in old_side]
            await rng.choice((client.pin_run, *[client.delete_run] * 3))(rng.choice(machines))
            for machine in old_side:
                workload.submit_records(client, machine)
                client.get_result(machine)
                client.get_run(machine)

        self.store_faults.start_task(change_and_request)

    def remove_majority(self, _: Machine) -> None:
        """Destroy and remove a majority of a run's nodes, or all. Add nodes if too few remain."""
        _, group = self._workload.choose_group()
        for machine in group[: self._rng.randint(len(group) // 2 + 1, len(group))]:
            if len(self._cluster.nodes) <= self._cluster.options.replication_factor:
                self._faults.add_node(machine)
            self._faults.inject_later(0.3, self._faults.remove_node, machine)

    def damage_majority(self, _: Machine) -> None:
        """Acknowledge a batch on a bare majority, damage all its holders, and perhaps undo that."""
        client, group = self._workload.choose_group()
        faults, writer = self._faults, self._workload.choose_machine()
        holders, others = group[: len(group) // 2 + 1], group[len(group) // 2 + 1 :]
        kinds = (faults.wipe_disk, faults.roll_back_disk, faults.roll_back_stopped)
        kinds += (faults.remove_segment,)
        self._block_appends(writer, others)
        self._block_requests(others, "reply FetchBatches", 0.6)
        for holder in holders:
            faults.take_snapshot(holder)

        def damage_holders(_: object) -> None:
            for holder in holders:
                faults.inject_later(0.02, self._rng.choice(kinds), holder)
                self._call_later(0.1, holder.start)
                if self._rng.random() < 0.5:
                    self._call_later(0.6, faults.inject, faults.revert_damage, holder)
            self._read_without(client, [], 0.3)

        self._workload.submit_records(client, writer).add_done_callback(damage_holders)

    def restart_in_outage(self, _: Machine) -> None:
        """Cut some of a run's replicas off from the store, and restart them during a seal."""
        rng, faults = self._rng, self._faults
        _, group = self._workload.choose_group()
        isolated = group[: rng.randint(1, len(group))]
        faults.block([m.replica_name for m in isolated], [METADATA_NAME], rng.uniform(0.5, 2.5))
        for machine in isolated * 2:
            faults.inject_later(1.5, faults.restart_replica, machine)
        event = rng.choice(("reply ListBatches", "reply ListStreams", "reply Append"))
        restart = functools.partial(faults.inject_later, 0, faults.restart_replica)
        self._call_later(0.4, self._cluster.triggers.__setitem__, event, restart)
        if rng.random() < 0.3:
            self._call_later(0.4, faults.inject, self.race_seals_unevenly, group[0])

    def silence_node(self, machine: Machine) -> None:
        """Keep a node from answering, often for long enough that the others replace it."""
        self._faults.silence_machine(machine, self._rng.uniform(0.2, 4))

    def flap_node(self, machine: Machine) -> None:
        """Let a node return and fall silent again, at about the times of its replacement."""
        delay_seconds = 0.0
        for _ in range(4):
            duration_seconds = self._rng.uniform(0.1, 1.2)
            self._call_later(delay_seconds, self._faults.silence_machine, machine, duration_seconds)
            delay_seconds += duration_seconds + self._faults.draw_duration(0.5)

    def _choose_faults(self) -> list[Fault]:
        """Return composite and store faults, and set the budget for them before any damage."""
        rng, budget = self._rng, self._faults.budget
        faults = rng.sample(self._list_composite_faults(), rng.choice((1, 1, 2, 3)))
        if budget.allows_majority:
            faults.append(rng.choice(self._list_majority_faults()))
        if self._cluster.has_early_replacements():
            faults.append(rng.choice((self.silence_node, self.flap_node)))
        budget.is_cumulative = rng.random() < 0.35
        if budget.is_cumulative:
            weights = self.store_faults.get_fault_weights()
            faults += rng.choices(list(weights), list(weights.values()), k=3)
        return faults

    def _require_fault(self, name: str) -> list[Fault]:
        budget, store_faults = self._faults.budget, self.store_faults
        weights, majority_faults = store_faults.get_fault_weights(), self._list_majority_faults()
        faults = (*self._list_single_faults(), *self._list_composite_faults(), *weights)
        faults += (self.delete_behind_partition, self.silence_node, self.flap_node)
        faults += (self._faults.stall_disk, self._faults.fail_reads, self._faults.add_bad_sector)
        fault = {fault.__name__: fault for fault in (*faults, *majority_faults)}[name]
        budget.is_cumulative = fault in weights
        budget.allows_majority |= fault in majority_faults
        budget.allows_majority |= fault == store_faults.replace_store_and_damage_majority
        return [fault] * 3

    def _list_majority_faults(self) -> list[Fault]:
        return [self.damage_majority, self.replace_majority, self.remove_majority]

    def _replace_and_split(self, replaced: list[Machine], uninformed: list[Machine]) -> None:
        for machine in replaced:
            self._rng.choice((self._faults.replace_machine, self._faults.clone_machine))(machine)
        old_side = replaced + uninformed
        new_side = [machine for machine in self._cluster.machines if machine not in old_side]
        self._faults.split(old_side, new_side, 1.0)

    def _list_single_faults(self) -> list[Fault]:
        f = self._faults
        return [
            *(f.kill_process, f.kill_reducer, f.cut_power, f.cut_all_power),
            *(f.stop_cleanly, f.pause),
            *(f.interrupt_write, f.fail_write, f.slow_disk, f.fill_disk),
            *(f.wipe_disk, f.roll_back_disk, f.roll_back_stopped, f.flip_bit, f.replace_machine),
            *(f.remove_segment, f.roll_back_metadata_copy, f.clone_machine, f.revert_damage),
            *(f.block_links, f.split_network, f.block_metadata),
            *(f.add_node, f.drain_node, f.remove_node, f.start_scrub),
        ]

    def _list_composite_faults(self) -> list[Fault]:
        return [
            *(self.wipe_during_append, self.abandon_append, self.race_seals_unevenly),
            *(self.cut_power_after_acknowledgement, self.damage_after_acknowledgement),
            *(self.restart_after_fence, self.replace_behind_partition, self.restart_in_outage),
            *(self.damage_majority, self.replace_majority),
        ]

    def _block_appends(self, writer: Machine, targets: list[Machine]) -> None:
        target_names = [machine.replica_name for machine in targets]
        self._faults.block([writer.ingress_name], target_names, 0.6, "Append")

    def _block_requests(self, targets: list[Machine], kind: str, duration_seconds: float) -> None:
        sources = [METADATA_NAME, *list_process_names(self._cluster.machines)]
        self._faults.block(sources, [m.replica_name for m in targets], duration_seconds, kind)

    def _hide_fences(self, targets: list[Machine], *more_kinds: str) -> None:
        kinds = ("WitnessRuns", "ListBatches", "StoreBatches", "Locate", "ListStreams", "ApplyRun")
        for kind in (*kinds, *more_kinds):
            self._block_requests(targets, kind, 0.5)

    def _read_without(
        self, client: RunClient, excluded: list[Machine], delay_seconds: float
    ) -> None:
        """Keep `excluded` out of all read quorums for a while, and read after `delay_seconds`."""
        self._block_requests(excluded, "ListBatches", delay_seconds + 0.05)
        read = client.get_result
        if client.checker.known.is_sealed:
            read = functools.partial(client.export_records, late=True)
        self._call_later(delay_seconds, lambda: read(self._workload.choose_machine()))
