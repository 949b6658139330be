"""A restore that exits with 0 has the manifest's state, and one that fails can be repeated."""

import json
from unittest import mock

import pytest
from msgspec.structs import replace

import forkline
from forkline import Client, RunDeletedError
from forkline.backup import (
    backup_restorer,
    backup_store,
    backup_writer,
    restore_backup,
    write_backup,
)
from forkline.backup.backup_files import Manifest, encode_manifest
from forkline.backup_schema import RestoreCompletion, RestoredRunRequest, RunRestoration
from forkline.client.batches import RequestBatch
from forkline.errors import ConflictError, InvalidRequestError, UnavailableError
from tests.backup.helpers import LATE_RECORDS, RECORDS, InterruptionError, create_run
from tests.cli.backup_helpers import read_manifest
from tests.cluster.helpers import (
    export_raw,
    generate_records,
    list_archives,
    send_request,
    wait_until,
)


def interrupt_restore(client, path, batch_count):
    """Restore until `batch_count` requests with one record each are acknowledged."""
    restore_records, batch_indexes = client.restore_records, iter(range(batch_count))

    def restore_or_exit(run_id, batch):
        if next(batch_indexes, None) is None:
            raise InterruptionError
        restore_records(run_id, batch)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(backup_restorer, "MAX_BATCH_BYTES", 1)
        patch.setattr(backup_restorer, "restore_archives", lambda *_: False)
        patch.setattr(backup_restorer, "map_concurrently", map)
        patch.setattr(client, "restore_records", restore_or_exit)
        with pytest.raises(InterruptionError):
            restore_backup(client, path)


@pytest.mark.parametrize("is_created_first", [False, True])
@pytest.mark.parametrize("batch_count", [10, 31], ids=["before the seal", "in the late records"])
def test_run_that_is_being_restored_serves_no_client_and_no_backup(
    open_client, tmp_path, batch_count, is_created_first
):
    source, target = open_client(), open_client("--request-timeout-seconds", "1")
    create_run(source, "a", late_records=LATE_RECORDS)
    create_run(source, "b")
    write_backup(source, tmp_path)
    if is_created_first:
        target.create_run("a")
    interrupt_restore(target, tmp_path, batch_count)

    assert target.get_run("a").is_restoring
    for method, path, body in (
        ("POST", "/records", generate_records(1, seed=2)),
        ("POST", "/seal", {}),
        ("GET", "/result", None),
        ("GET", "/records", None),
        ("GET", "/late_records", None),
        ("PUT", "/pin", None),
        ("PATCH", "", {"labels": {"name": "value"}}),
    ):
        assert send_request(target.node, method, f"/v1/runs/a{path}", json=body).status_code == 503
    assert write_backup(target, tmp_path).failures.keys() == {"a", "b"}

    summary = restore_backup(target, tmp_path)
    assert (summary.run_counts, summary.restore_errors) == ({"sealed": 2}, {})
    for run_id in "ab":
        assert target.export_result(run_id) == source.export_result(run_id)
    assert len(export_raw(target, "a", late=True)) == len(LATE_RECORDS)
    assert not write_backup(target, tmp_path).failures


@pytest.mark.parametrize("is_sealed", [False, True])
def test_suspended_run_serves_again_with_a_record_that_it_acknowledged(
    open_client, tmp_path, is_sealed
):
    source, target = open_client(), open_client()
    create_run(source, "a", is_sealed=is_sealed)
    write_backup(source, tmp_path)
    target.create_run("a")
    interrupt_restore(target, tmp_path, 10)
    # As another ingress would store it, which has cached the run as serving.
    target.restore_records("a", RequestBatch(json.dumps(LATE_RECORDS[0]).encode(), 1))
    assert bool(restore_backup(target, tmp_path).restore_errors) == is_sealed
    assert not target.get_run("a").is_restoring
    assert len(export_raw(target, "a")) == len(RECORDS) + 1


def test_earlier_manifest_does_not_resume_a_suspended_partial_run(open_client, tmp_path):
    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:5], is_sealed=False)
    write_backup(source, tmp_path / "earlier")
    create_run(source, "a")
    write_backup(source, tmp_path / "later")
    restore_backup(target, tmp_path / "earlier")
    interrupt_restore(target, tmp_path / "later", 10)
    assert restore_backup(target, tmp_path / "earlier").restore_errors
    assert target.get_run("a").is_restoring
    assert not restore_backup(target, tmp_path / "later").restore_errors
    assert target.get_result("a").record_count == len(RECORDS)


