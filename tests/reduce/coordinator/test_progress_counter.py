"""A counter belongs to one stream and one roster."""

import asyncio
from contextlib import nullcontext
from unittest import mock

from msgspec.structs import replace

from forkline.metadata.model import Stream
from forkline.reduce.coordinator.progress_counter import ProgressCounter
from forkline.reduce.reducer_messages import CountProgress
from forkline.replication.reducers import Progress, Selection
from forkline.schema import RunConfig


def test_count_without_the_roster_does_not_affect_a_count_with_it():
    stream = Stream(stream_id="r#0", replicas=("a",), epochs={"a": 1}, opened_at=0)
    early = Selection("r", RunConfig(), stream, {}, ("a",))
    complete = replace(early, roster=replace(stream, stream_id="r#1", kind="roster"))

    async def read_roster(selection):
        return selection.roster and ["w0", "w1"]

    async def count_missing_workers():
        counter = ProgressCounter(
            mock.Mock(read_roster=read_roster),
            mock.Mock(count_indexed=mock.AsyncMock(return_value=None)),
            mock.Mock(admit=lambda *_: nullcontext()),
            max_run_count=10,
            count_cells=mock.AsyncMock(),
            count_retry_workers=mock.AsyncMock(),
        )
        replies = [await counter.count_progress(CountProgress([s])) for s in (early, complete)]
        return [progress.missing_worker_count for [progress] in replies]

    assert asyncio.run(count_missing_workers()) == [None, 2]


def test_count_after_an_accepted_loss_uses_no_earlier_index():
    stream = Stream(
        stream_id="r#1", replicas=("a",), epochs={"a": 1}, opened_at=0, accepted_losses={"b": 0}
    )
    counter = ProgressCounter(
        mock.Mock(read_roster=mock.AsyncMock(return_value=None)),
        mock.Mock(count_indexed=mock.AsyncMock(return_value=(Progress(10, 10), False))),
        mock.Mock(admit=lambda *_: nullcontext()),
        max_run_count=10,
        count_cells=mock.AsyncMock(),
        count_retry_workers=mock.AsyncMock(),
    )
    request = CountProgress([Selection("r", RunConfig(), stream, {}, ("a",))])
    assert asyncio.run(counter.count_progress(request)) == [Progress(0, 0)]
