"""Gates on open runs, with the interval that stays valid under repeated looks."""

import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from forkline.cli.sources import RunSource, Source
from forkline.errors import InvalidRequestError, RunIncompleteError
from forkline.results import Interval

POLL_INTERVAL_SECONDS = 1.0

T = TypeVar("T")


def poll_open_runs(
    sources: Sequence[Source],
    read_provisional: Callable[[], tuple[T, Interval | None]],
    is_decisive: Callable[[Interval], bool],
    max_wait_seconds: float | None,
    allow_incomplete: bool,
) -> tuple[T, Interval] | None:
    """Return the first provisional reading whose interval decides, or the last one at the timeout.

    Returns None once every run is sealed. `read_provisional` returns a document and its interval
    for repeated looks, or None for the interval if it has none yet.
    """
    runs = [source for source in sources if isinstance(source, RunSource)]
    if len(runs) < len(sources):
        raise InvalidRequestError("--stop-early applies to runs only; submit the files as a run")
    started_at = time.monotonic()
    while any(source.run.state != "sealed" for source in runs):
        for source in runs:
            source.check_complete(allow_incomplete, allow_open=True)
        is_last = max_wait_seconds is not None and time.monotonic() - started_at >= max_wait_seconds
        if all(source.result.record_count for source in runs):
            document, interval = read_provisional()
            if interval is not None and (is_last or is_decisive(interval)):
                return document, interval
        if not is_last:
            time.sleep(POLL_INTERVAL_SECONDS)
        for source in runs:
            source.refresh()
        if is_last and any(source.run.state != "sealed" for source in runs):
            raise RunIncompleteError(
                f"no interval for repeated looks after {max_wait_seconds:g} s: the run has no "
                "scores, too few workers, or all of its workers and must be sealed"
            )
    return None
