"""The records of lists of repeats in which some scores are retries of lost executions.

Such a score counts in the estimate, and a gate takes it for missing because the lowest `retry` of
its slot exceeds that of the run. A record has one `retry`, and a slot is an index in a list. So the
scores of a list are sorted by `retry`, and each record continues the list of the previous one. It
has nulls in the slots of the earlier records, where the lower `retry` counts.
"""

import copy

import numpy as np

from forkline.importers.model.imported_log import Execution
from forkline.importers.tables.coded_columns import (
    group_rows,
    index_within_runs,
    mark_changes,
    sort_rows,
)
from forkline.importers.tables.table_scores import NULL_ITEM, TableScores


def split_by_retry(scores: TableScores) -> TableScores:
    """Return `scores` with a record for each worker and element of `scores.retries`, if any."""
    if scores.retries is None:
        return scores
    lists, _ = group_rows(scores.workers, scores.tests, scores.metrics)
    order = sort_rows(lists, scores.retries)
    lists, retries = lists[order], scores.retries[order]
    indexes = index_within_runs(np.bincount(lists))
    counts = 1 + indexes * mark_changes(lists, retries)  # each score, and the nulls before it
    rows, retries = order.repeat(counts), retries.repeat(counts)
    split = copy.copy(scores)
    split.workers, split.tests, split.metrics = (
        array[rows] for array in (scores.workers, scores.tests, scores.metrics)
    )
    split.items = np.full(len(rows), NULL_ITEM, scores.items.dtype)
    split.items[counts.cumsum() - 1] = scores.items[order]
    split.records, firsts = group_rows(split.workers, retries)
    numbers = scores.attempts.retry_numbers[retries[firsts]]
    split.executions = [
        (worker, Execution(None, int(number)))
        for worker, number in zip(split.workers[firsts].tolist(), numbers, strict=True)
    ]
    return split
