"""A backup saves the records of a run whose roster cannot be read."""

from unittest import mock

import forkline
from forkline.backup import write_backup
from forkline.backup.backup_files import get_archive_path, read_manifest, read_saved_ids
from forkline.errors import UnavailableError
from tests.cluster.helpers import generate_records


def test_backup_saves_and_names_the_records_of_a_run_without_its_roster(start_cluster, tmp_path):
    directory = tmp_path / "backup"
    with forkline.Client(start_cluster(1).urls) as client:
        client.create_run("x", roster=["a", "b"])
        client.submit_many("x", generate_records(5))
        result = client.get_result("x", include_record_ids=True)
        with mock.patch.object(client, "get_roster", side_effect=UnavailableError("no archive")):
            summary = write_backup(client, directory)
    digest = result.record_set_digest
    assert str(get_archive_path(directory, "x", digest)) in summary.failures["x"]
    assert read_saved_ids(directory, "x", digest) == set(result.record_ids)
    assert not read_manifest(summary.manifest_path).entries
