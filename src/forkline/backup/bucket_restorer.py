"""Restoring the runs that another cluster has left in this cluster's object store."""

import sys
from collections import Counter
from collections.abc import Sequence

from forkline.backup.run_tasks import BackupSummary
from forkline.backup_schema import SegmentRestoration
from forkline.client import Client
from forkline.errors import ConflictError, NotFoundError, UnavailableError


def restore_from_bucket(
    client: Client, cluster_id: str, run_ids: Sequence[str] = (), segment: str | None = None
) -> BackupSummary:
    """Restore all runs of the cluster `cluster_id`, or only `run_ids`.

    With `segment`, the runs get their values in that segment instead of their newest ones.

    Raises:
        UnavailableError: a listed segment cannot be read. No older one was restored.
    """
    states: dict[str, str] = {}
    summary = BackupSummary(f"cluster {cluster_id}", Counter(), {})
    failures, errors = summary.failures, summary.restore_errors

    def is_undecided(run_id: str) -> bool:
        return not (run_id in states or run_id in failures or run_id in errors)

    names, finished_names = [segment] if segment else client.list_segments(cluster_id), set()
    unsealed_ids: set[str] = set()  # an older segment can have their seals in an abandoned history
    is_own_id = False  # any older segment can then have a seal that the cluster has lost
    while names and (not run_ids or is_own_id or unsealed_ids or any(map(is_undecided, run_ids))):
        name, *names = names
        request = SegmentRestoration(
            cluster_id=cluster_id,
            segment=name,
            run_ids=list(run_ids),
            skipped_run_ids=list(failures),
        )
        try:
            reply = client.restore_segment(request)
        except NotFoundError as error:
            if segment:
                raise
            names = [n for n in client.list_segments(cluster_id) if n not in finished_names]
            if name in names:
                raise UnavailableError(f"{error}, but lists it; repeat the restore") from None
            continue  # the original still runs, and has replaced it by a newer one
        finished_names.add(name)
        for run_id in unsealed_ids.intersection(reply.skipped_sealed_run_ids):
            unsealed_ids.remove(run_id)
            failures[run_id] += (
                ". It was sealed in a state from which the cluster was put back; to restore that, "
                f"pass --run {run_id} --segment {name}"
            )
        # Only the first segment with a run has its newest value.
        summary.incomplete_run_ids += filter(is_undecided, reply.incomplete_run_ids)
        for run_id, state in reply.restored_runs.items():
            if is_undecided(run_id):
                states[run_id] = sys.intern(state)
        for run_id in list(filter(is_undecided, reply.missing_runs)):
            state = reply.missing_runs[run_id]
            failures[run_id] = f"it was {state}, and its records were not uploaded"
            if state != "sealed":
                unsealed_ids.add(run_id)
        for run_id in list(filter(is_undecided, reply.conflicting_runs)):
            errors[run_id] = ConflictError(
                f"in the cluster, it {reply.conflicting_runs[run_id]}; a restore from the bucket "
                "changes no existing run, so restore into a new cluster"
            )
        is_own_id = reply.lost_seal_run_ids is not None
        for run_id in reply.lost_seal_run_ids or ():
            if run_id not in errors:
                states.pop(run_id, None)
                errors[run_id] = ConflictError(
                    "the cluster lacks a seal from a state from which it was put back; to restore "
                    f"that into a new cluster, pass --run {run_id} --segment {name}"
                )
    summary.run_counts.update(states.values())
    for run_id in (run_id for run_id in run_ids if run_id not in states and run_id not in errors):
        reason = summary.failures.pop(run_id, "no segment has it")
        errors[run_id] = NotFoundError(f"the backup lacks it: {reason}")
    return summary
