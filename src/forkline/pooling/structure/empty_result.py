"""The fields of a result that no method computes."""

import numpy as np

from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.results import METHOD_VERSION, Result


def build_empty_result(columns: RecordColumns) -> Result:
    """Return the counts and digest of `columns`, without statistics."""
    records_per_worker = np.bincount(columns.worker_indexes)
    return Result(
        run_id=None,
        state="provisional",
        method=METHOD_VERSION,
        record_count=len(columns.estimates),
        worker_count=len(records_per_worker),
        reexecuted_worker_count=int(np.count_nonzero(records_per_worker > 1)),
        expected_workers=None,
        is_incomplete=False,
        record_set_digest=columns.digest,
        estimate=None,
        interval=None,
        evidence_interval=None,
        disagreement=None,
        naive=None,
        distinct_evidence=None,
        effective_workers=None,
        limiting_factor=None,
    )
