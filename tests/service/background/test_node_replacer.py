"""The cluster replaces a node that stays silent, and gives up nothing that only that node holds."""

import asyncio
from unittest import mock

import pytest

from forkline.replication.witness.store_witness import Witness
from forkline.service import roster
from tests.simulator import progress
from tests.simulator.client import read_export
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.faults import list_process_names
from tests.simulator.metadata import METADATA_NAME
from tests.simulator.planted_bugs import PLANTED_BUGS
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    list_paths,
    seal_run,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    block_messages,
    create_run_with_roster,
    create_sealed_run,
    disconnect_store,
    get_cluster_status,
    get_outcome,
    get_stored_run,
    partition_machines,
    restart_with_settings,
    set_draining,
    simulate,
)

TIMEOUT_SECONDS = 5
REPLACEMENT_SECONDS = TIMEOUT_SECONDS + 15


def simulate_replacements(steps, node_count: int = 4, **options: object) -> None:
    simulate(steps, node_count, **{"replace_after_seconds": TIMEOUT_SECONDS} | options)


async def get_replacements(machine: Machine) -> dict[str, str]:
    """Return the state and the message of each replacement, by node name."""
    status = await get_cluster_status(machine)
    assert status.warnings == [replacement.message for replacement in status.replacements]
    return {r.name: f"{r.state}: {r.message}" for r in status.replacements}


async def count_records(machine: Machine, run_id: str = RUN_ID) -> int:
    return len(await call_ingress(machine, lambda i: read_export(i.runs, run_id, late=False)))


def list_replicas(cluster: Cluster) -> list[Machine]:
    return [cluster.nodes[name] for name in get_stored_run(cluster).primary_stream.replicas]


def list_others(cluster: Cluster, *excluded: Machine) -> list[Machine]:
    return [machine for machine in cluster.machines if machine not in excluded]


def heal_network(cluster: Cluster) -> None:
    for blockage in list(cluster.network.blockages):
        cluster.network.unblock(blockage)


async def assert_full_membership(cluster: Cluster) -> None:
    await asyncio.sleep(5)
    await progress.wait_for_status(cluster)
    assert progress.list_nodes(cluster, "member") == sorted(cluster.nodes)
    assert await get_replacements(cluster.machines[0]) == {}


def test_runs_survive_the_loss_of_all_their_nodes_in_turn(monkeypatch):
    monkeypatch.setattr(roster, "pack_raw_batch", b"".join)

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0], "sealed")
        await create_run_with_roster(cluster.machines[0])
        destroyed = list_replicas(cluster)
        survivor = list_others(cluster, *destroyed)[0]
        for index, machine in enumerate(destroyed):
            await submit_records(survivor, [index])
            machine.lose_power()
            await asyncio.sleep(TIMEOUT_SECONDS - 1)
            assert (await get_replacements(survivor))[machine.node_name].startswith("waiting")
            await asyncio.sleep(REPLACEMENT_SECONDS)
            assert (await get_replacements(survivor))[machine.node_name].startswith("removed")
            assert (await get_cluster_status(survivor)).is_healthy
        assert (await count_records(survivor), await count_records(survivor, "sealed")) == (3, 1)
        assert get_stored_run(cluster).lost_disks == []

    simulate_replacements(steps, 6, zone_count=3)


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("fault", ["power", "pause", "partition", "inbound_firewall"])
def test_replaced_node_rejoins_by_itself(fault, is_removed):
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await submit_records(cluster.machines[0], [0])
        silent = list_replicas(cluster)[0]
        others = list_others(cluster, silent)
        if not is_removed:
            names = list_process_names(cluster.machines)
            block_messages(cluster, names, names, "ReadArchive")
        if fault == "power":
            silent.lose_power()
        elif fault == "partition":
            partition_machines(cluster, [silent], others)
        elif fault == "pause":
            for loop in silent.list_loops():
                loop.pause(2 * REPLACEMENT_SECONDS, cluster.controller)
        else:
            for kind in "Ping", "GetStatus":
                block_messages(cluster, list_process_names(others), [silent.replica_name], kind)
        await asyncio.sleep(2 * REPLACEMENT_SECONDS)
        assert cluster.event_counts["drained_automatically"] == 1
        assert cluster.event_counts["removed_automatically"] == is_removed
        assert not cluster.event_counts["rejoined"]
        heal_network(cluster)
        silent.start()
        await assert_full_membership(cluster)
        await submit_records(silent, [1])
        assert await count_records(silent) == 2

    simulate_replacements(steps)


@pytest.mark.parametrize(
    ("options", "silent_indexes", "reason"),
    [
        ({"node_count": 3}, [2], "add a node"),
        ({"node_count": 5, "replication_factor": 5}, [2], "add a node"),
        ({"node_count": 6}, [2, 5], "2 of 6 nodes are silent"),
        ({"node_count": 8, "zone_count": 4}, [1, 5], "all 2 nodes of zone z1"),
        ({"node_count": 9}, [1, 2], "no majority of the group"),
    ],
)
def test_status_says_why_no_node_is_replaced(options, silent_indexes, reason):
    async def steps(cluster):
        await create_run(cluster.machines[0])
        machines = list_replicas(cluster) if "group" in reason else cluster.machines
        for index in silent_indexes:
            machines[index].lose_power()
        await asyncio.sleep(2 * TIMEOUT_SECONDS)
        messages = (await get_replacements(machines[0])).values()
        assert [m.startswith("blocked") and reason in m for m in messages] == [True] * len(
            silent_indexes
        )
        assert not cluster.event_counts["drained_automatically"]

    simulate_replacements(steps, **options)


