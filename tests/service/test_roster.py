"""A run accepts no record before its whole roster is durable, wherever its creation stops."""

import pytest

from forkline.schema import RunConfig
from forkline.service import roster
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.reducers import count_records, create_record
from tests.simulator.script import Script, run_script

ROSTER_RECORDS = [create_record("roster", number) for number in range(5)]
CONFIG = RunConfig(expected_workers=1, roster_digest="digest")


@pytest.mark.parametrize("lost_message", ["Append", "ListBatches", "CountSelection"])
def test_an_interrupted_creation_is_finished_by_repeating_it(monkeypatch, lost_message):
    monkeypatch.setattr(roster, "pack_raw_batch", b"".join)
    monkeypatch.setattr(roster, "FULL_BYTES", 2 * len(ROSTER_RECORDS[0]))

    async def steps(script: Script) -> None:
        client = RunClient(script.cluster, "with-roster", CONFIG, ROSTER_RECORDS)
        a, b, _ = script.list_replicas()
        record = create_record("with-roster", 0)
        blockage = script.block(lost_message)
        assert await client.create_run(a) != "ok"
        await script.restart(a)
        assert await client.submit(b, [record]) == "unavailable"
        script.unblock(blockage)
        assert await client.create_run(b) == "ok"
        stream = client.checker.stored.roster_stream
        assert stream.record_set_digest == count_records(ROSTER_RECORDS).record_set_digest
        assert await client.submit(a, [record]) == "ok"
        await progress.finish_run(script.cluster, client)

    run_script(steps)
