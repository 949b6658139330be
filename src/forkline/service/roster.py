"""Storing a run's roster. `forkline.records.formats.roster_format` has its format."""

import asyncio
from collections.abc import Sequence

from forkline.errors import UnavailableError
from forkline.metadata.model import Run
from forkline.records.formats.batch import pack_raw_batch
from forkline.replication.appender import FULL_BYTES, Appender, Submission
from forkline.service.lifecycle import Lifecycle


def require_stored_roster(run: Run) -> Run:
    """Return `run`, or raise `UnavailableError` while its creation is unfinished."""
    if run.awaits_roster:
        raise UnavailableError(
            f"the roster of run {run.run_id!r} is not stored yet; if creating the run failed, "
            "create it again"
        )
    return run


class RosterWriter:
    """Fills and closes the roster stream, which is created with the run.

    The stream is fenced only after a majority has all of its records, so a closed one is complete.
    Until then the run accepts no record. Repeating an interrupted creation finishes it.
    """

    def __init__(self, lifecycle: Lifecycle) -> None:
        self._lifecycle = lifecycle
        self._appender = Appender(
            lifecycle.context,
            lifecycle.quorums,
            pack_raw_batch,
            on_done=_finish_submissions,
            on_closed=lambda _, submissions: _finish_submissions(submissions, None),
        )

    async def store_roster(self, run: Run, records: Sequence[bytes]) -> Run:
        """Return the run once `records`, which have its `roster_digest`, are durable."""
        stream = run.roster_stream
        if stream is None or stream.is_final:
            return run
        loop = asyncio.get_running_loop()
        writer = self._appender.create_writer(stream)
        part, size = [], 0
        for count, stored in enumerate(records if stream.state == "open" else (), 1):
            part.append(stored)
            size += len(stored)
            if size >= FULL_BYTES or count == len(records):
                deadline = loop.time() + self._lifecycle.context.settings.request_timeout_seconds
                submission = Submission(
                    run.run_id, part, len(part), size, deadline, loop.create_future()
                )
                self._appender.append(writer, submission)
                await submission.future
                part, size = [], 0
        return await self._lifecycle.close_stream(run.run_id, stream.stream_id)


def _finish_submissions(submissions: list[Submission], error: BaseException | None) -> None:
    for future in (submission.future for submission in submissions):
        if future.done():
            continue
        if error is None:
            future.set_result(None)
        else:
            future.set_exception(error)
