"""Checks the dashboard reads of a load against its acknowledgements, its seals and each other."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from benchmarks.generator import Observation

PROGRESS_KINDS = ("progress", "list")


def check_read_history(
    observations: Iterable[Observation], sealed_results: Mapping[str, Mapping[str, Any]]
) -> None:
    """Raise `AssertionError` if a read is stale or inconsistent. `sealed_results` is by run ID."""
    results_by_run: defaultdict[str, list[Observation]] = defaultdict(list)
    for read in observations:
        if read.kind not in PROGRESS_KINDS:
            results_by_run[read.run_id].append(read)
        elif read.record_count is None:  # No majority of the run's nodes answered in time.
            continue
        if not read.acknowledged_count <= (read.record_count or 0) <= read.submitted_count:
            raise AssertionError(f"record_count is outside [acknowledged, submitted]: {read}")
    for run_id, reads in results_by_run.items():
        _check_monotonicity(reads)
        _check_record_sets(reads, sealed_results.get(run_id))


def _check_monotonicity(reads: Sequence[Observation]) -> None:
    """Check that each of a run's results is as recent as all that ended before it started."""
    reads = sorted(reads, key=lambda read: read.end_seconds)
    versions = [(read.state == "sealed", read.record_count or 0) for read in reads]
    latest_versions = list(itertools.accumulate(versions, max, initial=(False, 0)))
    for read, version in zip(reads, versions, strict=True):
        index = bisect.bisect_left(reads, read.start_seconds, key=lambda other: other.end_seconds)
        if version < latest_versions[index]:
            raise AssertionError(
                f"an earlier read had (is_sealed, record_count) = {latest_versions[index]}: {read}"
            )


def _check_record_sets(reads: Sequence[Observation], sealed: Mapping[str, Any] | None) -> None:
    """Check that a query of one record set has one estimate, and that the full set is sealed.

    `sealed` is the sealed result, or None if the seal has timed out.
    """
    estimates = {(sealed["record_set_digest"], ""): sealed["estimate"]} if sealed else {}
    for read in reads:
        is_final = sealed and (
            read.state == "sealed" or read.record_count == sealed["record_count"]
        )
        if (
            sealed
            and is_final
            and read.record_set_digest != (digest := sealed["record_set_digest"])
        ):
            raise AssertionError(f"the sealed record_set_digest is {digest}: {read}")
        expected = estimates.setdefault((read.record_set_digest, read.query), read.estimate)
        if read.estimate != expected:
            raise AssertionError(f"the same records and query had the estimate {expected}: {read}")
