"""Clients that submit without a pause, and the check that the cluster has kept their records."""

import itertools
import threading
import time
from collections.abc import Callable

import forkline
from forkline.errors import UnavailableError, UnreachableError

THREAD_COUNT = 8
RUN_ID = "open-throughout"
DAMAGE_MESSAGE = "which is empty, older than or a copy of"  # in a node's log


class Traffic:
    """Submits to one run, and seals a small one every 2 s so that the bucket gets archives."""

    def __init__(self, open_client: Callable[[], forkline.Client]) -> None:
        self.client = open_client()  # replace it to change the token
        self._records: list[forkline.Record] = []  # acknowledged
        self._sealed_results: dict[str, bytes] = {}
        self._errors: list[Exception] = []
        self._latencies: list[float] = []
        self._indexes, self._stop = itertools.count(), threading.Event()
        self.client.create_run(RUN_ID)
        tasks = [(self._submit_record, 0.02)] * THREAD_COUNT + [(self._seal_small_run, 2)]
        self._threads = [threading.Thread(target=self._repeat, args=t, daemon=True) for t in tasks]
        for thread in self._threads:
            thread.start()

    def report_phase(self, name: str, *, may_fail: bool = False) -> None:
        latencies, self._latencies = sorted(self._latencies), []
        errors, self._errors = self._errors, []
        print(
            f"{name}: {len(latencies)} acknowledgements, {len(errors)} failed calls, "
            f"p99 {latencies[len(latencies) * 99 // 100]:.3f} s, slowest {latencies[-1]:.2f} s"
        )
        allowed = (UnavailableError, UnreachableError) if may_fail else ()
        unexpected = [error for error in errors if not isinstance(error, allowed)]
        assert not unexpected, unexpected[:3]

    def verify_records(self) -> None:
        self._stop.set()
        for thread in self._threads:
            thread.join()
        result = self.client.seal(RUN_ID)
        records = list(self.client.export_records(RUN_ID))
        lost_ids = {r.worker_id for r in self._records} - {r.worker_id for r in records}
        assert not lost_ids, f"{len(lost_ids)} acknowledged records are lost"
        assert not result.lost_disks
        assert result.interval == forkline.pool(records).interval
        for run_id, content in self._sealed_results.items():
            assert self.client.export_result(run_id) == content, run_id
            assert len(list(self.client.export_records(run_id))) == 3, run_id
        print(f"kept all {len(self._records)} records and {len(self._sealed_results)} sealed runs")

    def _repeat(self, task: Callable[[], None], interval_seconds: float) -> None:
        while not self._stop.wait(interval_seconds):
            try:
                task()
            except Exception as error:
                self._errors.append(error)

    def _create_record(self) -> forkline.Record:
        index = next(self._indexes)
        return forkline.Record.from_scores({f"t{index % 50}": index % 3 / 2}, worker_id=f"w{index}")

    def _submit_record(self) -> None:
        record, started_at = self._create_record(), time.monotonic()
        self.client.submit(RUN_ID, record)
        self._records.append(record)
        self._latencies.append(time.monotonic() - started_at)

    def _seal_small_run(self) -> None:
        self.client.create_run(run_id := f"small-{next(self._indexes)}")
        self.client.submit_many(run_id, [self._create_record() for _ in range(3)])
        self.client.seal(run_id)
        self._sealed_results[run_id] = self.client.export_result(run_id)
