"""Detects tables of different models that no column tells apart."""

import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import combinations
from statistics import fmean

from forkline.errors import ConflictError
from forkline.importers.imported_log import ImportedLog, list_present_scores
from forkline.importers.table_columns import FILE_COLUMN

# By Hoeffding's inequality, two replicates differ by more in under 0.07% of cases.
_MAX_Z_SCORE = 4.0
# More tables are the reports of a fleet, of which some may be broken.
_MAX_TABLE_COUNT = 10


def check_unnamed_tables(logs: Sequence[ImportedLog]) -> None:
    """Refuse tables without a model, worker, lineage or trial that disagree beyond chance."""
    means: dict[str, dict[str, float]] = defaultdict(dict)
    unnamed = [
        log
        for log in logs
        if log.kind == "table"
        and not (log.model or log.has_worker_column or log.lineage or log.trials)
    ]
    for log in unnamed if 1 < len(unnamed) <= _MAX_TABLE_COUNT else ():
        for test_id, repeats in log.selected_scores.items():
            if scores := list_present_scores(repeats):
                means[log.file_name][test_id] = fmean(scores)
    pairs = list(combinations(means.items(), 2))
    for (name_a, a), (name_b, b) in pairs:
        differences = [a[test_id] - b[test_id] for test_id in a if test_id in b]
        max_z_score = math.sqrt(_MAX_Z_SCORE**2 + 2 * math.log(len(pairs)))
        if abs(math.fsum(differences)) > max_z_score * math.hypot(*differences):
            raise ConflictError(
                f"{name_a} and {name_b} differ by {abs(fmean(differences)):.3g} on the same "
                f"{len(differences):,} tests, as two models would. Use `forkline compare`, or pass "
                f"--repeat-column {FILE_COLUMN} if they are repeats of one model"
            )
