"""A run's submission marks are bounded, and delayed copies do not change them."""

import asyncio
from unittest import mock

from forkline.errors import OverloadedError
from forkline.metadata.model import Run, Stream
from forkline.schema import RunConfig, SubmissionMarks
from forkline.service.submission_marks import MAX_FINISHED_BYTES, MarkWriter, merge_marks

WORKER_IDS = tuple(f"{index:0100}" for index in range(1000))


def test_any_number_of_workers_can_finish_despite_delayed_starts():
    marks = SubmissionMarks()
    for worker_id in WORKER_IDS:
        start = SubmissionMarks(started_workers=(worker_id,))
        marks = merge_marks(marks, start)
        assert marks.started_workers == (worker_id,)
        marks = merge_marks(marks, SubmissionMarks(finished_workers=(worker_id,)))
        assert merge_marks(marks, start) == marks
    assert sum(map(len, marks.finished_workers)) <= MAX_FINISHED_BYTES


def test_concurrent_marks_share_a_commit_that_refuses_only_the_excess():
    async def modify_run(run_id, change):
        commits.append(change(Run(run_id="r", config=RunConfig(), created_at=0, streams=(stream,))))
        return commits[-1]

    async def add_concurrently():
        writer = MarkWriter(mock.Mock(modify_run=modify_run))
        marks = (SubmissionMarks(started_workers=ids) for ids in (("a",), WORKER_IDS, ("b",)))
        calls = (writer.add_marks("r", item) for item in marks)
        return await asyncio.gather(*calls, return_exceptions=True)

    commits, stream = [], Stream(stream_id="r#0", replicas=("n",), epochs={"n": 1}, opened_at=0)
    assert [*map(type, asyncio.run(add_concurrently()))] == [Run, OverloadedError, Run]
    assert [run.submission_marks.started_workers for run in commits] == [("a", "b")]
