"""A restore deletes only a run that has served no client."""

import pytest

from forkline import Client, ConflictError, RunDeletedError
from forkline.backup import restore_backup, write_backup
from forkline.schema import RestoreCompletion, RestoredRunRequest
from tests.cli.test_interrupted_restore import create_run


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


def test_restored_deleted_runs_keep_their_times(open_client, tmp_path):
    def list_times(client):
        return [(run.created_at, run.sealed_at) for run in client.list_runs("deleted")]

    source, target = open_client(), open_client()
    for run_id in "open", "sealed":
        create_run(source, run_id, is_sealed=run_id == "sealed")
        source.delete_run(run_id)
    assert [bool(sealed_at) for _, sealed_at in list_times(source)] == [False, True]
    write_backup(source, tmp_path)
    assert not restore_backup(target, tmp_path).restore_errors
    assert list_times(target) == list_times(source)
