"""One fault test: episodes of overlapping faults under load, then the check of the history."""

import itertools
import json
import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeAlias

from tests.faults.checker import Violation, check_history_file
from tests.faults.driver import LoadDriver
from tests.faults.failpoints import MOVE_STEPS, SEAL_STEPS
from tests.faults.history import LOSS_PERIODS_SUFFIX, Recorder
from tests.faults.injector import Injector
from tests.faults.isolation import Network
from tests.faults.store_loss import StoreInjector
from tests.faults.testbed import MAX_SINGLE_GROUP_NODES, TOKEN, Servers, has_spare_node, run_servers

NODE_FAULTS = ("kill_node", "stop_node", "pause_node", "kill_process", "pause_process")
DISK_FAULTS = ("empty_disk", "restore_old_disk", "corrupt_log", "corrupt_archives")
MAJORITY_FAULTS = ("unmount_majority", "roll_back_majority", "replace_running_majority")
# Each needs a healthy cluster to start from, and is the only damage of its episode.
DISPLACING_FAULTS = (*MAJORITY_FAULTS, "replace_running_node")
STORE_FAULTS = ("restore_old_etcd", "empty_etcd", "shift_clock")  # likewise
CLUSTER_FAULTS = (
    "kill_all_nodes",
    "kill_all_servers",
    "kill_etcd_leader",
    "pause_etcd_leader",
    "kill_etcd_majority",
)
ISOLATED_FAULTS = ("partition_servers", "fill_disks")
REDUCE_ROUND_COUNT = 14  # round 0 indexes; the method then takes 9 to 13 on these records
FAILPOINTS = (
    *(f"seal_{step}" for step in SEAL_STEPS),
    *(f"reduce_round_{index}" for index in range(REDUCE_ROUND_COUNT)),
)
MOVE_FAILPOINTS = tuple(f"move_{step}" for step in MOVE_STEPS)  # need several groups
# Past the hedging delays, the peer timeouts of 3 and 4 s, and the request deadline of 10 s.
DURATIONS_SECONDS = (0.05, 0.3, 0.3, 1.0, 1.0, 1.0, 2.5, 2.5, 5.0, 11.0)


class Episode(NamedTuple):
    """Faults that overlap. A name of `FAILPOINTS` comes first, since it needs a quorum."""

    fault_names: tuple[str, ...]
    duration_seconds: float
    failpoint_signal: signal.Signals = signal.SIGKILL


class Report(NamedTuple):
    violations: list[Violation]
    checked_counts: Counter[str]
    fault_counts: Counter[str]  # of the faults that took effect


Schedule: TypeAlias = Callable[[Counter[str]], Iterable[Episode]]


def draw_episodes(
    rng: random.Random, node_count: int, fault_count: int, fault_counts: Counter[str]
) -> Iterator[Episode]:
    """Yield episodes until `fault_counts` holds `fault_count` faults. Needs a `Network`."""
    has_several_groups = node_count > MAX_SINGLE_GROUP_NODES
    failpoint_names = FAILPOINTS + 3 * MOVE_FAILPOINTS * has_several_groups
    failpoints = itertools.cycle(rng.sample(failpoint_names, len(failpoint_names)))
    minority = 1 if has_several_groups else node_count // 2
    names = [*NODE_FAULTS, *CLUSTER_FAULTS, *ISOLATED_FAULTS, "kill_node", "partition_servers"]
    names += ["drain_node"] * 3 * has_several_groups
    while fault_counts.total() < fault_count:
        disk_faults = rng.choices(DISK_FAULTS, k=rng.choice([0, rng.randint(1, minority)]))
        other_faults = list(dict.fromkeys(rng.sample(names, rng.randint(1, 3))))
        first_faults = [next(failpoints)] if rng.random() < 0.6 else []
        if rng.random() < 0.4:
            first_faults, disk_faults = [rng.choice(DISPLACING_FAULTS + STORE_FAULTS)], []
        if has_spare_node(node_count) and rng.random() < 0.3:
            first_faults = ["silence_until_removed"]
        yield Episode(
            (*first_faults, *disk_faults, *other_faults),
            rng.choice(DURATIONS_SECONDS),
            rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP]),
        )


def run_campaign(
    directory: Path,
    node_count: int,
    seed: int,
    schedule: Schedule,
    *,
    network: Network | None = None,
    is_secured: bool = False,
    requests_per_second: float = 100,
) -> Report:
    """Leave history.jsonl, faults.log and each server's log in `directory`.

    Raises:
        ProgressError: the cluster did not recover from an episode.
    """
    history_path = directory / "history.jsonl"
    fault_counts: Counter[str] = Counter()
    rng, loss_periods = random.Random(seed), []
    with run_servers(directory, node_count, network, is_secured=is_secured) as servers:
        urls = [node.url for node in servers.nodes]
        recorder = Recorder(history_path, TOKEN, servers.ssl_context)
        driver = LoadDriver(urls, recorder, seed, requests_per_second)
        injector = Injector(servers, driver, rng)
        store_injector = StoreInjector(servers, driver, rng)
        with closing(driver):
            driver.start_load()
            driver.require_progress()
            for episode in schedule(fault_counts):
                started_at = time.monotonic()
                fault_counts.update(_run_episode(servers, injector, store_injector, episode, rng))
                store_injector.wait_for_recovery()
                injector.wait_for_repair()
                driver.require_progress()
                if not set(MAJORITY_FAULTS).isdisjoint(episode.fault_names):
                    loss_periods.append((started_at, time.monotonic()))
                history_path.with_suffix(LOSS_PERIODS_SUFFIX).write_text(json.dumps(loss_periods))
            driver.stop_load()
            driver.audit_all_runs()
    return Report(*check_history_file(history_path), fault_counts)


def _run_episode(
    servers: Servers,
    injector: Injector,
    store_injector: StoreInjector,
    episode: Episode,
    rng: random.Random,
) -> list[str]:
    """Inject the faults in order, heal them in random order, and return those that took effect."""

    def log_event(text: str) -> None:
        with (servers.directory / "faults.log").open("a") as file:
            print(f"{time.monotonic():.3f} {time.strftime('%X')} {text}", file=file)

    faults, effective_names = [], []
    undamaged_nodes = rng.sample(servers.nodes, len(servers.nodes))
    for name in episode.fault_names:
        if name in FAILPOINTS + MOVE_FAILPOINTS:
            fault = injector.trigger_failpoint(name, episode.failpoint_signal)
        elif name in STORE_FAULTS:
            fault = getattr(store_injector, name)()
        elif name in DISK_FAULTS:
            fault = getattr(injector, name)(undamaged_nodes.pop())
        elif name in NODE_FAULTS:
            fault = getattr(injector, name)(rng.choice(servers.nodes))
        else:
            fault = getattr(injector, name)()
        description = next(fault)
        log_event(f"{name}: {description or 'no effect'}")
        faults.append((name, partial(next, fault, None)))
        effective_names += [name] if description else []
        time.sleep(rng.uniform(0, min(episode.duration_seconds, 1.0)))
    time.sleep(episode.duration_seconds)
    for name, heal_fault in rng.sample(faults, len(faults)):
        heal_fault()
        log_event(f"healed {name}")
    return effective_names