def test_restore_keeps_changes_that_just_precede_its_suspension(open_client, tmp_path, monkeypatch):
    source, target = open_client(), open_client()
    create_run(source, "a")
    write_backup(source, tmp_path)
    target.create_run("a")
    get_content = target.get_run_content

    def edit_run_and_get_content(run_id):
        target.pin_run(run_id)
        target.edit_labels(run_id, {"owner": "evals"})
        return get_content(run_id)

    monkeypatch.setattr(target, "get_run_content", edit_run_and_get_content)
    restore_backup(target, tmp_path)
    run = target.get_run("a")
    assert (run.state, run.is_pinned, run.labels) == ("sealed", True, {"owner": "evals"})


def test_unfinished_restore_fails_the_status_and_escapes_auto_seal_and_retention(
    open_client, tmp_path
):
    source, target = open_client(), open_client("--retention-seconds", "1")
    options = {"expected_workers": 2, "auto_seal": True}
    create_run(source, "open", **options)
    interrupt_restore(target, write_backup(source, tmp_path / "first").manifest_path, 10)
    create_run(source, "late", late_records=LATE_RECORDS)
    interrupt_restore(target, write_backup(source, tmp_path / "second").manifest_path, 31)
    create_run(target, "witness", is_sealed=False, **options)
    wait_until(lambda: list(target.list_runs("deleted", prefix="witness")))
    assert {run.run_id: run.state for run in target.list_runs()} == {
        "open": "open",
        "late": "sealed",
    }
    wait_until(
        lambda: any(
            "the restore of runs late, open" in p for p in target.get_cluster_status().problems
        )
    )


def test_restore_that_ends_before_the_late_records_fails_the_status(open_client, tmp_path):
    source, target = open_client(), open_client()
    create_run(source, "a", late_records=LATE_RECORDS)
    write_backup(source, tmp_path)
    interruption = mock.patch.object(target, "get_run_content", side_effect=InterruptionError)
    with interruption, pytest.raises(InterruptionError):
        restore_backup(target, tmp_path)
    for _ in range(2):
        wait_until(lambda: "the restore of run a" in str(target.get_cluster_status().problems))
        target.node.stop()
        target.cluster.restart_node(0)
    assert not restore_backup(target, tmp_path).restore_errors
    wait_until(lambda: target.get_cluster_status().is_healthy)


def test_earlier_manifest_does_not_finish_the_restore_of_a_later_one(open_client, tmp_path):
    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:1], is_sealed=False)
    earlier_path = write_backup(source, tmp_path).manifest_path
    create_run(source, "a")
    write_backup(source, tmp_path)
    interrupt_restore(target, tmp_path, 10)
    assert "later manifest" in str(restore_backup(target, earlier_path).restore_errors["a"])
    assert target.get_run("a").is_restoring


def test_restore_adds_records_and_seals_and_refuses_every_other_difference(
    open_client, run_on_cluster, tmp_path
):
    source, target = open_client(), open_client()
    changed_ids = ["deleted", "labelled", "pinned"]
    for run_id in changed_ids:
        create_run(source, run_id)
    options = {"expected_workers": 30, "auto_seal": True}
    create_run(source, "sealed", RECORDS[:5], is_sealed=False, **options)
    earlier_path = write_backup(source, tmp_path / "backup").manifest_path
    source.delete_run("deleted")
    source.edit_labels("labelled", {"status": "retracted"})
    source.pin_run("pinned")
    create_run(source, "sealed", [*RECORDS, RECORDS[-1] | {"estimate": 0.1}], **options)
    create_run(source, "unseen")
    write_backup(source, tmp_path / "backup")

    assert not restore_backup(target, earlier_path).restore_errors
    outcome = run_on_cluster("cluster", "restore", "backup", "--url", target.urls[0], exit_code=4)
    assert all(f"run {run_id}:" in outcome.stderr for run_id in changed_ids)
    for run_id in "sealed", "unseen":
        assert target.export_result(run_id) == source.export_result(run_id)
        assert target.get_run(run_id).sealed_at == source.get_run(run_id).sealed_at

    newer_runs = list(source.list_runs())
    assert restore_backup(source, earlier_path).restore_errors.keys() == {*changed_ids, "sealed"}
    assert list(source.list_runs()) == newer_runs


