"""The table of a killed earlier release may lack its last write, so it votes as after a reboot."""

import asyncio

import pytest

from tests.simulator.host import SimulatedHost
from tests.simulator.test_recovery_faults import start_machines
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    get_run,
    simulate,
    stop_cleanly,
)


@pytest.mark.parametrize("is_killed", [False, True])
def test_killed_node_votes_only_after_its_peers_have_checked_the_store(monkeypatch, is_killed):
    async def steps(cluster):
        first, second, third = cluster.machines
        monkeypatch.undo()  # later processes are of this release
        await create_sealed_run(first)
        if is_killed:
            first.kill_node()
        await stop_cleanly([second, third] if is_killed else cluster.machines)
        await start_machines([first, third])
        assert (await get_outcome(get_run(third))).startswith("unavailable" if is_killed else "ok")
        await start_machines([second])
        second.kill_node()
        await asyncio.sleep(1)
        assert await get_outcome(get_run(third)) == "ok"

    monkeypatch.setattr(SimulatedHost, "_derive_memory_name", lambda self: "")
    monkeypatch.setattr(SimulatedHost, "publish_memory", lambda self: None)
    simulate(steps)
