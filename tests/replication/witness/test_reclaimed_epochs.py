"""An old block device starts on a restored store that lacks the epoch which the device missed."""

import asyncio

import pytest

from tests.replication.witness.test_old_disks import reboot_with_volume, take_provably_old_copy
from tests.replication.witness.test_store_loss import restore_and_catch_up
from tests.simulator import progress
from tests.simulator.home_steps import take_offline
from tests.simulator.script import RECORD, Script, run_script
from tests.simulator.store_faults import bring_online, recover_store


@pytest.mark.parametrize("start_count", [0, 1, 3])
def test_export_omits_no_record_of_an_old_device_and_a_deleted_log(start_count):
    """The old device starts `start_count` times before any node refuses the store."""

    async def steps(script: Script) -> None:
        cluster, (a, b, c) = script.cluster, script.list_replicas()
        old_volume = await take_provably_old_copy(a, has_missed_epoch=True)
        image = cluster.metadata.take_image()
        take_offline([c])
        assert await script.client.submit(a, [RECORD]) == "ok"
        assert await script.client.pin_run(a) == "ok"
        await asyncio.sleep(0.5)
        take_offline([a, b])
        restore_and_catch_up(script, image)
        intact_volume = b.file_system.export_volume()
        files = {k: v for k, v in intact_volume.files.items() if not k.startswith("log/")}
        a.file_system.mount_volume(old_volume)
        b.file_system.mount_volume(intact_volume._replace(files=files))
        for _ in range(start_count):
            take_offline([a])
            bring_online([a])
            await asyncio.sleep(0.5)
        bring_online([b, c])
        await progress.wait_until_resolved(
            lambda: "no refusal" if cluster.metadata.is_in_order() else None
        )
        bring_online([a])
        assert await recover_store(cluster)
        await asyncio.sleep(1)
        assert await script.client.export_records(c) == "unavailable"
        reboot_with_volume(b, intact_volume)

    run_script(steps)