def test_run_whose_archive_is_lost_does_not_count_as_restored(open_client, tmp_path):
    client = open_client("--request-timeout-seconds", "1")
    create_run(client, "a")
    write_backup(client, tmp_path)
    wait_until(lambda: not list(client.node.data_directory.glob("log/*.segment")))
    client.node.stop()
    list_archives(client.node)[0].unlink()
    client.cluster.restart_node(0)
    with forkline.Client(client.urls, timeout_seconds=3) as short_client:
        summary = restore_backup(short_client, tmp_path)
    assert (list(summary.restore_errors), summary.run_counts) == (["a"], {})


def test_repeated_restore_fits_the_limits_of_its_source(open_client, tmp_path):
    source = open_client()
    records = generate_records(100, id_count=200)
    create_run(source, "a-open", records[:30], is_sealed=False)
    create_run(source, "b-sealed", records[:1], late_records=records[1:])
    source.create_run("c-deleted")
    source.delete_run("c-deleted")
    write_backup(source, tmp_path)
    quota_gib = 40 * 6700 / 2**30  # a record takes up to 6,700 bytes
    target = open_client("--max-open-runs", "1", "--run-quota-gib", str(quota_gib))
    for batch_count in 25, 25, 70:
        interrupt_restore(target, tmp_path, batch_count)
    assert restore_backup(target, tmp_path).run_counts == {"open": 1, "sealed": 1, "deleted": 1}
    assert len(export_raw(target, "b-sealed", late=True)) == 99
    for record in records[30:33]:
        target.submit("a-open", record)


def test_restored_open_run_has_an_unknown_order_of_arrival(open_client, tmp_path):
    source, target = open_client(), open_client()
    source.create_run("a", expected_workers=100)
    records = [{"worker_id": f"w{n}", "scores": {f"t{n}": n % 2}} for n in range(40)]
    source.submit_many("a", records)
    write_backup(source, tmp_path)
    restore_backup(target, tmp_path)
    assert source.evaluate_gate("a", at_least=0.5, assume_random_order=True).decision
    with pytest.raises(ConflictError, match="does not store the order"):
        target.evaluate_gate("a", at_least=0.5, assume_random_order=True)


def test_creation_can_be_repeated_after_a_label_edit_and_a_restore(open_client, tmp_path):
    source, target = open_client(), open_client()
    source.create_run("a", labels={"model": "m", "draft": "yes"})
    source.edit_labels("a", {"owner": "evals", "draft": None})
    write_backup(source, tmp_path)
    restore_backup(target, tmp_path)
    run = target.create_run("a", labels={"model": "m", "draft": "yes"})
    assert run.labels == {"model": "m", "owner": "evals"}


def test_run_that_was_sealed_after_the_loss_of_all_records_is_restored(open_client, tmp_path):
    source, target = open_client(), open_client()
    source.create_run("a")
    result = json.loads(source.export_result("a")) | {"state": "sealed", "lost_disks": ["lost"]}
    source.restore_run(
        "a",
        RunRestoration(created_at=1, sealed_at=2, lost_disks=["lost"], result=json.dumps(result)),
    )
    assert not write_backup(source, tmp_path).failures
    assert restore_backup(target, tmp_path).run_counts == {"sealed": 1}
    assert target.export_result("a") == source.export_result("a")


def test_backup_syncs_the_parents_of_new_directories(open_client, tmp_path, monkeypatch):
    synced_paths = []
    monkeypatch.setattr(backup_store, "_sync_path", synced_paths.append)
    write_backup(open_client(), tmp_path / "new/backup")
    assert {tmp_path, tmp_path / "new", tmp_path / "new/backup"} <= set(synced_paths)


def test_backup_that_overlaps_another_is_refused(open_client, tmp_path, monkeypatch):
    source, save_runs = open_client(), backup_writer._save_runs

    def save_runs_and_start_another_backup(*arguments):
        monkeypatch.undo()
        with pytest.raises(ConflictError, match="another backup"):
            write_backup(source, tmp_path)
        return save_runs(*arguments)

    monkeypatch.setattr(backup_writer, "_save_runs", save_runs_and_start_another_backup)
    assert write_backup(source, tmp_path).manifest_path.name == "manifest-000001.jsonl"


