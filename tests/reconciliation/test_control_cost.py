"""The control plane's work follows changes, not the number of runs or nodes."""

import asyncio
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from unittest import mock

from msgspec.structs import replace

from forkline.archives import archive_schedule
from forkline.archives.archive_placement import rank_replicas
from forkline.errors import LimitExceededError
from forkline.metadata.registry import (
    ACTIVE_PREFIX,
    CHANGES_PREFIX,
    NODES_PREFIX,
    NOTIFICATIONS_PREFIX,
    RUNS_PREFIX,
)
from forkline.replication.witness.token_chain import TOKENS_PREFIX
from forkline.rpc.transport import Endpoint
from forkline.schema import RunConfig, RunFilter
from forkline.service.scaling.load_forecast import LoadForecast
from tests.simulator import progress, simulation
from tests.simulator.client import RunClient, start_request
from tests.simulator.cluster import Cluster, Ingress
from tests.simulator.cluster_client import ClusterClient
from tests.simulator.home_steps import build_client, list_groups
from tests.simulator.reducers import create_record
from tests.simulator.script import RECORD, Script, run_script
from tests.simulator.store_faults import list_holders


@contextmanager
def record_listed_prefixes(cluster: Cluster) -> Iterator[set[str]]:
    prefixes, list_prefix = set(), cluster.metadata.list_prefix

    def record_prefix(prefix, *arguments):
        prefixes.add(next(filter(prefix.startswith, (NOTIFICATIONS_PREFIX, TOKENS_PREFIX)), prefix))
        return list_prefix(prefix, *arguments)

    with mock.patch.object(cluster.metadata, "list_prefix", record_prefix):
        yield prefixes


async def open_runs(cluster: Cluster, run_count: int) -> list[RunClient]:
    clients = [RunClient(cluster, f"run-{index}", RunConfig()) for index in range(run_count)]
    for client in clients:
        assert await client.create_run(cluster.machines[0]) == "ok"
        assert await client.submit(cluster.machines[0], [create_record(client.run_id, 0)]) == "ok"
    return clients


async def finish_runs(cluster: Cluster, clients: list[RunClient]) -> None:
    await asyncio.gather(*(progress.finish_run(cluster, client) for client in clients))


def test_idle_nodes_list_no_runs_and_no_streams():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        clients = await open_runs(cluster, 6)
        await asyncio.sleep(4)
        cluster.triggers["send ListStreams"] = lambda _: surveys.append(True)
        surveys = []
        with record_listed_prefixes(cluster) as prefixes:
            await asyncio.sleep(5)
        assert (prefixes - {CHANGES_PREFIX}, surveys) == ({NOTIFICATIONS_PREFIX}, [])
        await finish_runs(cluster, clients)
        assert surveys

    run_script(steps, node_count=6)


def test_list_and_restart_do_not_scan_the_store():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        home = list_groups(cluster)[0]
        home[0].kill_node()
        client = build_client(cluster, home)
        assert await client.create_run(home[1]) == "ok"
        assert await client.delete_run(home[1]) == "ok"
        with record_listed_prefixes(cluster) as prefixes:
            home[0].start()
            await asyncio.sleep(2)
            run_filter = RunFilter(state="deleted", order="newest")
            assert await ClusterClient(cluster).list_runs(home[0], run_filter) == "ok"
        prefixes.discard(CHANGES_PREFIX)  # has a fixed maximum size, and a compaction counts it
        assert prefixes == {ACTIVE_PREFIX, NODES_PREFIX, NOTIFICATIONS_PREFIX, TOKENS_PREFIX}
        assert home[0] in list_holders(cluster, client.run_id)

    run_script(steps, node_count=6)


def test_disk_from_before_cleared_notifications_is_filled_from_the_store():
    async def steps(script: Script) -> None:
        cluster, machine = script.cluster, script.cluster.machines[0]
        snapshot = machine.file_system.take_snapshot()
        client = RunClient(cluster, "created-later", RunConfig())
        assert await client.create_run(machine) == "ok"
        assert await client.delete_run(machine) == "ok"
        await asyncio.sleep(2)
        machine.kill_node()
        machine.file_system.restore_snapshot(snapshot)
        assert machine not in list_holders(cluster, client.run_id)
        with record_listed_prefixes(cluster) as prefixes:
            machine.start()
            await asyncio.sleep(2)
        assert RUNS_PREFIX in prefixes
        assert machine in list_holders(cluster, client.run_id)

    run_script(steps)


