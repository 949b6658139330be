"""The load driver: clients that record a history. `python -m tests.faults.driver --help`."""

import argparse
import functools
import json
import math
import os
import random
import threading
import time
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Any

from tests.faults.history import NO_REPLY, Kind, Operation, Recorder
from tests.faults.workload import generate_config, generate_record, generate_submission

PROGRESS_TIMEOUT_SECONDS = 90.0
FAILOVER_SECONDS = 2.0  # orchestrators abandon a request early, and it may still take effect
RETRYABLE_STATUSES = (NO_REPLY, 429, 503, 507)
RUN_LIFETIMES_SECONDS = (1.0, 3.0, 8.0, 60.0)  # the mean, for each orchestrator
SUBMITTERS_PER_NODE = 3
ALLOW_INCOMPLETE = '{"allow_incomplete": true}'


class ProgressError(AssertionError):
    """A cluster without faults did not answer."""


@dataclass
class Run:
    run_id: str
    encoded_config: str
    has_scores: bool
    sent_lines: list[str] = field(default_factory=list)


class LoadDriver:
    """Submitters and readers stay on one node each, so a paused node does not stop the load."""

    def __init__(
        self, urls: list[str], recorder: Recorder, seed: int, requests_per_second: float
    ) -> None:
        self.urls = urls
        self.recorder = recorder
        self._rng = random.Random(seed)
        self._prefix = uuid.uuid4().hex[:8]  # a cluster may hold the runs of earlier histories
        self._submit_interval_seconds = len(urls) * SUBMITTERS_PER_NODE / requests_per_second
        self._runs: list[Run] = []
        self._active_runs: dict[int, Run] = {}  # by orchestrator
        self._abandoned_runs: list[Run] = []  # open, and a read of each has timed out
        self._stopped = threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=256)

    def start_load(self) -> None:
        steps: list[Callable[[random.Random], None]] = [self._audit_old_run]
        steps += [
            functools.partial(self._orchestrate_run, index)
            for index in range(len(RUN_LIFETIMES_SECONDS))
        ]
        for url in self.urls:
            steps += [functools.partial(self._submit_records, url)] * SUBMITTERS_PER_NODE
            steps.append(functools.partial(self._read_result, url))
        steps.append(self._inspect_run)
        self._clients = [
            self._executor.submit(self._repeat_step, step, random.Random(self._rng.random()))
            for step in steps
        ]

    def stop_load(self) -> None:
        self._stopped.set()
        for client in self._clients:
            client.result()

    def close(self) -> None:
        self._stopped.set()
        self._executor.shutdown()
        self.recorder.close()

    def create_probe_run(self, config: dict[str, Any], record_count: int) -> Run:
        """Create a run that no orchestrator seals, and have `record_count` records acknowledged."""
        run = self._add_run(config)
        for _ in range(record_count):
            run.sent_lines.append(generate_record(self._rng, run.sent_lines, run.has_scores))
        self.require_reply("create", run, self.urls, run.encoded_config)
        self.require_reply("submit", run, self.urls, "\n".join(run.sent_lines))
        return run

    def require_progress(self) -> None:
        """Every node must accept records for, and read, each active run and a new run."""
        probe = self.create_probe_run({}, 1)

        def use_runs(url: str) -> None:
            for run in [probe, *self._active_runs.values()]:
                line = generate_record(self._rng, [], run.has_scores)
                self.require_reply("submit", run, [url], line)
                self.require_reply("labelled_read", run, [url])

        self._map_concurrently(use_runs, self.urls)
        self.require_reply("seal", probe, self.urls)

    def audit_all_runs(self) -> None:
        """Seal every run, and fetch its result and both of its exports from every node.

        Before that, every node must answer a read of each abandoned run while it is open.
        """
        for run in self._abandoned_runs:
            for url in self.urls:
                self.require_reply("labelled_read", run, [url])

        def audit_runs(url: str) -> None:
            for run in self._runs:
                self.require_reply("seal", run, [url], ALLOW_INCOMPLETE)
                for kind in ("describe", "labelled_read", "export", "late_export"):
                    self.require_reply(kind, run, [url])

        self._map_concurrently(audit_runs, self.urls)

    def require_reply(self, kind: Kind, run: Run, urls: list[str], request: str = "") -> Operation:
        """Repeat a request until its outcome is known. Every attempt is in the history."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while True:
            operation = self.recorder.send_request(
                kind, run.run_id, self._rng.choice(urls), request
            )
            if operation.status not in RETRYABLE_STATUSES:
                return operation
            if time.monotonic() > deadline:
                raise ProgressError(
                    f"{kind} of {run.run_id} at {operation.url} still fails after "
                    f"{PROGRESS_TIMEOUT_SECONDS} s: {operation.status} {operation.response}"
                )
            time.sleep(0.05)

    def _map_concurrently(
        self, function: Callable[[str], object], urls: Iterable[str]
    ) -> list[Any]:
        return list(self._executor.map(function, urls))

    def _add_run(self, config: dict[str, Any]) -> Run:
        run_id = f"{self._prefix}-{uuid.uuid4().hex[:8]}"
        run = Run(run_id, json.dumps(config), config.get("require_scores", False))
        self._runs.append(run)
        return run

    def _repeat_step(self, step: Callable[[random.Random], None], rng: random.Random) -> None:
        while not self._stopped.is_set():
            step(rng)

    def _send_until_answered(
        self,
        rng: random.Random,
        kind: Kind,
        run: Run,
        request: str = "",
        *,
        retries_timeouts: bool = True,
    ) -> int:
        """Return the status of the reply, or `NO_REPLY` if the attempts have ended without one."""
        while not self._stopped.is_set():
            operation = self.recorder.send_request(
                kind, run.run_id, rng.choice(self.urls), request, FAILOVER_SECONDS
            )
            if operation.status not in RETRYABLE_STATUSES:
                return operation.status
            if not retries_timeouts and operation.response.startswith("TimeoutError"):
                break
            self._stopped.wait(0.05)
        return NO_REPLY

    def _orchestrate_run(self, index: int, rng: random.Random) -> None:
        """Take one run through its life. Submitters keep using it until the next one exists."""
        run = self._add_run(generate_config(rng))
        self._send_until_answered(rng, "create", run, run.encoded_config)
        if self._stopped.is_set():
            return
        self._active_runs[index] = run
        self._stopped.wait(RUN_LIFETIMES_SECONDS[index] * rng.uniform(0.2, 1.8))
        self._send_until_answered(rng, "export", run)
        # A delete races with the seals in one run of ten.
        racers: list[tuple[Kind, str]] = [("seal", ""), ("seal", ""), ("seal", ALLOW_INCOMPLETE)]
        racers += [("delete", "")] * (rng.random() < 0.1)
        races = [
            self._executor.submit(self._send_until_answered, rng, kind, run, request)
            for kind, request in racers
        ]
        # A run without records refuses every seal. It then grows until the next run exists, so
        # each retry of a read that has timed out would take longer, and none would end.
        is_open = {race.result() for race in races} == {HTTPStatus.CONFLICT}
        status = self._send_until_answered(rng, "labelled_read", run, retries_timeouts=not is_open)
        if is_open and status == NO_REPLY:
            self._abandoned_runs.append(run)
        self._stopped.wait(rng.uniform(0, 0.5))
        self._send_until_answered(rng, "late_export", run)
        if rng.random() < 0.1:
            self._send_until_answered(rng, "delete", run)
            self._send_until_answered(rng, "seal", run, ALLOW_INCOMPLETE)

    def _submit_records(self, url: str, rng: random.Random) -> None:
        self._stopped.wait(rng.expovariate(1 / self._submit_interval_seconds))
        if runs := list(self._active_runs.values()):
            # A straggler submits to a run that was archived long ago.
            run = rng.choice(self._runs if rng.random() < 0.002 else runs)
            body = generate_submission(rng, run.sent_lines, run.has_scores)
            operation = self.recorder.send_request("submit", run.run_id, url, body)
            # The others are abandoned: a retry would hide the loss of an unacknowledged record
            # that a read has returned.
            if operation.status in RETRYABLE_STATUSES and rng.random() < 0.5:
                other_url = rng.choice(self.urls)
                self.recorder.send_request("submit", run.run_id, other_url, body, FAILOVER_SECONDS)

    def _read_result(self, url: str, rng: random.Random) -> None:
        self._stopped.wait(rng.uniform(0, 0.15 * len(self.urls)))
        if runs := list(self._active_runs.values()):
            kind: Kind = "labelled_read" if rng.random() < 0.8 else "read"
            self.recorder.send_request(kind, rng.choice(runs).run_id, url)

    def _inspect_run(self, rng: random.Random) -> None:
        """Describe, list, explain or create again an active run or an older one."""
        self._stopped.wait(rng.uniform(0, 0.4))
        if runs := list(self._active_runs.values()):
            run = rng.choice(self._runs if rng.random() < 0.3 else runs)
            kinds: list[Kind] = ["describe", "list", "explain", "create"]
            kind, url = rng.choice(kinds), rng.choice(self.urls)
            request = run.encoded_config if kind == "create" else ""
            self.recorder.send_request(kind, run.run_id, url, request, FAILOVER_SECONDS)

    def _audit_old_run(self, rng: random.Random) -> None:
        self._stopped.wait(rng.uniform(0, 0.4))
        if self._runs:
            kinds: list[Kind] = ["labelled_read", "export", "late_export"]
            run, url = rng.choice(self._runs), rng.choice(self.urls)
            self.recorder.send_request(rng.choice(kinds), run.run_id, url, "", FAILOVER_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(
        description="Record a history against any cluster, with the admin token in FORKLINE_TOKEN. "
        "All faults must have ended when the load does: every node then has to serve every run."
    )
    parser.add_argument("--urls", required=True, help="comma-separated http URLs of all nodes")
    parser.add_argument("--history", type=Path, required=True, help="output file")
    parser.add_argument("--seconds", type=float, default=math.inf, help="default: until Ctrl-C")
    parser.add_argument("--rate", type=float, default=200, help="submissions a second")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    recorder = Recorder(arguments.history, os.environ.get("FORKLINE_TOKEN"))
    driver = LoadDriver(arguments.urls.split(","), recorder, arguments.seed, arguments.rate)
    try:
        driver.start_load()
        try:
            time.sleep(min(arguments.seconds, 10**8))
        except KeyboardInterrupt:
            print("stopping the load")
        driver.require_progress()
        driver.stop_load()
        driver.audit_all_runs()
    finally:
        driver.close()


if __name__ == "__main__":
    main()
