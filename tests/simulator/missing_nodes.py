"""The operator of a lost store whose nodes are down or damaged, and the return of their disks."""

import asyncio
from collections.abc import Collection

from msgspec.structs import replace

from tests.simulator import progress
from tests.simulator.checker import require_subset
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.disk import Volume
from tests.simulator.old_disks import read_witnessed_run
from tests.simulator.store_faults import (
    bring_online,
    is_store_accepted,
    list_missing_names,
    recover_store,
    restart_to_recover,
)
from tests.simulator.workload import Workload


class MissingNodesOperator:
    """Uses `--allow-missing-nodes` only after a recovery has rightly refused."""

    def __init__(self, cluster: Cluster, workload: Workload, damaged_names: list[str]) -> None:
        self.damaged_names = set(damaged_names)  # since the seed began
        self._cluster = cluster
        self._workload = workload
        self._rng = cluster.rng
        # By run ID: the acknowledged records that disks held when nodes were given up.
        self._archived_records: dict[str, set[bytes]] = {}
        self._logged_records: dict[str, set[bytes]] = {}

    async def recover_cluster(self) -> None:
        """Recover the store, serve without the machines that are offline, and let them return."""
        cluster, rng = self._cluster, self._rng
        offline_machines = [machine for machine in cluster.nodes.values() if machine.is_offline]
        can_recover = cluster.metadata.was_replaced and bool(cluster.list_online_machines())
        if offline_machines and can_recover and rng.random() < 0.8:
            has_given_up = await self.recover_store()
            if rng.random() < 0.7:
                await self._repeat_jobs()
            if has_given_up and rng.random() < 0.4:
                await self._serve_from_empty_disks(offline_machines)
        for machine in rng.sample(offline_machines, len(offline_machines)):
            bring_online([machine])
            await self._workload.send_requests(rng.choice((0, 0, 0.3)))
        await self.recover_store()

    def check_only_copies(self) -> None:
        """Giving up nodes permits no deletion. Accepting a run's loss gives up its logs."""
        contents = [
            content
            for file_system in (machine.file_system for machine in self._cluster.machines)
            for content in (*file_system.take_snapshot().values(), *file_system.displaced_contents)
        ]
        contents += self._cluster.bucket.list_undeleted_contents()
        for run_id, records in self._archived_records.items():
            checker = self._cluster.checker.runs[run_id]
            if not checker.may_lose_logs:
                records = records | self._logged_records[run_id]
            if not checker.may_be_deleted:
                kept = _find_records(records, contents)
                require_subset(records, kept, f"the only copy of records of {run_id} was deleted")

    async def recover_store(self) -> bool:
        """Returns whether nodes were given up."""
        cluster = self._cluster
        if await recover_store(cluster, self.damaged_names):
            return False
        cluster.record_event("allow_missing_nodes")
        missing_names = list_missing_names(cluster, self.damaged_names)
        may_lack_majority = len(missing_names) > cluster.options.replication_factor // 2
        self._note_copies()
        cluster.start_task(self._replace_diverged_disks())
        is_undecidable = bool(missing_names) and cluster.event_counts["undecidable_recovery"] > 0
        await force_recovery(
            cluster, missing_names, may_lose_facts=may_lack_majority or is_undecidable
        )
        return True

    def _note_copies(self) -> None:
        archives, logs = self._cluster.bucket.list_undeleted_contents(), []
        for machine in self._cluster.nodes.values():
            machine.file_system.displaced_contents.clear()
            files = machine.file_system.take_snapshot() if not machine.may_be_corrupt else {}
            archives += [content for path, content in files.items() if path.endswith(".archive")]
            if machine.is_offline:
                logs += [content for path, content in files.items() if path.endswith(".segment")]
        for run_id, checker in self._cluster.checker.runs.items():
            records = {*checker.known.records, *checker.known.late_records}
            self._archived_records[run_id] = _find_records(records, archives)
            self._logged_records[run_id] = _find_records(records, logs)

    async def _replace_diverged_disks(self) -> None:
        """Keep each disk that refuses to rejoin, and start its node on an empty one."""
        while True:
            await asyncio.sleep(0.2)
            for machine in self._cluster.list_online_machines():
                if "went on without this disk" in str(machine.exit_error):
                    self._cluster.record_event("diverged_disk", machine.host)
                    machine.exit_error = None
                    self._mount_empty_disk(machine)
                    machine.start()

    def _mount_empty_disk(self, machine: Machine) -> None:
        self._cluster.record_event("replaced_missing_disk", machine.host)
        self.damaged_names.add(machine.node_name)
        self._cluster.damaged_names.add(machine.node_name)
        machine.lose_power()
        label = f"replacement {self._cluster.event_counts['replaced_missing_disk']}"
        machine.file_system.mount_volume(Volume({}, label, label))

    async def _repeat_jobs(self) -> None:
        await asyncio.gather(*map(self._workload.repeat_job, self._workload.clients))

    async def _serve_from_empty_disks(self, machines: list[Machine]) -> None:
        """Replace the disks and accept the losses. Then stop the nodes, and put the disks back."""
        volumes = [machine.file_system.export_volume() for machine in machines]
        for machine in machines:
            self._mount_empty_disk(machine)
        bring_online(machines)
        await asyncio.sleep(1)
        machine = self._workload.choose_machine()
        await asyncio.gather(*(client.accept_loss(machine) for client in self._workload.clients))
        await asyncio.sleep(1)
        await self._repeat_jobs()
        await progress.stop_machines(machines, is_reboot=self._cluster.rng.random() < 0.5)
        for machine, volume in zip(machines, volumes, strict=True):
            machine.file_system.mount_volume(volume)


async def force_recovery(
    cluster: Cluster, missing_names: Collection[str] = (), *, may_lose_facts: bool
) -> None:
    """Recover from the online machines, with `--allow-missing-nodes` for that one recovery."""
    for checker in cluster.checker.runs.values():
        checker.may_have_loss = True
    machines = cluster.list_online_machines()
    kept_machines = [machine for machine in machines if machine.node_name not in missing_names]
    kept_copies = {
        run_id: [copy for m in kept_machines if (copy := read_witnessed_run(m, run_id))]
        for run_id in cluster.checker.runs
    }
    for machine in machines:
        machine.settings = replace(machine.settings, allow_missing_nodes=True)
        restart_to_recover(machine)
    await progress.wait_until_resolved(
        lambda: None if is_store_accepted(cluster) else "no recovery with allow_missing_nodes"
    )
    for run_id, copies in kept_copies.items() if may_lose_facts else ():
        cluster.checker.runs[run_id].abandon_lost_facts(copies)
    for machine in machines:
        machine.settings = replace(machine.settings, allow_missing_nodes=False)
        machine.start()


def _find_records(records: set[bytes], contents: list[bytes]) -> set[bytes]:
    """Every simulated file holds its records uncompressed."""
    return {record for record in records if any(record in content for content in contents)}
