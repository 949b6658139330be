"""Alternative group-commit policies; journal/ingest.md and append-pacing.md have their figures.

    PYTHONPATH=experiments/group_commit POLICY=thread,gap=0.004 python -m benchmarks.main_job

tick=S    the interval of paced requests
gather=S  a replica's wait for the other requests of a tick
quiet=S   the pause in arrivals that ends the wait of an unpaced request
full=KIB  the records that are sent without waiting (0: never wait)
gap=S     the shortest time between two fsyncs of a replica
thread    always write and fsync in a thread, never on the replica's event loop
"""

import asyncio
import os
import time

from forkline.replication import append_pacer, appender, replica
from forkline.storage import log
from forkline.storage.disk import LocalDisk

policy = dict(item.partition("=")[::2] for item in os.environ.get("POLICY", "").split(","))
append_pacer.TICK_SECONDS = float(policy.get("tick", append_pacer.TICK_SECONDS))
append_pacer.QUIET_SECONDS = float(policy.get("quiet", append_pacer.QUIET_SECONDS))
append_pacer.GATHER_SECONDS = float(policy.get("gather", append_pacer.GATHER_SECONDS))
replica.GATHER_SECONDS = append_pacer.GATHER_SECONDS
appender.FULL_BYTES = 1024 * int(policy.get("full", appender.FULL_BYTES // 1024))
gap_seconds = float(policy.get("gap", 0))
initialize_log = log.Log.__init__


class SpacedEvent(asyncio.Event):
    """Wakes the log's writer at most once in `gap_seconds`."""

    woken_at = 0.0

    async def wait(self):
        await super().wait()
        await asyncio.sleep(self.woken_at + gap_seconds - time.monotonic())
        self.woken_at = time.monotonic()


def initialize_spaced_log(self, *arguments):
    initialize_log(self, *arguments)
    self._has_work = SpacedEvent()


if "thread" in policy:
    LocalDisk.run_commit = LocalDisk.run
if gap_seconds:
    log.Log.__init__ = initialize_spaced_log
