"""Storing a run's roster. `forkline.records.formats.roster_format` has its format."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.model import Run
from forkline.records.formats.batch import pack_batch, pack_raw_batch
from forkline.replication.appender import FULL_BYTES, Appender, StreamWriter, Submission
from forkline.replication.lost_streams import abandon_stream, finish_roster
from forkline.replication.quorum_reader import select_final
from forkline.service.lifecycle import Lifecycle, require_live
from forkline.utils.concurrency import discard_outcome

MAX_PENDING_PART_COUNT = 8  # each of FULL_BYTES; they share the fsyncs


def require_stored_roster(run: Run) -> Run:
    """Return `run`, or raise `UnavailableError` while its creation is unfinished."""
    if run.awaits_roster:
        raise UnavailableError(
            f"the roster of run {run.run_id!r} is not stored yet; if creating the run failed, "
            "create it again"
        )
    return run


def has_uncounted_roster(run: Run) -> bool:
    """Whether a release before 0.4.0, which could close a short roster, has stored the run's."""
    stream = run.roster_stream
    return stream is not None and run.has_stored_roster and not (stream.record_count or run.result)


async def verify_roster(lifecycle: Lifecycle, run: Run) -> Run:
    """Count the roster of a run that `has_uncounted_roster`, and abandon it if it is short."""
    stream = run.streams[1]
    counts = await lifecycle.reducers.count_records(select_final(run, stream))

    def store_count(run: Run) -> Run:
        if not has_uncounted_roster(run):
            return run
        counted = run.replace_stream(stream.stream_id, record_count=counts.record_count)
        return finish_roster(counted, stream.stream_id)

    return require_live(await lifecycle.runs.modify_run(run.run_id, store_count))


async def omit_restored_roster(lifecycle: Lifecycle, run: Run) -> Run:
    """Let a run of a backup go on without its roster, until a repeated creation stores that."""
    if not (run.is_restoring and run.awaits_roster and run.roster_stream):
        return run
    await lifecycle.close_stream(run.run_id, run.roster_stream.stream_id)  # abandoned as short
    return require_live(
        await lifecycle.runs.modify_run(
            run.run_id, lambda run: replace(run, is_restored_without_roster=True)
        )
    )


class RosterWriter:
    """Fills and closes the roster stream, which is created with the run.

    The stream is fenced only after a majority has all of its records, and is abandoned if it lacks
    any when it closes. Until then the run accepts no record. Repeating the creation finishes an
    interrupted roster, and replaces a lost one.
    """

    def __init__(self, lifecycle: Lifecycle) -> None:
        self._lifecycle = lifecycle
        self._appender = _create_appender(lifecycle, pack_raw_batch)
        # Only placeholders have keys that coding saves.
        self._coding_appender = _create_appender(lifecycle, pack_batch)

    async def store_roster(self, run: Run, records: Iterable[bytes]) -> Run:
        """Return the run once `records`, which have its `roster_digest`, are durable."""
        stream = run.roster_stream
        if stream and has_uncounted_roster(run) and not stream.is_missing:
            run = await verify_roster(self._lifecycle, run)
        run = await self._replace_lost_roster(run)
        if (stream := run.roster_stream) is None or stream.is_final:
            return run
        loop = asyncio.get_running_loop()
        appender = self._coding_appender if run.config.planned_entry_count else self._appender
        writer = appender.create_writer(stream)
        futures = deque[asyncio.Future[None]]()
        for part, size in _split_parts(records if stream.state == "open" else ()):
            deadline = loop.time() + self._lifecycle.context.settings.request_timeout_seconds
            submission = Submission(
                run.run_id, part, len(part), size, deadline, loop.create_future()
            )
            appender.append(writer, submission)
            submission.future.add_done_callback(discard_outcome)
            futures.append(submission.future)
            if len(futures) >= MAX_PENDING_PART_COUNT:
                await futures.popleft()
        await asyncio.gather(*futures)
        run = await self._lifecycle.close_stream(run.run_id, stream.stream_id)
        if not run.has_stored_roster:
            raise UnavailableError(f"the roster of run {run.run_id!r} was closed without some IDs")
        return run

    async def _replace_lost_roster(self, run: Run) -> Run:
        lost, lifecycle = run.roster_stream, self._lifecycle
        if run.result or lost is None or not (lost.is_missing or lost.is_abandoned):
            return run
        nodes = await lifecycle.context.directory.refresh()
        stream = await lifecycle.plan_next_stream(run, nodes)
        changed = abandon_stream(run, lost.stream_id, {})
        changed = replace(changed, streams=(*changed.streams, replace(stream, kind="roster")))
        if (committed := await lifecycle.context.registry.replace_run(changed, run)) is None:
            raise UnavailableError(f"run {run.run_id!r} changed while its roster was replaced")
        return require_live(await lifecycle.runs.confirm_run(committed))


def _create_appender(lifecycle: Lifecycle, pack: Callable[[list[bytes]], bytes]) -> Appender:
    return Appender(
        lifecycle.context,
        lifecycle.quorums,
        pack,
        on_done=_finish_submissions,
        on_closed=_fail_submissions,
        on_unavailable=lambda _, submissions, error: _finish_submissions(submissions, error),
    )


def _split_parts(records: Iterable[bytes]) -> Iterator[tuple[list[bytes], int]]:
    """Yield consecutive records of about FULL_BYTES, and their size."""
    part, size = [], 0
    for stored in records:
        part.append(stored)
        size += len(stored)
        if size >= FULL_BYTES:
            yield part, size
            part, size = [], 0
    if part:
        yield part, size


def _fail_submissions(writer: StreamWriter, submissions: list[Submission]) -> None:
    """Fail the parts of a roster whose stream a replica reports as fenced.

    The error is transient: after a restore of the metadata store, a replica can mistake a new
    stream for one that it has retired.
    """
    error = UnavailableError(f"a replica refuses the roster {writer.stream.stream_id!r} as closed")
    _finish_submissions(submissions, error)


def _finish_submissions(submissions: list[Submission], error: BaseException | None) -> None:
    for future in (submission.future for submission in submissions):
        if future.done():
            continue
        if error is None:
            future.set_result(None)
        else:
            future.set_exception(error)
