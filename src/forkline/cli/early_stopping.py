"""Gates on open runs. `gate_rule` allows for the workers that have not reported."""

import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from forkline.cli.gate_rule import Gate, GateInterval
from forkline.cli.sources import RunSource, Source
from forkline.cli.text import print_diagnostic
from forkline.errors import ConflictError, InvalidRequestError

POLL_INTERVAL_SECONDS = 1.0

T = TypeVar("T")


def poll_open_runs(
    sources: Sequence[Source],
    read: Callable[[], tuple[T, GateInterval]],
    gate: Gate,
    max_wait_seconds: float | None,
) -> tuple[T, GateInterval] | None:
    """Return the first value of `read` on which `gate` decides, or the last one at the timeout.

    Returns None once every run is sealed. Later records can resolve a `ConflictError` of `read`,
    so it is raised only at the timeout.
    """
    runs = [source for source in sources if isinstance(source, RunSource)]
    if len(runs) < len(sources):
        raise InvalidRequestError("--stop-early applies to runs only; submit the files as a run")
    started_at, has_printed_refusal = time.monotonic(), False
    while open_runs := [source for source in runs if source.run.state != "sealed"]:
        for source in open_runs:
            if source.run.expected_workers is None:
                raise ConflictError(
                    f"run {source.name!r} has no expected workers, which --stop-early needs; "
                    "create it with --expected-workers or --roster"
                )
        is_last = max_wait_seconds is not None and time.monotonic() - started_at >= max_wait_seconds
        try:
            if is_last or all(source.result.record_count for source in open_runs):
                reading = read()
                if is_last or gate.decide(reading[1]) != "inconclusive":
                    return reading
        except ConflictError as error:
            if is_last:
                raise
            if not has_printed_refusal:
                print_diagnostic(f"no decision yet: {error}")
                has_printed_refusal = True
        time.sleep(POLL_INTERVAL_SECONDS)
        for source in runs:
            source.refresh()
    return None
