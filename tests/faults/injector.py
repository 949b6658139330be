"""The faults. Each is a generator that injects, yields its description, and heals when resumed.

It yields None if it had no effect, such as a signal to a process that was already dead.
"""

import contextlib
import dataclasses
import itertools
import json
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from forkline.cli.exit_codes import ExitCode
from forkline.node.listeners import reserve_port
from forkline.node.local_process import LOOPBACK_HOST, LocalProcess
from forkline.node.supervisor import PROCESS_FILE_NAME
from tests.faults.damage import corrupt_files, fill_disk
from tests.faults.driver import (
    FAILOVER_SECONDS,
    PROGRESS_TIMEOUT_SECONDS,
    LoadDriver,
    ProgressError,
)
from tests.faults.failpoints import SLOW_LOOKUPS_NAME
from tests.faults.testbed import RESERVED_DISK_BYTES, Servers

Fault = Iterator[str | None]

ROLES = ("replica", "ingress-0", "reducer-0", "archiver")
PROBE_RECORD_COUNT = 60
CHECKPOINT_WAIT_SECONDS = 2.0  # four checkpoint intervals of five nodes


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise ProgressError(f"timed out after {PROGRESS_TIMEOUT_SECONDS} s until {description}")
        time.sleep(0.05)


class Injector:
    def __init__(self, servers: Servers, driver: LoadDriver, rng: random.Random) -> None:
        self.damaged_nodes: list[LocalProcess] = []
        self._servers = servers
        self._nodes = servers.nodes
        self._driver = driver
        self._rng = rng

    def kill_node(self, node: LocalProcess) -> Fault:
        node.kill()
        yield node.name
        _start_stopped([node])

    def stop_node(self, node: LocalProcess) -> Fault:
        node.stop()
        yield node.name
        _start_stopped([node])

    def pause_node(self, node: LocalProcess) -> Fault:
        node.send_signal(signal.SIGSTOP)
        yield node.name
        node.send_signal(signal.SIGCONT)

    def kill_process(self, node: LocalProcess) -> Fault:
        role = self._rng.choice(ROLES)
        yield (
            _signal_child(node, _read_pid(node, role), signal.SIGKILL) and f"{role} of {node.name}"
        )

    def pause_process(self, node: LocalProcess) -> Fault:
        role = self._rng.choice(ROLES)
        pid = _read_pid(node, role)
        yield _signal_child(node, pid, signal.SIGSTOP) and f"{role} of {node.name}"
        _signal_child(node, pid, signal.SIGCONT)

    def drain_node(self) -> Fault:
        """Its open runs move to other nodes, and it takes archives again afterwards."""
        path = f"/v1/cluster/nodes/{self._rng.choice(self._nodes).name}/drain"

        def send_request(method: str) -> bool:
            url = random.choice(self._driver.urls)
            return self._driver.recorder.exchange(url, method, path)[0] == 204

        yield path if send_request("PUT") else None
        # Other faults of the episode may be healed only after this one.
        threading.Thread(
            target=wait_until, args=(partial(send_request, "DELETE"), f"{path} is deleted")
        ).start()

    def silence_until_removed(self) -> Fault:
        """Kill or pause a node until the others have replaced it. It must then rejoin by itself."""
        node, other = self._rng.sample(self._nodes, 2)
        fault = self._rng.choice([self.kill_node, self.pause_node])(node)

        def is_removed() -> bool:
            _, metrics = self._driver.recorder.exchange(other.url, "GET", "/metrics")
            return 'forkline_cluster_replacements{state="removed"} 1' in metrics

        next(fault)
        wait_until(is_removed, f"{node.name} is removed")
        yield f"{fault.__name__} {node.name}"
        next(fault, None)

    def slow_name_server(self) -> Fault:
        """Delay every lookup, as a dead first name server does. A restarted node must serve."""
        path, node = (
            self._servers.failpoint_directory / SLOW_LOOKUPS_NAME,
            self._rng.choice(self._nodes),
        )
        path.touch()
        node.kill()
        node.start()
        self._driver.require_progress()
        yield f"with a restart of {node.name}"
        path.unlink()

    def kill_all_nodes(self) -> Fault:
        yield from self._kill_together(self._nodes)

    def kill_all_servers(self) -> Fault:
        yield from self._kill_together(self._nodes + self._servers.etcd_members)

    def kill_etcd_leader(self) -> Fault:
        yield from self.kill_node(self._find_etcd_leader())

    def pause_etcd_leader(self) -> Fault:
        yield from self.pause_node(self._find_etcd_leader())

    def kill_etcd_majority(self) -> Fault:
        members = self._servers.etcd_members
        yield from self._kill_together(self._rng.sample(members, self._rng.choice([2, 3])))

    def empty_disk(self, node: LocalProcess) -> Fault:
        self._end_for_damage(node)
        shutil.rmtree(node.data_directory)
        node.start()
        yield node.name

    def restore_old_disk(self, node: LocalProcess) -> Fault:
        """Roll back to a copy from the last restart of this kind, or from a moment ago."""
        copy = node.data_directory.with_name("copy")
        if not copy.exists():
            _copy_directory(node, copy.name)
            time.sleep(1)
        self._end_for_damage(node)
        shutil.rmtree(node.data_directory)
        shutil.copytree(copy, node.data_directory)
        if self._rng.random() < 0.7:
            shutil.rmtree(copy)
        node.start()
        yield node.name

    def unmount_majority(self) -> Fault:
        """Start a majority on empty directories, and later on their own again."""
        yield from self._displace_directories(self._choose_majority(), lambda _: None)

    def roll_back_majority(self) -> Fault:
        """Start a majority on copies that lack acknowledged records, and later on their own."""
        nodes = self._choose_majority()
        copies = {node.name: _copy_directory(node, "old") for node in nodes}
        self._driver.create_probe_run({}, 1)
        time.sleep(CHECKPOINT_WAIT_SECONDS)
        yield from self._displace_directories(
            nodes, lambda node: copies[node.name].rename(node.data_directory)
        )

    def replace_running_node(self) -> Fault:
        self.damaged_nodes.append(node := self._rng.choice(self._nodes))
        yield from self._start_successors([node])

    def replace_running_majority(self) -> Fault:
        yield from self._start_successors(self._choose_majority())

    def corrupt_log(self, node: LocalProcess) -> Fault:
        yield from self._corrupt_directory(node, "log")

    def corrupt_archives(self, node: LocalProcess) -> Fault:
        yield from self._corrupt_directory(node, "archives")

    def fill_disks(self) -> Fault:
        """Leave less than the reserve, or no byte at all, on any number of nodes."""
        nodes = self._rng.sample(self._nodes, self._rng.randint(1, len(self._nodes)))
        remaining_bytes = self._rng.choice([0, RESERVED_DISK_BYTES // 2])
        ballast_paths = [node.data_directory.with_name("ballast") for node in nodes]
        for path in ballast_paths:
            fill_disk(path, remaining_bytes)
        yield f"{_join_names(nodes)} with {remaining_bytes} bytes free"
        for path in ballast_paths:
            path.unlink()

    def partition_servers(self) -> Fault:
        """Cut off a group, in both directions or in one, or cut random links."""
        servers = self._nodes + self._servers.etcd_members
        group = self._rng.sample(servers, self._rng.randint(1, len(servers) // 2))
        pairs = [(a, b) for a in group for b in servers if b not in group]
        shape = self._rng.choice(["two-way", "two-way", "outbound", "inbound", "partial"])
        if shape == "partial":
            pairs = self._rng.sample(pairs, len(pairs) // 2)
        links = [(urlsplit(a.url).hostname, urlsplit(b.url).hostname) for a, b in pairs]
        reversed_links = [(target, source) for source, target in links]
        links = {"outbound": links, "inbound": reversed_links}.get(shape, links + reversed_links)
        self._servers.network.set_links(links, is_cut=True)
        yield f"{shape} {_join_names(group)}"
        self._servers.network.set_links(links, is_cut=False)

    def trigger_failpoint(self, name: str, signal_number: signal.Signals) -> Fault:
        """Seal new runs until a process reaches `name`, for one of them or for the load."""
        directory = self._servers.failpoint_directory
        (directory / "pending").write_text(str(int(signal_number)))
        (directory / "pending").rename(directory / name)

        def seal_new_run() -> bool:
            run = self._driver.create_probe_run({"partition_count": 3}, PROBE_RECORD_COUNT)
            url = random.choice(self._driver.urls)
            self._driver.recorder.send_request("seal", run.run_id, url, "", FAILOVER_SECONDS)
            return not (directory / name).exists()

        wait_until(seal_new_run, f"a process reaches the failpoint {name}")
        [fired_path] = directory.glob(f"{name}.fired-*")
        yield f"{name} {signal_number.name}"
        for node in self._nodes:
            _signal_child(node, int(fired_path.name.rpartition("-")[2]), signal.SIGCONT)
        fired_path.unlink()

    def wait_for_repair(self) -> None:
        """Follow docs/operations.md: scrub, and wait until the damaged nodes lack nothing."""
        for node in self._nodes:
            wait_until(node.is_ready, f"{node.name} is ready")
        while self.damaged_nodes:
            self._scrub_node(self.damaged_nodes.pop())

    def _is_repaired(self, node: LocalProcess) -> bool:
        status, body = self._driver.recorder.exchange(node.url, "GET", "/v1/cluster")
        return status == 200 and any(
            (entry["name"], entry["state"]) == (node.name, "ready")
            and not entry["replica"]["is_scrubbing"]
            and not entry["replica"]["pending_run_count"]
            for entry in json.loads(body)["nodes"]
        )

    def _scrub_node(self, node: LocalProcess) -> None:
        request_scrub = partial(
            self._driver.recorder.exchange, node.url, "POST", "/v1/cluster/scrub"
        )
        wait_until(lambda: request_scrub()[0] == 204, "a scrub starts")
        wait_until(lambda: self._is_repaired(node), f"{node.name} is repaired")

    def _kill_together(self, processes: list[LocalProcess]) -> Fault:
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait_for_exit()
        yield _join_names(processes)
        _start_stopped(processes)

    def _choose_majority(self) -> list[LocalProcess]:
        count = self._rng.randint(len(self._nodes) // 2 + 1, len(self._nodes))
        nodes = self._rng.sample(self._nodes, count)
        self.damaged_nodes += nodes
        return nodes

    def _displace_directories(
        self, nodes: list[LocalProcess], create_directory: Callable[[LocalProcess], object]
    ) -> Fault:
        self._end_together(nodes)
        for node in nodes:
            node.data_directory.rename(node.data_directory.with_name("volume"))
            create_directory(node)
            node.start()
        self._wait_for_refusal(nodes[0])
        yield _join_names(nodes)
        for node in nodes:
            node.kill()  # a clean stop would wait for the refused requests
        for node in nodes:
            shutil.rmtree(node.data_directory)
            node.data_directory.with_name("volume").rename(node.data_directory)
            node.start()

    def _start_successors(self, nodes: list[LocalProcess]) -> Fault:
        """Replace or clone paused nodes, and resume them. They must exit, and stay down."""
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        with contextlib.ExitStack() as stack:
            successors = [stack.enter_context(self._run_successor(node)) for node in nodes]
            for successor in successors:
                wait_until(partial(self._has_replica, successor), f"{successor.name} has started")
            for node in nodes:
                node.send_signal(signal.SIGCONT)
            for node in nodes:
                _require_superseded(node)
                node.start()
                _require_superseded(node)
            yield _join_names(nodes)
        for node in nodes:
            node.kill()  # another fault may have started it, too early
            node.start()

    @contextlib.contextmanager
    def _run_successor(self, node: LocalProcess) -> Iterator[LocalProcess]:
        directory = node.data_directory.with_name("successor")
        if self._rng.random() < 0.5:
            shutil.copytree(node.data_directory, directory, copy_function=_copy_unless_vanished)
        with reserve_port(LOOPBACK_HOST, 0) as reserved:
            port = reserved.getsockname()[1]
            successor = dataclasses.replace(
                node,
                url=f"{node.url.rpartition(':')[0]}:{port}",
                data_directory=directory,
                command=[*node.command, f"--data-dir={directory}", f"--port={port}"],
                _process=None,
            )
            successor.start()
            try:
                yield successor
            finally:
                self._rng.choice([successor.kill, successor.stop])()
                shutil.rmtree(directory)

    def _has_replica(self, node: LocalProcess) -> bool:
        status, body = self._driver.recorder.exchange(node.url, "GET", "/v1/cluster")
        entries = json.loads(body)["nodes"] if status == 200 else []
        return any(entry["url"] == node.url and entry["replica"] for entry in entries)

    def _wait_for_refusal(self, node: LocalProcess) -> None:
        def has_refusal() -> bool:
            status, body = self._driver.recorder.exchange(node.url, "GET", "/v1/cluster")
            return status == 200 and "accept-loss" in str(json.loads(body)["problems"])

        wait_until(has_refusal, "the cluster reports a damaged majority")

    def _end_together(self, nodes: list[LocalProcess]) -> None:
        for node in nodes:
            self._rng.choice([node.request_stop, partial(node.send_signal, signal.SIGKILL)])()
        time.sleep(0.2)
        for node, role in itertools.product(nodes, ("ingress-0", "ingress-1")):
            _signal_child(node, _read_pid(node, role), signal.SIGKILL)  # it waits for a quorum
        for node in nodes:
            node.wait_for_exit()

    def _end_for_damage(self, node: LocalProcess) -> None:
        """A clean stop writes a final checkpoint, which must not make the damaged disk trusted."""
        self.damaged_nodes.append(node)
        self._rng.choice([node.kill, node.stop])()

    def _corrupt_directory(self, node: LocalProcess, name: str) -> Fault:
        is_offline = self._rng.random() < 0.5
        if is_offline:
            self._end_for_damage(node)
        else:
            self.damaged_nodes.append(node)
        file_rng = random.Random(self._rng.random())  # the number of files varies between runs
        count = corrupt_files(node.data_directory / name, file_rng, may_remove=is_offline)
        _start_stopped([node])
        yield (
            f"{count} files of {'stopped' if is_offline else 'running'} {node.name}"
            if count
            else None
        )

    def _find_etcd_leader(self) -> LocalProcess:
        """Return the leader, or any member during an election."""
        for member in self._servers.etcd_members:
            token = self._servers.log_in(self._driver.recorder, member, timeout_seconds=2)
            code, body = self._driver.recorder.exchange(
                member.url, "POST", "/v3/maintenance/status", "{}", 0.5, token
            )
            status = json.loads(body) if code == 200 else {}
            if "leader" in status and status["leader"] == status["header"]["member_id"]:
                return member
        return self._servers.etcd_members[0]


def _copy_directory(node: LocalProcess, name: str) -> Path:
    """Copy the data directory of a running node to its sibling `name`."""
    copy = node.data_directory.with_name(name)
    node.send_signal(signal.SIGSTOP)
    with contextlib.suppress(shutil.Error):  # a system call in progress may remove a file
        shutil.copytree(node.data_directory, copy)
    node.send_signal(signal.SIGCONT)
    return copy


def _require_superseded(node: LocalProcess) -> None:
    if (exit_code := node.wait_for_exit()) != ExitCode.SUPERSEDED:
        raise ProgressError(f"the superseded process of {node.name} ended with {exit_code}")


def _start_stopped(processes: list[LocalProcess]) -> None:
    for process in itertools.filterfalse(LocalProcess.is_running, processes):
        process.start()


def _copy_unless_vanished(source: str, target: str) -> None:
    """A running node renames and removes files."""
    try:
        shutil.copy2(source, target)
    except FileNotFoundError as error:
        if error.filename == target:
            raise


def _join_names(processes: list[LocalProcess]) -> str:
    return ",".join(sorted(process.name for process in processes))


def _read_pid(node: LocalProcess, role: str) -> int | None:
    path: Path = node.data_directory / PROCESS_FILE_NAME
    return json.loads(path.read_bytes()).get(role) if path.exists() else None


def _signal_child(
    node: LocalProcess, pid: int | None, signal_number: signal.Signals
) -> bool | None:
    """Signal `pid` if it is still in the node's process group, and return True if so."""
    with contextlib.suppress(ProcessLookupError):
        if pid is not None and os.getpgid(pid) == node.pid:
            os.kill(pid, signal_number)
            return True
    return None
