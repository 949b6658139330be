"""No wall clock decides when a late stream closes."""

import asyncio
from unittest import mock

import pytest

from forkline.errors import RunSealedError
from forkline.service.background import maintenance
from tests.simulator.test_recovery_faults import submit_records
from tests.simulator.unchecked_steps import create_sealed_run, simulate


def test_wrong_clock_neither_multiplies_late_streams_nor_shrinks_their_quota():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first)
        with mock.patch.multiple(maintenance, **lifetimes):
            first.clock_offset_seconds = -2 * 86_400
            for number in range(1, 9):
                with pytest.raises(RunSealedError):
                    await submit_records(first, [number])
                await asyncio.sleep(3)
            first.clock_offset_seconds = 0
            for start in range(100, 400, 50):
                with pytest.raises(RunSealedError):
                    await submit_records(first, range(start, start + 50))
            assert first.get_status().archive_count == 1

    # Production's values, which a simulation reduces.
    names = "LATE_STREAM_SECONDS", "MAX_LATE_STREAM_SECONDS"
    lifetimes = {name: getattr(maintenance, name) for name in names}
    simulate(steps, run_quota_bytes=40_000)  # 1,000 simulated records
