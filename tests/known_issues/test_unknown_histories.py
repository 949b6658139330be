"""Nothing shows which of two histories is current, or whether a silent cluster still exists."""

import asyncio
from unittest import mock

from forkline.archives.tier.backup_segments import SegmentName, list_segments
from forkline.archives.tier.object_holds import Hold
from forkline.metadata.model import encode_value
from tests.archives.tier.test_object_holds import start_as_copy
from tests.archives.tier.test_saved_pins import promote_cluster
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


@xfail_with_trigger("an original whose hold the bucket refuses looks like one that is gone")
def test_promoted_copy_leaves_the_archives_of_an_original_that_alone_cannot_write(has_trigger):
    """The test writes the original's hold after the copy's claim, unless that write is refused."""

    async def steps(cluster):
        machine, objects = cluster.machines[0], cluster.bucket.objects
        await create_sealed_run(machine)
        await start_as_copy(cluster)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        former_claim = objects[LAYOUT.claim_key]
        promotion = asyncio.create_task(promote_cluster(machine))
        while objects[LAYOUT.claim_key] == former_claim:
            await asyncio.sleep(0.01)
        if not has_trigger:
            objects[f"{LAYOUT.hold_directory}/former-owner-1"] = encode_value(Hold(10.0**11))
        await promotion
        await delete_run(machine)
        await asyncio.sleep(30)
        assert_correct(cluster.bucket.list_archive_keys(), "the original's only archive is deleted")

    simulate(steps, archive_cache_bytes=0)


@xfail_with_trigger("without a further pass, the names do not show which generation wrote last")
def test_changes_of_0_5_0_after_a_return_from_a_recovery_are_listed_first(has_trigger):
    """A name has the generation, the revision and the pass. The recovery began generation 1."""
    written_names = [(0, 10, 1), (1, 30, 2), (0, 20, 1 if has_trigger else 3)]
    keys = [f"runs/{SegmentName(*name).format_name(b'0')}" for name in written_names]
    store = mock.Mock(list_keys=mock.AsyncMock(return_value=sorted(keys)))
    (newest_name, newest_key), *_ = asyncio.run(list_segments(store, "runs"))
    assert_correct(newest_key == keys[-1], newest_name)
