"""Damage to the WAL that an earlier release has left does not roll its table back."""

import asyncio
from contextlib import suppress

import pytest

from forkline.errors import CorruptDataError
from forkline.replication.recovery.local_checkpoint import LocalCheckpoint
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.host import SimulatedHost
from tests.simulator.test_recovery_faults import delete_files, start_machines
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    get_run,
    pin_run,
    simulate,
    stop_cleanly,
)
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
@pytest.mark.parametrize("is_killed", [True, False], ids=["killed_and_lost", "stopped_and_down"])
def test_upgrade_on_a_rolled_back_table_loses_no_pin(monkeypatch, is_killed, has_trigger):
    """The simulator has no WAL: the table from before the pin stands for its damaged tail."""

    async def omit_write_count(*_):
        pass

    async def steps(cluster):
        damaged, holder, outdated = cluster.machines
        await create_sealed_run(outdated)
        await stop_cleanly([outdated])
        image = cluster.metadata.take_image()
        old_table = damaged.file_system.take_snapshot()[WITNESS_FILE_NAME]
        await pin_run(damaged)
        if is_killed:
            damaged.kill_node()
            delete_files(holder, "")
        else:
            await stop_cleanly([damaged, holder])
        if has_trigger:
            files = damaged.file_system.take_snapshot()
            damaged.file_system.restore_snapshot(files | {WITNESS_FILE_NAME: old_table})
        cluster.replace_store(image)
        monkeypatch.undo()  # later processes are of this release
        await start_machines(cluster.machines if is_killed else [damaged, outdated])
        await asyncio.sleep(3)
        if outdated.ingress and await get_outcome(get_run(outdated)) == "ok":
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)

    monkeypatch.setattr(SimulatedHost, "_derive_memory_name", lambda self: "")
    monkeypatch.setattr(SimulatedHost, "publish_memory", lambda self: None)
    monkeypatch.setattr(LocalCheckpoint, "record_witness_write", omit_write_count)
    simulate(steps)
