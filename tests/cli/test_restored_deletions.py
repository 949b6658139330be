"""A restore deletes only a run that has served no client."""

import pytest

from forkline import Client, ConflictError, RunDeletedError
from forkline.schema import RestoreCompletion, RestoredRunRequest


@pytest.mark.parametrize("has_served", [False, True])
def test_deletion_by_a_restore_requires_an_unfinished_restore(cluster, run_id, has_served):
    deletion = RestoreCompletion(labels={}, is_pinned=False, is_deleted=True)
    with Client(cluster.urls) as client:
        client.begin_restore(run_id, 1.5, RestoredRunRequest())
        if has_served:
            client.finish_restore(run_id, RestoreCompletion(labels={}, is_pinned=False))
            with pytest.raises(ConflictError, match="in use"):
                client.finish_restore(run_id, deletion)
            assert client.get_run(run_id).state == "open"
        else:
            client.finish_restore(run_id, deletion)
            with pytest.raises(RunDeletedError):
                client.get_run(run_id)
