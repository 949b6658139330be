"""A majority of nodes on old copies of their files seals no run without its last records."""

from tests.known_issues.expected_failures import xfail_with_trigger
from tests.known_issues.test_replaced_disks import assert_seal_is_complete_or_refused
from tests.simulator.host import SimulatedHost
from tests.simulator.test_rolled_back_disks import roll_back_majority
from tests.simulator.unchecked_steps import simulate


@xfail_with_trigger("a process of 0.3.0 left no CommitMemory with which to compare a copy")
def test_seal_omits_no_record_after_an_upgrade_on_old_file_copies(monkeypatch, has_trigger):
    async def steps(cluster):
        monkeypatch.undo()  # later processes are of this release
        await roll_back_majority(cluster, is_block_copy=False, is_reboot=False)
        await assert_seal_is_complete_or_refused(cluster.machines[2], 10, may_refuse=True)

    if has_trigger:
        monkeypatch.setattr(SimulatedHost, "_derive_memory_name", lambda self: "")
        monkeypatch.setattr(SimulatedHost, "publish_memory", lambda self: None)
    simulate(steps)