def test_silent_placer_neither_delays_creations_nor_receives_runs():
    async def steps(script: Script) -> None:
        cluster, silent = script.cluster, script.cluster.nodes["n0"]
        blockage = script.block(None, targets=[silent])
        await asyncio.sleep(4)
        clients = [RunClient(cluster, f"run-{index}", RunConfig()) for index in range(8)]
        for client, machine in zip(clients, cluster.machines[1:], strict=True):
            started_at = cluster.scheduler.now
            assert await client.create_run(machine) == "ok"
            assert cluster.scheduler.now - started_at < 0.1
        loads = Counter(name for c in clients for name in c.checker.stored.streams[0].replicas)
        assert "n0" not in loads
        assert max(loads.values()) <= 5
        script.unblock(blockage)
        await finish_runs(cluster, clients)

    run_script(steps, node_count=9)


def test_creations_fill_the_forecast_in_turn_although_the_placer_is_slow():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        await asyncio.sleep(4)
        idle, medium, busy = (
            tuple(sorted(m.settings.name for m in g)) for g in list_groups(cluster)
        )
        loads = dict.fromkeys(medium, 1500.0) | dict.fromkeys(busy, 20_000.0)

        async def send_forecasts(ingress: Ingress) -> str:
            for name in "n0", "n1", "n2":
                forecast = LoadForecast(loads, {}, 3000, [], {})
                await ingress.runs._context.transport.call(Endpoint(name), forecast, object, 1)
            return "ok"

        assert await start_request(cluster, cluster.machines[0], send_forecasts, "forecast") == "ok"
        clients = [RunClient(cluster, f"run-{index}", RunConfig()) for index in range(4)]
        assert await clients[0].create_run(cluster.machines[4]) == "ok"
        blockage = script.block(None, targets=[cluster.nodes["n0"]], is_holding=True)
        creation = clients[1].create_run(cluster.machines[5])
        await asyncio.sleep(0.1)
        script.unblock(blockage)
        assert await creation == "ok"
        for client in clients[2:]:
            assert await client.create_run(cluster.machines[6]) == "ok"
        groups = [client.checker.stored.streams[0].replicas for client in clients]
        assert groups == [idle, medium, idle, medium]
        await finish_runs(cluster, clients)

    run_script(steps, node_count=9)


def test_limit_counts_the_open_runs_of_concurrent_creations_on_any_node():
    async def steps(script: Script) -> None:
        cluster = script.cluster
        for machine in cluster.machines:
            machine.settings = replace(machine.settings, max_open_runs=3)
            await script.restart(machine)
        await asyncio.sleep(1)

        def create_run(index: int) -> asyncio.Future[str]:
            async def send_request(ingress: Ingress) -> str:
                try:
                    await ingress.runs.create_run(f"run-{index}", RunConfig())
                except LimitExceededError as error:
                    return error.code
                return "ok"

            return start_request(cluster, cluster.machines[index % 3], send_request, "create_run")

        outcomes = await asyncio.gather(*map(create_run, range(6)))
        assert Counter(outcomes) == {"ok": 2, "limit_exceeded": 4}
        script.block("ObtainArchive")  # a sealed run does not count while it awaits its archive
        assert await script.client.seal(cluster.machines[0]) == "ok"
        await asyncio.sleep(0.6)
        assert [await create_run(index) for index in (6, 7)] == ["ok", "limit_exceeded"]
        await finish_runs(
            cluster, [RunClient(cluster, i, RunConfig()) for i in cluster.checker.runs]
        )

    run_script(steps)


def test_unreachable_replica_loses_its_turn_to_build_an_archive(monkeypatch):
    key = archive_schedule, "BUILD_TAKEOVER_SECONDS"
    monkeypatch.setitem(simulation.REDUCED_CONSTANTS, key, archive_schedule.BUILD_TAKEOVER_SECONDS)

    async def steps(script):
        context = script.list_replicas()[0].ingress.runs._context
        names = rank_replicas(context, script.checker.stored.streams[0])
        builder, successor, _ = (script.cluster.nodes[name] for name in names)
        builder.kill_node()
        assert await script.client.submit(successor, [RECORD]) == "ok"
        assert await script.client.seal(successor) == "ok"
        await asyncio.sleep(archive_schedule.BUILD_TAKEOVER_SECONDS / 2)
        assert script.checker.stored.streams[0].state == "archived"
        builder.start()

    run_script(steps)
