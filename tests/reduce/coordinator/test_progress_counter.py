"""A count has the records of its request, and belongs to one stream and one roster."""

import asyncio
from contextlib import nullcontext
from unittest import mock

import pytest
from msgspec.structs import replace

from forkline.errors import StorageFullError
from forkline.metadata.model import Stream
from forkline.reduce.coordinator.progress_counter import ProgressCounter
from forkline.reduce.reducer_messages import CountProgress
from forkline.replication.reducers import Progress, Selection
from forkline.schema import RunConfig
from forkline.storage.batch_sets import add_batch, iterate_ranges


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
            count_trials=mock.AsyncMock(),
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
        count_trials=mock.AsyncMock(),
    )
    request = CountProgress([Selection("r", RunConfig(), stream, {}, ("a",))])
    assert asyncio.run(counter.count_progress(request)) == [Progress(0, 0)]


def select_batches(config, batch_count, **fields):
    """Each batch stands for one record of a worker of its own."""
    stream = Stream(stream_id="r#0", replicas=("a",), epochs={"a": 1}, opened_at=0)
    batches = {}
    for sequence in range(batch_count):
        add_batch(batches, 1, sequence)
    return Selection("r", config, stream, batches, ("a",), **fields)


def count_batches(selection):
    return sum(end - start for _, start, end in iterate_ranges(selection.batches))


def count_concurrently(selections, indexed_counts, count_selection):
    counter = ProgressCounter(
        mock.Mock(),
        mock.Mock(count_indexed=mock.AsyncMock(return_value=indexed_counts)),
        mock.Mock(admit=lambda *_: nullcontext()),
        10,
        count_selection,
        count_selection,
    )
    return asyncio.run(counter.count_progress(CountProgress(selections)))


def test_cells_are_counted_on_the_records_of_all_waiting_calls():
    config = RunConfig(planned_entry_count=3, planned_cell_count=3, roster_digest="0" * 64)
    roster = Stream(stream_id="r#1", replicas=("a",), epochs={}, opened_at=0, kind="roster")

    async def count_cells(selection):
        return Progress(count_batches(selection), count_batches(selection))

    selections = [select_batches(config, count, roster=roster) for count in (3, 2)]
    assert count_concurrently(selections, None, count_cells) == [Progress(3, 3)] * 2


@pytest.mark.parametrize("expected_count", [3, 4])
def test_workers_and_their_repeats_are_counted_on_one_selection(expected_count):
    async def count_trials(selection):  # the third worker repeats the first
        worker_count = count_batches(selection)
        return Progress(worker_count, worker_count, expected_count - min(2, worker_count))

    selections = [select_batches(RunConfig(expected_workers=expected_count), n) for n in (3, 2)]
    counts = count_concurrently(selections, (Progress(3, 3), True), count_trials)
    assert counts == [Progress(3, 3, expected_count - 2)] * 2


def test_run_without_space_for_its_index_lacks_only_the_count_of_missing_workers():
    config, failure = RunConfig(expected_workers=3), StorageFullError("no space for the index")
    [progress] = count_concurrently(
        [select_batches(config, 3)], (Progress(3, 3), True), mock.AsyncMock(side_effect=failure)
    )
    assert (progress.record_count, progress.worker_count) == (3, 3)
    assert progress.count_missing_workers(config) is None