@pytest.mark.parametrize("change", ["records", "seal", "late records", "deletion"])
def test_newest_manifest_is_never_an_earlier_state(open_client, tmp_path, change):
    source, target = open_client(), open_client()
    create_run(source, "a", is_sealed=change == "late records")
    earlier_path = write_backup(source, tmp_path).manifest_path
    if change == "deletion":
        source.delete_run("a")
    elif change == "seal":
        source.seal("a")
    else:
        create_run(source, "a", is_sealed=False, late_records=LATE_RECORDS)
    assert not write_backup(source, tmp_path).failures
    restore_backup(target, earlier_path)
    for _ in range(2):
        summary = write_backup(target, tmp_path)
        assert "manifest-000002" in summary.failures["a"]
    summary.manifest_path.write_bytes(earlier_path.read_bytes())  # as 0.3.0 would have written
    with pytest.raises(InvalidRequestError, match="manifest-000002"):
        restore_backup(target, tmp_path)


def rewrite_as_format_1(path, **run_fields):
    entries, failures, *_ = read_manifest(path)
    entries = {key: replace(e, run=replace(e.run, **run_fields)) for key, e in entries.items()}
    path.write_bytes(encode_manifest(Manifest(entries, failures, 1)))


def test_several_manifests_of_format_1_do_not_hide_a_seal(open_client, tmp_path):
    client = open_client()
    create_run(client, "a", is_sealed=False)
    rewrite_as_format_1(open_path := write_backup(client, tmp_path).manifest_path)
    client.seal("a")
    rewrite_as_format_1(write_backup(client, tmp_path).manifest_path)
    for number in 3, 4:
        (tmp_path / f"manifest-{number:06d}.jsonl").write_bytes(open_path.read_bytes())
    with pytest.raises(InvalidRequestError, match="manifest-000002"):
        restore_backup(client, tmp_path)


def test_restore_of_an_unnormalized_option_can_be_repeated(open_client, tmp_path):
    source, target = open_client(), open_client()
    source.create_run("a")
    rewrite_as_format_1(write_backup(source, tmp_path).manifest_path, cluster_by="cate\u0301gorie")
    for _ in range(2):
        assert restore_backup(target, tmp_path).run_counts == {"open": 1}


def test_backup_outlasts_exports_that_a_seal_or_a_deletion_breaks(
    open_client, tmp_path, monkeypatch
):
    source = open_client()
    changes, export = {"deleted": source.delete_run, "sealed": source.seal}, source.export_ndjson
    unreadable_ids = {f"unreadable-{index}" for index in range(21)}
    for run_id in [*changes, *unreadable_ids]:
        create_run(source, run_id, is_sealed=False)

    def export_until_change(run_id, **options):
        if run_id in unreadable_ids:
            raise forkline.ForklineError("internal error")
        yield from export(run_id, **options)
        if change := changes.pop(run_id, None):
            change(run_id)
            raise UnavailableError("the reply is incomplete")

    monkeypatch.setattr(source, "export_ndjson", export_until_change)
    summary = write_backup(source, tmp_path)
    assert summary.run_counts == {"sealed": 1, "deleted": 1}
    assert summary.failures.keys() == unreadable_ids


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


@pytest.fixture
def source(open_client):
    return open_client()


@pytest.fixture
def manifest_paths(source, tmp_path):
    """Two backups of the open run "a", with 5 and 20 records."""
    paths = []
    for record_count in 5, 20:
        create_run(source, "a", RECORDS[:record_count], is_sealed=False)
        paths.append(write_backup(source, tmp_path).manifest_path)
    return paths


@pytest.mark.parametrize("change", ["is_pinned", "labels", "deleted", "records"])
def test_later_manifest_finishes_a_suspension_and_then_compares_the_run(
    open_client, source, manifest_paths, tmp_path, change
):
    {
        "is_pinned": lambda: source.pin_run("a"),
        "labels": lambda: source.edit_labels("a", {"incomplete_import": "partial"}),
        "deleted": lambda: source.delete_run("a"),
        "records": lambda: source.submit_many("a", RECORDS),
    }[change]()
    write_backup(source, tmp_path)
    target = open_client()
    restore_backup(target, manifest_paths[0])
    interrupt_restore(target, manifest_paths[1], 3)
    if change == "records":  # as an ingress would store it that has cached the run as serving
        target.restore_records("a", RequestBatch(json.dumps(LATE_RECORDS[0]).encode(), 1))
    assert change in str(restore_backup(target, tmp_path).restore_errors["a"])
    assert not target.get_run("a").is_restoring
    assert len(export_raw(target, "a")) == 20 + (change == "records")