def test_two_nodes_of_different_groups_are_both_replaced():
    async def steps(cluster):
        for index in range(6):
            await create_sealed_run(cluster.machines[0], f"sealed-{index}")
        await create_run(cluster.machines[0])
        first, survivor, _ = replicas = list_replicas(cluster)
        second = list_others(cluster, *replicas)[0]
        for machine in first, second:
            machine.lose_power()
        await asyncio.sleep(REPLACEMENT_SECONDS)
        assert {*progress.list_nodes(cluster, "removed")} == {first.node_name, second.node_name}
        assert (await get_cluster_status(survivor)).is_healthy

    simulate_replacements(steps, 9)


def test_minority_with_fast_clocks_replaces_no_node():
    async def steps(cluster):
        *fast, _, _, target = cluster.machines
        await restart_with_settings(fast, replace_after_seconds=0.1)
        for machine in cluster.machines:
            machine.clock_offset_seconds = 86_400
        partition_machines(cluster, fast, [target])
        await asyncio.sleep(2 * TIMEOUT_SECONDS)
        for _ in range(4):  # The others count only consecutive silence.
            target.kill_node()
            await asyncio.sleep(TIMEOUT_SECONDS - 1)
            target.start()
            await asyncio.sleep(1)
        for loop in (loop for machine in cluster.machines for loop in machine.list_loops()):
            loop.pause(100 + 2 * loop.name.startswith(target.host), cluster.controller)
        await asyncio.sleep(105)
        assert not cluster.event_counts["drained_automatically"]

    simulate_replacements(steps, 5)


def test_timeout_of_zero_replaces_no_node():
    async def steps(cluster):
        cluster.machines[-1].lose_power()
        await asyncio.sleep(30)
        assert await get_replacements(cluster.machines[0]) == {}
        assert not cluster.event_counts["drained_automatically"]

    simulate_replacements(steps, replace_after_seconds=0)


def test_node_with_the_only_archive_is_not_removed():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        await asyncio.sleep(3)
        holder, *others = list_replicas(cluster)
        holder.lose_power()
        for machine in others:
            for path in list_paths(machine, ".archive"):
                del machine.file_system.files[path]
        await asyncio.sleep(REPLACEMENT_SECONDS)
        assert (
            "may still count on its copies" in (await get_replacements(machine))[holder.node_name]
        )
        holder.start()
        await assert_full_membership(cluster)
        assert await count_records(machine) == 1

    simulate_replacements(steps)


def test_undetected_rollback_of_one_disk_during_a_replacement_loses_no_record():
    async def steps(cluster):
        await create_run(cluster.machines[0])
        await submit_records(cluster.machines[0], [0])
        await asyncio.sleep(1)
        silent, rolled_back, lagging = list_replicas(cluster)
        names = list_process_names(cluster.machines)
        for kind in "Append", "reply FetchBatches":
            block_messages(cluster, names, [lagging.replica_name], kind)
        block_messages(cluster, names, names, "GetLoad")  # delays the evacuation
        block_messages(cluster, [rolled_back.replica_name], [METADATA_NAME], "commit")
        volume = rolled_back.file_system.export_volume()
        await submit_records(silent, [1])
        silent.kill_node()
        await asyncio.sleep(TIMEOUT_SECONDS + 3)
        assert silent.node_name not in progress.list_nodes(cluster, "member")
        rolled_back.lose_power()
        rolled_back.file_system.mount_volume(volume)
        heal_network(cluster)
        rolled_back.start()
        await asyncio.sleep(10)
        await get_outcome(seal_run(lagging))
        silent.start()
        await assert_full_membership(cluster)
        assert await count_records(lagging) == 2, "an acknowledged record is lost"

    simulate_replacements(steps)
    with (
        PLANTED_BUGS["remove_silent_node_without_drain"](),
        mock.patch("tests.simulator.cluster.check_replacement", return_value=None),
        pytest.raises(AssertionError, match="record is lost"),
    ):
        simulate_replacements(steps)


def test_operator_overrides_a_replacement():
    async def steps(cluster):
        first, *others, silent = cluster.machines
        partition_machines(cluster, [silent], [first, *others])
        await asyncio.sleep(REPLACEMENT_SECONDS)
        assert progress.list_nodes(cluster, "removed") == [silent.node_name]
        await call_ingress(first, lambda ingress: ingress.cluster.remove_node(silent.node_name))
        heal_network(cluster)
        await set_draining(first, others[0].node_name, True)
        others[0].lose_power()
        await asyncio.sleep(REPLACEMENT_SECONDS)
        others[0].start()
        await asyncio.sleep(3)
        assert progress.list_nodes(cluster, "removed") == [silent.node_name]
        assert progress.list_nodes(cluster, "draining") == [others[0].node_name]
        assert await get_replacements(first) == {}

    simulate_replacements(steps, 5)


def test_replacement_waits_for_the_store_but_not_for_one_controller():
    async def steps(cluster):
        outage = disconnect_store(cluster, cluster.machines)
        disconnect_store(cluster, cluster.machines[:1])
        cluster.machines[-1].lose_power()
        await asyncio.sleep(2 * TIMEOUT_SECONDS)
        cluster.network.unblock(outage)
        await asyncio.sleep(REPLACEMENT_SECONDS)
        assert cluster.event_counts["drained_automatically"] == 1

    simulate_replacements(steps, 6)


def test_joining_node_becomes_ready_if_its_first_sweep_ends_after_the_handoff(monkeypatch):
    update_header = Witness.update_header

    async def delay_outdated_slots(self, **fields):
        if not any(fields.get("copied_slots", [1])):
            await asyncio.sleep(3)
        await update_header(self, **fields)

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        monkeypatch.setattr(Witness, "update_header", delay_outdated_slots)
        cluster.add_node()
        await assert_full_membership(cluster)

    simulate(steps, 5)
