"""What the other nodes spend on a node that is down."""

import asyncio

from forkline.archives import archive_schedule
from forkline.archives.archive_placement import rank_replicas
from tests.simulator import simulation
from tests.simulator.script import RECORD, run_script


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
