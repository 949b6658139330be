"""Submissions of several requests, between which a run must not be sealed as complete."""

import msgspec

from forkline.concurrency import Coalescer
from forkline.errors import OverloadedError
from forkline.metadata.model import Run
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.schema import SubmissionMarks

MAX_MARKS_BYTES = 2**16  # They are a part of the run's value in the metadata store.
MAX_FINISHED_BYTES = 2**14


class MarkWriter:
    """Concurrent requests for one run share a commit. Separate ones would conflict."""

    def __init__(self, runs: ConfirmedRuns) -> None:
        self._runs = runs
        self._pending_marks: dict[str, dict[SubmissionMarks, None]] = {}  # by run ID
        self._commits = Coalescer(self._commit_marks)

    async def add_marks(self, run_id: str, marks: SubmissionMarks) -> Run:
        """Merge `marks` into those of the run, if it is open."""
        self._pending_marks.setdefault(run_id, {})[marks] = None
        run, refused_marks = await self._commits.get(run_id)
        if marks in refused_marks:
            raise OverloadedError(f"run {run_id!r} has too many unfinished submissions")
        return run

    async def _commit_marks(self, run_id: str) -> tuple[Run, set[SubmissionMarks]]:
        pending_marks, refused_marks = self._pending_marks.pop(run_id), set[SubmissionMarks]()

        def add_pending(run: Run) -> Run:
            refused_marks.clear()
            stored = run.submission_marks
            for marks in pending_marks if run.state == "open" else ():
                if (merged := merge_marks(stored, marks)) is None:
                    refused_marks.add(marks)
                else:
                    stored = merged
            return msgspec.structs.replace(run, submission_marks=stored)

        return await self._runs.modify_run(run_id, add_pending), refused_marks


def merge_marks(stored: SubmissionMarks, added: SubmissionMarks) -> SubmissionMarks | None:
    """Return the union, in which a delayed copy of a worker's start does not undo its finish.

    The earliest finished workers are dropped, so a much delayed copy can only refuse a seal.
    Returns None if the union is too large.
    """
    has_workers = added.started_workers or added.finished_workers
    are_exports_whole = len(added.export_starts) == len(added.export_ends)
    if are_exports_whole and not (has_workers or stored.has_unfinished_export):
        return stored
    finished = dict.fromkeys(stored.finished_workers + added.finished_workers)
    started = {*stored.started_workers, *added.started_workers} - finished.keys()
    retained, size = [], 0
    for worker_id in reversed(finished):
        if (size := size + len(worker_id.encode()) + 1) > MAX_FINISHED_BYTES:
            break
        retained.append(worker_id)
    merged = SubmissionMarks(
        started_workers=tuple(sorted(started)),
        finished_workers=tuple(reversed(retained)),
        export_starts=tuple(sorted({*stored.export_starts, *added.export_starts})),
        export_ends=tuple(sorted({*stored.export_ends, *added.export_ends})),
    )
    # The slack lets every submission that has started finish.
    max_size = MAX_MARKS_BYTES // (3 if added.started_workers or added.export_starts else 1)
    size = len(msgspec.msgpack.encode(msgspec.structs.replace(merged, finished_workers=())))
    return merged if size <= max_size or merged == stored else None


def describe_unfinished_submission(marks: SubmissionMarks) -> str | None:
    """Return a clause on a submission that has started and not finished, if there is one."""
    if marks.started_workers:
        return f"the submission of worker {marks.started_workers[0][:64]!r} is unfinished"
    if marks.has_unfinished_export:
        return "an export's first record was submitted, and not its last"
    return None
