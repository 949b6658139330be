"""The short fault test: faults that need no namespace, on real processes under load."""

import signal

import pytest

from tests.faults.campaign import FAILPOINTS, Episode, run_campaign
from tests.faults.failpoints import SEAL_STEPS

# The long test hits every round. Here the supervisor's restart delays would dominate the duration.
SHORT_FAILPOINTS = [
    *(f"seal_{step}" for step in SEAL_STEPS),
    *(f"reduce_round_{index}" for index in (0, 1, 9)),
]
SCHEDULES = {
    "three_nodes": (
        3,
        [
            Episode(("kill_node", "pause_etcd_leader"), 0.5),
            Episode(("pause_node", "kill_etcd_leader"), 0.5),
            Episode(("empty_disk",), 0.1),
            Episode(("restore_old_disk", "kill_all_nodes"), 0.1),
            Episode(("corrupt_log", "kill_etcd_majority"), 0.5),
            Episode(("corrupt_archives",), 0.1),
            Episode(("kill_all_servers",), 0.1),
            Episode(("unmount_majority",), 0.1),
            Episode(("roll_back_majority",), 0.1),
            Episode(("replace_running_majority",), 0.1),
            Episode(("restore_old_etcd", "shift_clock"), 0.5),
            Episode(("empty_etcd", "kill_node"), 0.1),
            *(Episode((name,), 0.0) for name in SHORT_FAILPOINTS),
        ],
    ),
    "five_nodes": (
        5,
        [
            Episode(("seal_reduced",), 0.5, signal.SIGSTOP),
            Episode(("empty_disk", "restore_old_disk"), 0.1),
        ],
    ),
    "spare_node": (
        4,
        [
            Episode(("silence_until_removed", "kill_etcd_leader"), 0.5),
            Episode(("silence_until_removed", "empty_disk"), 0.5),
        ],
    ),
    "two_groups": (
        6,
        [
            Episode(("move_added",), 0.0),
            Episode(("move_announced", "empty_disk"), 0.1),
            Episode(("seal_written_back", "drain_node", "kill_node"), 1.0),
        ],
    ),
}
# DNS names, TLS on all links and an etcd with authentication, as in docs/deployment.md.
SCHEDULES["secured"] = (
    3,
    [
        *(item for item in SCHEDULES["three_nodes"][1] if item.fault_names[0] not in FAILPOINTS),
        Episode(("seal_reduced",), 0.0),
        Episode(("slow_name_server", "kill_process"), 0.5),
    ],
)


@pytest.mark.starts_first
@pytest.mark.parametrize("schedule_name", SCHEDULES)
def test_guarantees_hold_under_faults(tmp_path, schedule_name):
    node_count, episodes = SCHEDULES[schedule_name]

    report = run_campaign(
        tmp_path,
        node_count,
        1,
        lambda _: episodes,
        is_secured=schedule_name == "secured",
        requests_per_second=30,
    )

    assert report.violations == []
    assert report.fault_counts.keys() == {name for e in episodes for name in e.fault_names}
    for name in ("acknowledged_records", "provisional_results", "sealed_runs", "exports"):
        assert report.checked_counts[name] > len(episodes)
    if schedule_name != "spare_node":  # there, it depends on when the runs are described
        has_spread_runs = bool(report.checked_counts["runs_on_several_groups"])
        assert has_spread_runs == (schedule_name == "two_groups")
