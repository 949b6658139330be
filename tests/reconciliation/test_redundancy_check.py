"""The status passes only once every stream has as many intact copies as the replication factor."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.schema import RunConfig
from forkline.service import roster
from forkline.service.cluster_service import ClusterService
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.log import LOG_DIRECTORY
from tests.service.test_roster import CONFIG, ROSTER_RECORDS
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.disk_steps import read_problems
from tests.simulator.reducers import create_record
from tests.simulator.script import RECORD, Script, run_script


@pytest.fixture(autouse=True)
def store_simulated_rosters(monkeypatch):
    monkeypatch.setattr(roster, "pack_raw_batch", b"".join)


async def grow_cluster(cluster: Cluster, node_count: int) -> None:
    """Restart with `node_count` nodes and as many replicas, as `forkline cluster up` does."""
    await progress.stop_machines(list(cluster.nodes.values()))
    for index in range(len(cluster.nodes), node_count):
        cluster.add_machine(f"n{index}")
    for machine in cluster.nodes.values():
        machine.settings = replace(machine.settings, replication_factor=node_count)
    start_machines(list(cluster.nodes.values()))


def start_machines(machines: list[Machine]) -> None:
    for machine in machines:
        machine.is_offline = False
        machine.start()


def assert_copy_counts(cluster: Cluster, copy_count: int) -> None:
    members = progress.list_nodes(cluster, "member")
    for stream in progress.list_streams(cluster):
        assert len(set(stream.replicas).intersection(members)) >= copy_count, stream
        for name in stream.replicas if stream.state == "archived" else ():
            assert ArchiveStore.get_path(stream.stream_id) in cluster.nodes[name].file_system.files


@pytest.mark.parametrize(("old_count", "new_count"), [(1, 3), (2, 3), (3, 5)])
def test_every_kind_of_stream_follows_a_higher_replication_factor(old_count, new_count):
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.list_replicas()[0]
        assert await script.client.seal(machine) == "ok"
        assert await script.client.submit(machine, [RECORD]) == "run_sealed"
        client = RunClient(cluster, "open", CONFIG, ROSTER_RECORDS)
        assert await client.create_run(machine) == "ok"
        assert await client.submit(machine, [create_record("open", 0)]) == "ok"
        await grow_cluster(cluster, new_count)
        copies = script.block("ReadArchive")
        await asyncio.sleep(5)
        assert await read_problems(script)
        script.unblock(copies)
        await progress.wait_for_status(cluster)
        assert_copy_counts(cluster, new_count)
        await script.restart(machine, wipe=True)
        await progress.finish_run(cluster, client)

    run_script(steps, old_count, old_count)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_status_names_a_run_that_counts_on_a_removed_node(is_sealed):
    async def steps(script: Script) -> None:
        cluster = script.cluster
        if is_sealed:
            assert await script.client.seal(cluster.machines[0]) == "ok"
            await progress.wait_until_resolved(lambda: progress.find_unfinished_work(cluster))
            await asyncio.sleep(3)  # the archive can move to a node that joined later
        lost, other, _ = script.list_replicas()
        await progress.stop_machines([lost])
        del cluster.nodes[lost.node_name]
        repairs = script.block("GetLoad"), script.block("CheckArchive")
        await progress.complete_membership_changes(cluster, [lost.node_name])
        for _ in range(50):
            assert await read_problems(script)
            await asyncio.sleep(0.1)
        await script.restart(other)
        await asyncio.sleep(3)
        assert f"node {other.node_name} holds 1 runs" in " ".join(await read_problems(script))
        script.unblock(*repairs)
        await progress.wait_for_status(cluster)
        assert_copy_counts(cluster, 3)

    run_script(steps, 4)


def test_status_waits_for_the_records_that_a_stopped_node_has_missed():
    async def steps(script: Script) -> None:
        stopped, other, _ = script.list_replicas()
        await progress.stop_machines([stopped], is_reboot=False)
        assert await script.client.submit(other, [RECORD]) == "ok"
        fetches = script.block("FetchBatches")
        start_machines([stopped])
        for _ in range(50):
            assert (problems := await read_problems(script))
            await asyncio.sleep(0.1)
        assert f"node {stopped.node_name} holds 1 runs" in problems[0]
        script.unblock(fetches)
        await progress.wait_for_status(script.cluster)

    run_script(steps)


def test_run_that_cannot_be_evacuated_is_sealed_automatically():
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.list_replicas()[0]
        client = RunClient(cluster, "auto", RunConfig(expected_workers=1, auto_seal=True))
        assert await client.create_run(machine) == "ok"
        await grow_cluster(cluster, 5)
        script.block("GetLoad")
        await asyncio.sleep(3)
        assert await client.submit(machine, [create_record("auto", 0)]) == "ok"
        await asyncio.sleep(10)
        assert client.checker.stored.state == "sealed"

    run_script(steps)


def test_roster_stays_on_the_nodes_of_its_open_run():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        clients = [RunClient(cluster, f"r{index}", CONFIG, ROSTER_RECORDS) for index in range(4)]
        for client in clients:
            assert await client.create_run(cluster.nodes["n1"]) == "ok"
        for _ in range(3):
            cluster.add_node()
        await asyncio.sleep(5)
        assert (
            await progress.run_operation(cluster, ClusterService.set_draining, "n0", True) == "ok"
        )
        await asyncio.sleep(5)
        await progress.wait_for_status(cluster)
        for client in clients:
            run = client.checker.stored
            assert sorted(run.roster_stream.replicas) == sorted(run.primary_stream.replicas)
            await progress.finish_run(cluster, client)

    run_script(steps)


def test_sealed_run_whose_roster_precedes_its_primary_stream_gains_replicas():
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.list_replicas()[0]
        client = RunClient(cluster, "moved", CONFIG, ROSTER_RECORDS)
        assert await client.create_run(machine) == "ok"
        await grow_cluster(cluster, 3)
        await asyncio.sleep(5)
        await progress.wait_for_status(cluster)
        await progress.finish_run(cluster, client)
        await asyncio.sleep(5)
        run = client.checker.stored
        assert not run.is_active
        assert run.streams[1:3] == (run.roster_stream, run.primary_stream)
        await grow_cluster(cluster, 5)
        await asyncio.sleep(5)
        await progress.wait_for_status(cluster)
        assert_copy_counts(cluster, 5)

    run_script(steps, 1, 1)


def test_scrub_fails_while_a_node_does_not_answer():
    async def steps(script: Script) -> None:
        script.block("StartScrub", targets=script.list_replicas()[:1])
        outcome = await progress.run_operation(script.cluster, ClusterService.start_scrub)
        assert outcome == "unavailable"

    run_script(steps)


def test_damage_of_every_archive_outlives_a_restart_until_a_file_is_put_back():
    async def steps(script: Script) -> None:
        cluster, machines = script.cluster, script.list_replicas()
        assert await script.client.seal(machines[0]) == "ok"
        await progress.wait_until_resolved(lambda: progress.find_unfinished_work(cluster))
        path = ArchiveStore.get_path(script.checker.stored.primary_stream.stream_id)
        content = machines[0].file_system.files[path].durable
        for machine in machines:
            machine.file_system.sync_directory(LOG_DIRECTORY)  # or the freed segments may return
            file = machine.file_system.files[path]
            file.cached = file.durable = bytes(len(content))
        await progress.run_operation(cluster, ClusterService.start_scrub)
        await asyncio.sleep(3)
        await progress.stop_machines(machines)
        start_machines(machines)
        await asyncio.sleep(5)
        problems = await read_problems(script)
        assert sum("lacks the archives of 1 runs" in problem for problem in problems) == 3, problems
        await progress.stop_machines(machines[:1])
        file = machines[0].file_system.files[path]
        file.cached = file.durable = content
        start_machines(machines[:1])
        await progress.wait_for_status(cluster)

    run_script(steps)
