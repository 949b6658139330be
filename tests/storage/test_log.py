"""How the log responds to its load, on a clock that the tests advance."""

import asyncio
import random

import pytest

from forkline.storage.disk import LocalDisk
from forkline.storage.log import BUSY_RECYCLED_LIFETIME_SECONDS, RECYCLED_LIFETIME_SECONDS, Log
from forkline.storage.segment import Batch


class TimedDisk(LocalDisk):
    now = commit_seconds = 0.0

    async def run_commit(self, operation):
        operation()
        self.now += self.commit_seconds


def run_with_log(directory, steps):
    async def run_steps():
        log = Log(TimedDisk(str(directory)), random.Random(0), segment_bytes=1000)
        asyncio.get_running_loop().time = lambda: log.disk.now
        log.replay(lambda *_: None)
        writer = asyncio.create_task(log.run_writer())
        await steps(log)
        writer.cancel()

    asyncio.run(run_steps())


async def commit_batch(log, size):
    log.append(Batch("run#0", b"origin", 0, 1, 0, bytes(size)))
    await log.flush()


@pytest.mark.parametrize(
    ("commit_seconds", "pause_seconds", "is_congested"),
    [(0.001, 0.001, False), (0.008, 0.008, False), (0.008, 0.001, True), (0.5, 0, True)],
)
def test_log_is_congested_while_commits_take_most_of_its_time(
    tmp_path, commit_seconds, pause_seconds, is_congested
):
    async def steps(log):
        log.disk.commit_seconds = commit_seconds
        while log.disk.now < 0.6:
            await commit_batch(log, 10)
            log.disk.now += pause_seconds
        assert (log.congested_until > log.disk.now) == is_congested

    run_with_log(tmp_path, steps)


def test_recycled_files_stay_while_the_log_is_busy(tmp_path):
    async def steps(log):
        async def count_recycled_after(seconds, *, is_busy):
            log.disk.now += seconds
            if is_busy:
                await commit_batch(log, 1000)
            await log.remove_recycled_files(is_urgent=False)
            return len(list(tmp_path.glob("log/*.spare")))

        for _ in range(8):
            await commit_batch(log, 1000)
        for segment in list(log.segments.values()):
            await log.release_segment(segment)
        await log.recycle_segments(log.released_segments.copy())
        # Each new segment reuses one spare, and a busy log removes at most one more.
        assert await count_recycled_after(RECYCLED_LIFETIME_SECONDS, is_busy=True) == 7
        assert await count_recycled_after(BUSY_RECYCLED_LIFETIME_SECONDS, is_busy=True) == 5
        assert await count_recycled_after(RECYCLED_LIFETIME_SECONDS, is_busy=False) == 0

    run_with_log(tmp_path, steps)
