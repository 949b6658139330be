"""Random seeds on the production code, and on the code with each planted bug."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from tests.simulator.planted_bugs import PLANTED_BUGS
from tests.simulator.simulation import run_seed

SEEDS_PER_TEST = 100
MAX_SEEDS_PER_BUG = 2000
# The other planted bugs are covered by scripts, which cost far less than a search.
# Each has the fault and the node count of its search, and a part of the expected violation.
SEARCHED_BUGS = {
    "acknowledge_before_fsync": ("cut_power_after_acknowledgement", 3, "lacks"),
    "read_without_write_back": ("abandon_append", 3, "lacks"),
    "lose_fence_at_restart": ("restart_after_fence", 3, "outside the sealed set"),
    "count_superseded_epoch": ("wipe_during_append", 3, "lacks"),
    "skip_directory_fsync": ("cut_all_power", 3, ""),
    "compact_without_copying": ("kill_process", 3, ""),
    "recover_from_damaged_majority": ("damage_majority", 3, "lacks"),
    "ignore_accepted_loss": ("damage_majority", 3, "no progress"),
    "list_without_audit": ("empty_store", 3, "a list with"),
    "confirm_on_replicas_only": ("restore_after_creation", 9, "201 for a run that existed"),
    "hide_given_up_disks": ("replace_store_without_majority", 3, "no lost_disks"),
    "ignore_restored_checkpoints": ("replace_store_and_damage_majority", 3, "lacks"),
    "start_in_old_generation": ("replace_store_during_start", 3, "does not end"),
    "commit_independent_batches": ("kill_process", 3, "a part of a transaction"),
    "select_staged_batches": ("kill_process", 3, "that no client sent"),
    "repeat_changes": ("kill_process", 3, "took effect twice"),
    "pass_readiness_without_archives": ("kill_reducer", 3, "is ready, and only"),
    "remove_any_node": ("remove_majority", 4, "the status passes"),
}
# Each block of seeds must reach these, or the simulator has stopped testing them.
EXPECTED_EVENTS = (
    *("submit -> ok", "submit -> run_sealed", "submit -> unavailable", "submit -> run_deleted"),
    *("commit_parts -> ok", "commit_parts -> run_sealed", "commit_parts -> parts_missing"),
    *("seal -> ok", "seal -> run_incomplete", "get_result -> ok", "export_records -> ok"),
    *("cloned", "superseded", "damaged_majority", "volume_returned", "accepted_loss"),
    *("wiped", "rolled_back", "replaced", "clean_exit", "failed_exit"),
    *("store_replaced", "restart_to_recover", "shift_clock", "pin_run -> ok"),
    *("interrupted_disk_operation", "rename archive", "rename spare", "rename segment"),
    *(
        "list_runs -> ok",
        "list_runs -> unavailable",
        "write_backup -> ok",
        "get_status -> problems",
    ),
    *("added", "retired", "destroyed", "offline", "rolling_replacement", "resumed"),
    "all_members_ready",
)


@pytest.mark.starts_first
@pytest.mark.parametrize("first_seed", range(0, 3 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_promises_hold_and_work_finishes(first_seed):
    event_counts = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        event_counts += run_seed(seed).event_counts
    assert [event for event in EXPECTED_EVENTS if not event_counts[event]] == []


@pytest.mark.parametrize("fault_name", ["silence_node", "flap_node"])
def test_promises_hold_while_nodes_are_replaced(fault_name):
    event_counts = Counter()
    for seed in range(15):
        event_counts += run_seed(seed, fault_name, 4, is_only_fault=True).event_counts
    assert event_counts["drained_automatically"] == event_counts["rejoined"] > 0


@pytest.mark.parametrize("fault_name", ["stall_disk", "fail_reads", "add_bad_sector"])
def test_promises_hold_with_read_errors_and_stalls(fault_name):
    event_counts = sum((run_seed(seed, fault_name).event_counts for seed in range(20)), Counter())
    assert event_counts[fault_name] > 0


@pytest.mark.parametrize("name", SEARCHED_BUGS)
def test_planted_bug_is_found(name):
    """The search starts from scratch, because any change to the code changes every trace."""
    fault_name, node_count, violation = SEARCHED_BUGS[name]

    def is_failing(seed: int) -> bool:
        try:
            run_seed(seed, fault_name, node_count, is_only_fault=True)
        except AssertionError as error:
            return violation in str(error)
        return False

    with PLANTED_BUGS[name]():
        failing_seed = next(filter(is_failing, range(MAX_SEEDS_PER_BUG)), None)
    assert failing_seed is not None
    run_seed(failing_seed, fault_name, node_count, is_only_fault=True)


def test_a_seed_gives_the_same_trace_in_any_process():
    seeds = range(12)
    expected = [f"seed {seed}: trace digest {run_seed(seed).trace_digest:08x}" for seed in seeds]
    assert len({line.partition(":")[2] for line in expected}) == len(seeds)
    for hash_seed in ("1", "2"):
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.simulator", "--seeds", str(len(seeds)), "--digests"],
            cwd=Path(__file__).parents[2],
            env={**os.environ, "PYTHONHASHSEED": hash_seed},
            text=True,
        )
        assert [line for line in output.splitlines() if "digest" in line] == expected
