"""Releases before 0.4.0 stored the names in a run's options as they were given."""

import json

import pytest
from msgspec.structs import replace

from forkline.backup import restore_backup, write_backup
from forkline.backup.backup_files import Manifest, encode_manifest
from forkline.errors import InvalidRequestError
from tests.cli.backup_helpers import read_manifest

NAME = "pre\u0301cision"
OPTIONS = {
    "metric": {"metric": NAME},
    "cluster_by": {"cluster_by": NAME},
    "score_range": {"score_range": {NAME: (0, 0.5)}},  # which has refused no score
}
INVALID_OPTIONS = {
    "many_marks": {"cluster_by": "e" + "\u0301" * 40},
    "equal_keys": {"score_range": {NAME: (0, 0.5), "pr\xe9cision": (0, 1)}},
}
RECORD = {
    "worker_id": "w",
    "scores": {f"t{index}": {NAME: index % 2} for index in range(40)},
    "tags": {f"t{index}": {NAME: f"c{index // 4}"} for index in range(40)},
}


def test_runs_keep_their_sealed_bytes_and_can_be_sealed_backed_up_and_restored(
    open_client, tmp_path
):
    source, upgraded, restored = open_client(), open_client(), open_client()
    options = {f"sealed-{name}": item for name, item in (OPTIONS | INVALID_OPTIONS).items()}
    options |= OPTIONS
    for run_id in options:
        source.create_run(run_id)
        source.submit(run_id, RECORD)
        if run_id not in OPTIONS:
            source.seal(run_id)
    path, entries = write_backup(source, tmp_path).manifest_path, {}
    for run_id, entry in read_manifest(path).entries.items():
        result = entry.result and json.dumps(json.loads(entry.result) | {"method": "earlier"})
        entries[run_id] = replace(entry, run=replace(entry.run, **options[run_id]), result=result)
    path.write_bytes(encode_manifest(Manifest(entries, {}, 1)))
    assert not restore_backup(upgraded, tmp_path).restore_errors

    for run_id, item in OPTIONS.items():
        upgraded.create_run(run_id, **item)
        result = upgraded.seal(run_id)
        assert (result.estimate, result) == (0.5, upgraded.get_result(run_id))
        assert upgraded.get_explanation(f"sealed-{run_id}").sealed_result.method == "earlier"
    for name, item in INVALID_OPTIONS.items():
        assert upgraded.create_run(f"sealed-{name}", **item).state == "sealed"
        with pytest.raises(InvalidRequestError, match="Unicode form NFC"):
            upgraded.create_run("new", **item)
    assert not write_backup(upgraded, tmp_path).failures
    assert not restore_backup(restored, tmp_path).restore_errors
    for client in upgraded, restored:
        for run_id in options.keys() - OPTIONS.keys():
            assert client.export_result(run_id).decode() == entries[run_id].result
        assert client.get_run("metric").metric == NAME
