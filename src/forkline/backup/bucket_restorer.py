"""Restoring the runs that another cluster has left in this cluster's object store."""

import sys
from collections import Counter
from collections.abc import Sequence

from forkline.backup.run_tasks import BackupSummary
from forkline.client import Client
from forkline.errors import ConflictError, NotFoundError
from forkline.schema import SegmentRestoration


def restore_from_bucket(
    client: Client, cluster_id: str, run_ids: Sequence[str] = ()
) -> BackupSummary:
    """Restore all runs of the cluster `cluster_id`, or only `run_ids`."""
    states: dict[str, str] = {}
    summary = BackupSummary(f"cluster {cluster_id}", Counter(), {})
    failures, errors = summary.failures, summary.restore_errors
    names, finished_names = client.list_segments(cluster_id), set()
    while names and not (run_ids and all(run_id in states for run_id in run_ids)):
        name, *names = names
        finished_names.add(name)
        request = SegmentRestoration(cluster_id=cluster_id, segment=name, run_ids=list(run_ids))
        try:
            reply = client.restore_segment(request)
        except NotFoundError:  # the original still runs, and has written a newer one
            names = [n for n in client.list_segments(cluster_id) if n not in finished_names]
            continue
        states |= {run_id: sys.intern(state) for run_id, state in reply.restored_runs.items()}
        for run_id, state in reply.missing_runs.items():
            failures.setdefault(run_id, f"it was {state}, and its records were not uploaded")
        # A forced recovery of the original can have freed an ID, which a newer run then took.
        for run_id in (run_id for run_id in reply.conflicting_run_ids if run_id not in states):
            errors[run_id] = ConflictError(f"the cluster has another run {run_id!r}")
    summary.run_counts.update(states.values())
    summary.failures = {run_id: text for run_id, text in failures.items() if run_id not in states}
    for run_id in (run_id for run_id in run_ids if run_id not in states and run_id not in errors):
        reason = summary.failures.pop(run_id, "no segment has it")
        errors[run_id] = NotFoundError(f"the backup lacks it: {reason}")
    return summary
