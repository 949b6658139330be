"""A majority of nodes on old copies of their files seals no run without its last records."""

import shutil
import subprocess

import pytest

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.test_replaced_disks import assert_seal_is_complete_or_refused
from tests.replication.test_restore_markers import is_current_after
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


@pytest.mark.usefixtures("require_inode_generations")
@xfail_with_trigger("a hard link keeps a marker's inode and generation")
def test_restore_with_hard_linked_markers_is_detected(tmp_path, monkeypatch, has_trigger):
    option = "-al" if has_trigger else "-a"

    def copy_directory(source, target):
        subprocess.run(["cp", "-a", source, target], check=True)
        shutil.rmtree(target / "markers")
        subprocess.run(["cp", option, source / "markers", target], check=True)

    monkeypatch.setattr(shutil, "copytree", copy_directory)
    command = f"rm -r markers && cp {option} ../old/markers . && "
    command += "cp -a ../old/log ../old/checkpoint.* ../old/identity.json ."
    assert_correct(not is_current_after(command, tmp_path), "the disk counts as current")
