"""Polls a gate on open runs. The gate itself allows for the workers that have not reported."""

import time
from collections.abc import Callable, Sequence

from forkline.cli.sources.run_source import RunSource
from forkline.cli.sources.source_options import Source
from forkline.cli.views.text import print_diagnostic
from forkline.errors import ConflictError, InvalidRequestError
from forkline.gates.gate_schema import GateReport

POLL_INTERVAL_SECONDS = 1.0


def poll_open_runs(
    sources: Sequence[Source], evaluate: Callable[[], GateReport], max_wait_seconds: float | None
) -> GateReport | None:
    """Return the first report of `evaluate` that has a decision, or the last one at the timeout.

    Returns None once every run is sealed. Later records can resolve a `ConflictError` of
    `evaluate`, so it is raised only at the timeout.
    """
    runs = [source for source in sources if isinstance(source, RunSource)]
    if len(runs) < len(sources):
        raise InvalidRequestError("--stop-early applies to runs only; submit the files as a run")
    started_at, printed_refusal = time.monotonic(), None
    while open_runs := [source for source in runs if source.run.state != "sealed"]:
        for source in open_runs:
            if not source.completeness.has_known_size:
                raise ConflictError(
                    f"run {source.name!r} has no expected workers, which --stop-early needs; "
                    "create it with --expected-workers or --roster"
                )
        is_last = max_wait_seconds is not None and time.monotonic() - started_at >= max_wait_seconds
        try:
            if is_last or all(source.run.received_count != 0 for source in open_runs):
                report = evaluate()
                if is_last or report.decision != "inconclusive":
                    return report
        except ConflictError as error:
            if is_last:
                raise
            # The counts in a message change with every poll, and its advice with the cause.
            if (advice := str(error).rpartition("; ")[2]) != printed_refusal:
                print_diagnostic(f"no decision yet: {error}")
                printed_refusal = advice
        time.sleep(POLL_INTERVAL_SECONDS)
        for source in runs:
            source.refresh()
    return None
