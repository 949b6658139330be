"""Damage to the WAL that an earlier release has left does not roll its table back."""

import asyncio
from contextlib import suppress

import pytest

from forkline.errors import CorruptDataError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_recovery_faults import delete_files, recover_store, start_machines
from tests.simulator.test_upgrade_admission import imitate_earlier_release, roll_back_pin
from tests.simulator.unchecked_steps import get_outcome, get_run, simulate, stop_cleanly
from tests.storage.test_sqlite_wal import build_files, scan_files


@xfail_with_trigger("a damaged last transaction has the same bytes as one that a crash has torn")
def test_damaged_last_transaction_is_detected(tmp_path, has_trigger):
    database, wal, used_bytes = build_files(tmp_path, is_reused=True)
    content = bytearray(wal)
    content[used_bytes - 1] ^= has_trigger
    with suppress(CorruptDataError):
        rows = scan_files(tmp_path, database, content)
        assert_correct(rows == {"run": b"sealed"}, rows)


@xfail_with_trigger("0.3.0 stored no write count that shows a table without its last transaction")
@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "stopped"])
def test_upgrade_on_a_rolled_back_table_and_an_empty_disk_loses_no_pin(
    monkeypatch, is_killed, has_trigger
):
    async def steps(cluster):
        _, holder, outdated = cluster.machines
        await roll_back_pin(cluster, is_killed=is_killed)
        if has_trigger:
            delete_files(holder, "")
        monkeypatch.undo()
        await start_machines(cluster.machines)
        await asyncio.sleep(3)
        if outdated.ingress and await get_outcome(get_run(outdated)) == "ok":
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)
        if not has_trigger:  # The nodes have noticed the restored store.
            await stop_cleanly(cluster.machines)
            await recover_store(cluster, cluster.metadata.take_image())
            assert (await get_run(outdated)).is_pinned

    imitate_earlier_release(monkeypatch)
    simulate(steps)
