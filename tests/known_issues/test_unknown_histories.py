"""A cluster cannot tell whether its etcd is current, or whether a silent copy still exists."""

import asyncio

from forkline.archives.tier.object_holds import Hold
from forkline.metadata.model import encode_value
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.object_store import LAYOUT
from tests.simulator.steps import RUN_ID, delete_files, start_machines
from tests.simulator.unchecked_steps import create_sealed_run, delete_run, get_run, simulate


@xfail_with_trigger(
    "without a majority of the home group, a current etcd looks like a restored one"
)
def test_sealed_run_with_a_current_store_and_an_archive_has_no_lost_disks(has_trigger):
    async def steps(cluster):
        survivor, *others = cluster.machines
        await create_sealed_run(survivor)
        await asyncio.sleep(5)
        emptied = others if has_trigger else others[:1]
        for machine in emptied:
            delete_files(machine, "")
        await start_machines(emptied)
        lost_disks = (await get_run(survivor)).lost_disks
        assert_correct(not lost_disks, lost_disks)

    simulate(steps)


@xfail_with_trigger("a copy that has not renewed its hold for a day looks like a discarded one")
def test_original_keeps_the_archives_of_a_stopped_restored_copy(has_trigger):
    """The test writes the hold as the copy did before it stopped."""

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        await asyncio.sleep(5)
        hold = Hold(0.0 if has_trigger else 10.0**11)
        cluster.bucket.objects[f"{LAYOUT.hold_directory}/{'a' * 32}-n0"] = encode_value(hold)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(10)
        assert_correct(cluster.bucket.list_archive_keys(), "the copy's only archive is deleted")

    simulate(steps, archive_cache_bytes=0)
