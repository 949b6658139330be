"""The repeats that a slice of a table lacks beside the other tests, as it would in a run."""

from collections import Counter
from collections.abc import Sequence

from forkline.importers.imported_log import DiagnosticHandler, ImportedLog, list_present_scores
from forkline.records.record_limits import MAX_REPEATS

# Fewer tests can have equally many attempts by chance, although their failures were omitted.
MIN_EVEN_SLICE_TEST_COUNT = 20


def _may_lack_repeats(logs: Sequence[ImportedLog], metric: str) -> bool:
    """Return whether the slice is small or uneven, and another test has more attempts in total."""
    totals, other_totals, lengths = Counter[str](), Counter[object](), []
    for log in logs:
        other_totals.update(log.other_attempt_counts.get(metric, {}))
        for test_id, repeats in log.scores.get(metric, {}).items():
            totals[test_id] += len(repeats)
            if list_present_scores(repeats):
                lengths.append(len(repeats))
    is_even = len(set(lengths)) == 1 and len(lengths) >= MIN_EVEN_SLICE_TEST_COUNT
    return not is_even and max(other_totals.values()) > min(totals.values(), default=MAX_REPEATS)


def _pad_longest_lists(
    logs: Sequence[ImportedLog], metric: str, on_notice: DiagnosticHandler
) -> None:
    """Extend each log's longest list with nulls, to the most attempts of its other tests."""
    paddings, lengths, kept_lengths = [], [], []
    for log in logs:
        lists = sorted(log.scores.get(metric, {}).values(), key=len)
        expected_count = max(log.other_attempt_counts.get(metric, {}).values(), default=0)
        lengths += [len(item) for item in lists if list_present_scores(item)]
        if lists and len(lists[-1]) < expected_count:
            paddings.append((log, lists.pop(), expected_count))
        kept_lengths += [len(item) for item in lists if list_present_scores(item)]
    if not (paddings and lengths):
        return
    log, repeats, expected_count = paddings[0]
    description = (
        f"tests that --where selects have at most {len(repeats):,} of the {expected_count:,} "
        f"attempts that another test has in {metric!r}"
    )
    # The shortest list sets how many repeats count, so nulls in it would let retries bias the mean.
    if min(lengths) not in kept_lengths:
        log.gaps.append(description)
        return
    for _, repeats, expected_count in paddings:
        repeats.extend([None] * (min(expected_count, MAX_REPEATS) - len(repeats)))
    on_notice(f"{log.file_name}: {description}; the rest count as missing")


def add_missing_repeats(logs: Sequence[ImportedLog], on_notice: DiagnosticHandler) -> None:
    """Add the nulls by which the method counts as many missing repeats as in the tables' run."""
    for metric in sorted({name for log in logs for name in log.other_attempt_counts}):
        if _may_lack_repeats(logs, metric):
            _pad_longest_lists(logs, metric, on_notice)
