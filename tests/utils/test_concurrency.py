import asyncio

import pytest

from forkline.errors import UnavailableError
from forkline.utils.concurrency import Coalescer, retry_while_unavailable


def test_coalescer_never_joins_a_call_that_started_earlier():
    async def run_test():
        started, released = asyncio.Event(), asyncio.Event()
        versions = iter(range(10))

        async def read_version(key):
            version = next(versions)
            started.set()
            await released.wait()
            return version

        coalescer = Coalescer(read_version)
        first = asyncio.create_task(coalescer.get("run"))
        await started.wait()
        later = [asyncio.create_task(coalescer.get("run")) for _ in range(3)]
        await asyncio.sleep(0)
        later.pop().cancel()
        released.set()
        return await asyncio.gather(first, *later)

    assert asyncio.run(run_test()) == [0, 1, 1]


def test_retry_reports_the_last_cause():
    attempts = []

    async def fail():
        attempts.append(None)
        raise UnavailableError("node-1 refused")

    with pytest.raises(UnavailableError, match="node-1 refused"):
        asyncio.run(retry_while_unavailable(fail, 0.2, timeout_seconds=60))
    assert attempts


def test_retry_ends_a_hung_attempt():
    with pytest.raises(UnavailableError, match="timed out"):
        asyncio.run(retry_while_unavailable(asyncio.Event().wait, 60, timeout_seconds=0.01))