def test_earlier_manifest_does_not_finish_a_run_that_a_later_one_is_about_to_fill(
    open_client, manifest_paths
):
    target = open_client()
    interrupt_restore(target, manifest_paths[1], 0)
    errors = restore_backup(target, manifest_paths[0]).restore_errors
    assert str(manifest_paths[1]) in str(errors["a"])
    assert target.get_run("a").is_restoring


def test_restore_does_not_finish_a_run_that_a_later_manifest_has_taken_over(
    open_client, manifest_paths, monkeypatch
):
    target = open_client()
    finish_restore = target.finish_restore

    def finish_after_takeover(*arguments):
        interrupt_restore(target, manifest_paths[1], 3)
        finish_restore(*arguments)

    monkeypatch.setattr(target, "finish_restore", finish_after_takeover)
    assert restore_backup(target, manifest_paths[0]).restore_errors
    assert target.get_run("a").is_restoring


def test_restore_fails_if_an_overlapping_one_has_finished_without_its_pin(
    open_client, source, manifest_paths, tmp_path, monkeypatch
):
    source.pin_run("a")
    write_backup(source, tmp_path)
    target = open_client()

    def finish_after_other_restore(*arguments):
        monkeypatch.undo()
        assert not restore_backup(target, manifest_paths[1]).restore_errors
        target.finish_restore(*arguments)

    monkeypatch.setattr(target, "finish_restore", finish_after_other_restore)
    assert "is_pinned=False" in str(restore_backup(target, tmp_path).restore_errors["a"])


def test_later_backup_in_another_directory_takes_a_run_over(
    open_client, source, manifest_paths, tmp_path
):
    create_run(source, "a")
    write_backup(source, tmp_path / "other")
    target = open_client()
    restore_backup(target, manifest_paths[0])
    interrupt_restore(target, manifest_paths[1], 3)
    assert restore_backup(target, tmp_path / "other").run_counts == {"sealed": 1}
    assert target.export_result("a") == source.export_result("a")


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize(("name", "value"), [("may_lack_pin", True), ("lost_disks", ["n0"])])
def test_later_manifest_adds_its_marks_or_fails(open_client, tmp_path, is_sealed, name, value):
    source, target = open_client(), open_client()
    create_run(source, "a", is_sealed=is_sealed)
    assert not restore_backup(target, write_backup(source, tmp_path).manifest_path).restore_errors
    source.seal("a")
    path = write_backup(source, tmp_path).manifest_path
    entry = read_manifest(path).entries["a"]
    entry = replace(entry, run=replace(entry.run, **{name: value}))
    path.write_bytes(encode_manifest(Manifest({"a": entry}, {}, 1)))
    for _ in range(2):
        errors = restore_backup(target, path).restore_errors
        if is_sealed:
            assert name in str(errors["a"])
        else:
            assert (errors, getattr(target.get_run("a"), name)) == ({}, value)


def test_refusal_of_a_diverged_open_run_names_the_command_that_merges_it(open_client, tmp_path):
    source, target = open_client(), open_client()
    create_run(source, "a", RECORDS[:5], is_sealed=False)
    restore_backup(target, write_backup(source, tmp_path).manifest_path)
    target.promote_cluster()
    source.submit_many("a", RECORDS[5:20])
    path = write_backup(source, tmp_path).manifest_path
    target.submit_many("a", RECORDS[20:])
    assert "lacks 15 records" in write_backup(target, tmp_path).failures["a"]
    assert str(restore_backup(target, path).restore_errors["a"]).endswith("with --run a")
    assert len(export_raw(target, "a")) == len(RECORDS) - 15
    assert not restore_backup(target, path, ["a"]).restore_errors
    assert target.get_run("a").labels == {}
    assert not write_backup(target, tmp_path).failures
    assert target.seal("a").record_count == len(RECORDS)
