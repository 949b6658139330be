"""Faults of etcd's data and of the clocks. Each is a generator, as in `injector`."""

import json
import random
import shutil
import signal
from pathlib import Path

from forkline.node.local_process import LocalProcess, wait_until_ready
from tests.faults.driver import FAILOVER_SECONDS, LoadDriver
from tests.faults.history import TIMEOUT_SECONDS
from tests.faults.injector import Fault, wait_until
from tests.faults.testbed import RETENTION_SECONDS, Servers

RECOVERY_OPTION = "--recover-metadata"
# Far more revisions than a restore loses here, so that the restored store's is the higher one.
CATCH_UP_WRITE_COUNT = 400


class StoreInjector:
    def __init__(self, servers: Servers, driver: LoadDriver, rng: random.Random) -> None:
        self._servers = servers
        self._members = servers.etcd_members
        self._driver = driver
        self._rng = rng
        self._may_need_recovery = False

    def restore_old_etcd(self) -> Fault:
        """Roll every member back to before a seal, and let the revision catch up."""
        for member in self._members:
            member.send_signal(signal.SIGSTOP)
        for member in self._members:
            shutil.copytree(member.data_directory, _get_sibling(member, "old"))
            member.send_signal(signal.SIGCONT)
        run = self._driver.create_probe_run({}, 3)
        url = self._rng.choice(self._driver.urls)
        self._driver.recorder.send_request("seal", run.run_id, url, "", FAILOVER_SECONDS)
        yield from self._replace_etcd(has_snapshot=True)

    def empty_etcd(self) -> Fault:
        yield from self._replace_etcd(has_snapshot=False)

    def shift_clock(self) -> Fault:
        """Restart a node with its clock beyond the retention period, ahead or behind."""
        node = self._rng.choice(self._servers.nodes)
        offset_seconds = self._rng.choice([-2, 2]) * RETENTION_SECONDS
        path = self._servers.failpoint_directory / f"clock-{node.name}"
        path.write_text(str(offset_seconds))
        _restart(node)
        yield f"{node.name} by {offset_seconds} s"
        path.unlink()
        _restart(node)

    def wait_for_recovery(self) -> None:
        """Follow docs/recovery.md: restart with the option each node that refuses the store."""

        def restart_if_refusing(node: LocalProcess) -> bool:
            status, body = self._driver.recorder.exchange(
                node.url, "GET", "/readyz", timeout_seconds=1
            )
            if not node.is_running() or (status == 503 and RECOVERY_OPTION in body):
                node.kill()
                node.start([RECOVERY_OPTION])
            return status == 200

        if self._may_need_recovery:
            nodes = self._servers.nodes
            wait_until(
                lambda: all([*map(restart_if_refusing, nodes)]) and self._can_list_runs(),
                "the metadata store is recovered",
            )
            self._may_need_recovery = False

    def _can_list_runs(self) -> bool:
        """A list makes the nodes compare the store with their disks at once."""
        exchange = self._driver.recorder.exchange
        return all(exchange(url, "GET", "/v1/runs?limit=1")[0] == 200 for url in self._driver.urls)

    def _replace_etcd(self, *, has_snapshot: bool) -> Fault:
        self._may_need_recovery = True
        self._swap_directories("original", "old" if has_snapshot else None)
        wait_until_ready(self._members)
        if not has_snapshot:
            self._servers.enable_authentication()
        body, recorder = json.dumps({"key": "b3RoZXI="}), self._driver.recorder
        token = self._servers.log_in(recorder, self._members[0], TIMEOUT_SECONDS)
        for _ in range(self._rng.choice([0, CATCH_UP_WRITE_COUNT])):
            recorder.exchange(self._members[0].url, "POST", "/v3/kv/put", body, authorization=token)
        is_put_back = self._rng.random() < 0.3
        yield "until it is put back" if is_put_back else "until a recovery"
        if is_put_back:
            self._swap_directories("old", "original")
        for member in self._members:
            shutil.rmtree(_get_sibling(member, "old" if is_put_back else "original"))

    def _swap_directories(self, displaced_suffix: str, source_suffix: str | None) -> None:
        for member in self._members:
            member.kill()
        for member in self._members:
            member.data_directory.rename(_get_sibling(member, displaced_suffix))
            if source_suffix:
                _get_sibling(member, source_suffix).rename(member.data_directory)
            member.start()


def _get_sibling(member: LocalProcess, suffix: str) -> Path:
    return member.data_directory.with_name(f"{member.name}-{suffix}")


def _restart(node: LocalProcess) -> None:
    node.kill()
    node.start()
