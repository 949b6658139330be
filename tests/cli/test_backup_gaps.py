"""A backup hides no gap of a run, and an unreadable run does not hold it up."""

import pytest

import forkline
from forkline.backup import write_backup
from tests.cli.backup_helpers import get_archive_path
from tests.cli.test_interrupted_restore import LATE_RECORDS, RECORDS, create_run


@pytest.mark.parametrize("gap", ["one log is partial", "late records"])
def test_gate_refuses_the_archive_of_a_run_that_gained_a_gap_after_its_first_backup(
    open_client, run_command, tmp_path, gap
):
    client = open_client()
    create_run(client, "a", expected_workers=len(RECORDS))
    path = get_archive_path(tmp_path, "a", client.get_result("a").record_set_digest)
    write_backup(client, tmp_path)
    run_command("check", path, "--at-least=0")
    if gap == "late records":
        with pytest.raises(forkline.RunSealedError):
            client.submit_many("a", LATE_RECORDS)
    else:
        client.edit_labels("a", {"incomplete_import": gap})
    write_backup(client, tmp_path)
    assert gap in run_command("check", path, "--at-least=0", exit_code=4).stderr
    run_command("runs", "export", "a", "-o", "a.jsonl", "--url", client.urls[0])
    assert gap in run_command("check", "a.jsonl", "--at-least=0", exit_code=4).stderr
    inode = path.stat().st_ino
    write_backup(client, tmp_path)
    assert path.stat().st_ino == inode


def test_backup_refuses_the_export_of_an_open_run_that_ends_between_two_records(
    open_client, tmp_path, monkeypatch
):
    client = open_client()
    create_run(client, "a", is_sealed=False)
    lines = b"".join(client.export_ndjson("a", raw=True)).splitlines(keepends=True)
    monkeypatch.setattr(client, "export_ndjson", lambda *_, **__: lines[:-1])
    assert f"expected at least {len(RECORDS)}" in write_backup(client, tmp_path).failures["a"]
