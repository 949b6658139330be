"""A restore from the bucket gives each run its value in the newest segment, or names it."""

import pytest
from msgspec.structs import replace

import forkline
from forkline.archives.tier.backup_segments import FIRST_PASS_NUMBER, SegmentName, encode_segment
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.backup import prune_backups, restore_backup, restore_from_bucket, write_backup
from forkline.errors import ConflictError, NotFoundError, UnavailableError
from tests.archives.s3_server import run_s3_server
from tests.backup.helpers import LATE_RECORDS, RECORDS, copy_and_change_cluster, create_run
from tests.cluster.helpers import export_raw, send_request, wait_until


@pytest.fixture
def bucket(monkeypatch):
    with run_s3_server(monkeypatch) as server:
        yield server


@pytest.fixture
def open_bucket_client(open_client, bucket):
    return lambda: open_client(f"--object-store-url={bucket.url}")


def list_keys(bucket, prefix):
    return sorted(item["path"] for item in bucket.store.list(prefix).collect())


def wait_for_saved_run(bucket, cluster_id, stream_count=1):
    """Return the value of the run "a" in a segment, once that names the object of its records."""
    runs = []

    def find_run():
        saved_runs = bucket.read_saved_runs(cluster_id)
        runs.extend(
            r for r in saved_runs if r.has_stored_objects and len(r.streams) == stream_count
        )
        return runs

    wait_until(find_run)
    return runs[-1]


@pytest.fixture
def lost_cluster(open_bucket_client, bucket):
    """The ID of a stopped cluster, and the saved value of its sealed run "a"."""
    source = open_bucket_client()
    create_run(source, "a")
    cluster_id = source.get_cluster_status().cluster_id
    run = wait_for_saved_run(bucket, cluster_id)
    source.cluster.stop()
    return cluster_id, run


def add_segment(bucket, cluster_id, run):
    """Add the pass of a cluster that was put back to older disks, and so has a low revision."""
    name = SegmentName(0, 1, FIRST_PASS_NUMBER + 98).format_name(b"0")
    bucket.store.put(f"{ObjectLayout(cluster_id).segment_directory}/{name}", encode_segment([run]))


def test_later_pass_outranks_a_higher_revision(open_bucket_client, bucket, lost_cluster):
    (cluster_id, run), target = lost_cluster, open_bucket_client()
    add_segment(bucket, cluster_id, replace(run, pin_version=1))
    assert restore_from_bucket(target, cluster_id).run_counts == {"sealed": 1}
    assert target.get_run("a").is_pinned


@pytest.mark.parametrize("state", ["sealed", "open"])
def test_run_that_is_named_as_absent_gets_no_older_value(
    open_bucket_client, bucket, lost_cluster, run_on_cluster, state
):
    (cluster_id, run), target = lost_cluster, open_bucket_client()
    newest = run.replace_stream(run.streams[0].stream_id, stored_object=None)
    if state == "open":
        newest = replace(newest, result=None, result_digest=None)
        newest = newest.replace_stream(run.streams[0].stream_id, state="open")
    add_segment(bucket, cluster_id, newest)
    for _ in range(2):
        reason = restore_from_bucket(target, cluster_id).failures["a"]
        assert (f"it was {state}" in reason, list(target.list_runs())) == (True, [])
    _, hint, options = reason.partition("to restore that, pass ")
    assert bool(hint) == (state == "open")
    if hint:
        arguments = ("--from-cluster", cluster_id, "--url", target.urls[0], *options.split())
        run_on_cluster("cluster", "restore", *arguments)
        assert len(export_raw(target, "a")) == len(RECORDS)


def test_listed_segment_that_a_node_cannot_find_stops_the_restore(
    open_bucket_client, bucket, lost_cluster, monkeypatch
):
    (cluster_id, run), target = lost_cluster, open_bucket_client()
    add_segment(bucket, cluster_id, replace(run, pin_version=1))
    restore_segment = target.restore_segment

    def deny_segment(request):
        monkeypatch.setattr(target, "restore_segment", restore_segment)
        raise NotFoundError(f"cluster {cluster_id} has no segment {request.segment}")

    monkeypatch.setattr(target, "restore_segment", deny_segment)
    with pytest.raises(UnavailableError, match="but lists it"):
        restore_from_bucket(target, cluster_id)
    assert not restore_from_bucket(target, cluster_id).restore_errors
    assert target.get_run("a").is_pinned


def test_node_without_its_marker_lists_no_segment(open_bucket_client, bucket, lost_cluster):
    (cluster_id, _), target = lost_cluster, open_bucket_client()
    assert target.list_segments(cluster_id)
    bucket.store.delete(list_keys(bucket, f"{target.get_cluster_status().cluster_id}/v1/markers"))
    reply = send_request(target.node, "GET", f"/v1/cluster/restore?cluster_id={cluster_id}")
    assert (reply.status_code, "marker" in reply.text) == (503, True)


def test_late_records_that_only_a_backup_has_are_named_and_stay(
    open_bucket_client, bucket, tmp_path
):
    source, target = open_bucket_client(), open_bucket_client()
    cluster_id = source.get_cluster_status().cluster_id
    create_run(source, "a", late_records=LATE_RECORDS)
    path = write_backup(source, tmp_path).manifest_path
    wait_for_saved_run(bucket, cluster_id, stream_count=2)
    source.cluster.stop()
    for _ in range(2):
        assert restore_from_bucket(target, cluster_id).incomplete_run_ids == ["a"]
    target.promote_cluster()
    assert "lacks 3 late records" in write_backup(target, tmp_path).failures["a"]
    with pytest.raises(ConflictError):
        prune_backups(tmp_path, 1)
    assert not restore_backup(target, path, ["a"]).restore_errors
    assert not write_backup(target, tmp_path).failures


@pytest.mark.parametrize("is_backup_later", [False, True])
@pytest.mark.parametrize("subject", ["the pin", "labels"])
def test_edit_in_the_bucket_excuses_only_what_an_earlier_backup_has(
    open_bucket_client, bucket, tmp_path, subject, is_backup_later
):
    def set_saved_value(is_set):
        if subject == "labels":
            source.edit_labels("a", {"stage": "candidate" if is_set else "released"})
        else:
            (source.pin_run if is_set else source.unpin_run)("a")

    def has_edit(run):
        return run.has_stored_objects and run.pin_version + run.label_version == 2

    source, target = open_bucket_client(), open_bucket_client()
    cluster_id = source.get_cluster_status().cluster_id
    create_run(source, "a")
    set_saved_value(True)
    write_backup(source, tmp_path)
    set_saved_value(False)
    wait_until(lambda: any(map(has_edit, bucket.read_saved_runs(cluster_id))))
    restore_from_bucket(target, cluster_id)
    target.promote_cluster()
    if is_backup_later:
        set_saved_value(True)
        write_backup(source, tmp_path)
    failures = write_backup(target, tmp_path).failures
    assert f"lacks {subject}" in failures["a"] if is_backup_later else not failures


def test_stray_segment_of_0_5_0_outranks_no_later_change(open_bucket_client, bucket, lost_cluster):
    """That release could write a segment of pass 2, and then continue pass 1."""
    (cluster_id, run), target = lost_cluster, open_bucket_client()
    directory = ObjectLayout(cluster_id).segment_directory
    bucket.store.delete(list_keys(bucket, directory))
    values = {SegmentName(0, 10, 2): run, SegmentName(0, 20, 1): replace(run, pin_version=1)}
    for name, value in values.items():
        bucket.store.put(f"{directory}/{name.format_name(b'0')}", encode_segment([value]))
    restore_from_bucket(target, cluster_id)
    assert target.get_run("a").is_pinned


def test_edits_that_a_cluster_takes_from_its_own_bucket_fail_no_backup(
    start_cluster, bucket, tmp_path
):
    def change(client):
        create_run(client, "a", labels={"stage": "candidate"})
        client.pin_run("a")
        write_backup(client, location)
        client.unpin_run("a")
        client.edit_labels("a", {"stage": "released"})
        cluster_id = client.get_cluster_status().cluster_id
        wait_until(
            lambda: any(
                r.has_stored_objects and r.label_version for r in bucket.read_saved_runs(cluster_id)
            )
        )

    location, arguments = tmp_path / "backup", [f"--object-store-url={bucket.url}"]

    def wait_for_marker(client):
        wait_until(lambda: any(key.endswith("/claim") for key in list_keys(bucket, "")))

    urls = copy_and_change_cluster(start_cluster, tmp_path, wait_for_marker, change, arguments)
    with forkline.Client(urls) as client:
        summary = restore_from_bucket(client, client.get_cluster_status().cluster_id)
        assert summary.run_counts == {"sealed": 1}
        assert not write_backup(client, location).failures


@pytest.mark.parametrize("is_sealed_again", [False, True])
def test_restore_under_the_own_id_names_a_lost_seal(
    start_cluster, open_bucket_client, bucket, tmp_path, is_sealed_again
):
    def prepare(client):
        create_run(client, "a", RECORDS[:5], is_sealed=False)
        create_run(client, "b", is_sealed=False)
        wait_until(lambda: any(key.endswith("/claim") for key in list_keys(bucket, "")))

    def change(client):
        client.submit_many("a", RECORDS[5:])
        client.seal("a")
        wait_for_saved_run(bucket, client.get_cluster_status().cluster_id)

    def has_later_value():
        return any(run.labels and run.run_id == "a" for run in bucket.read_saved_runs(cluster_id))

    arguments = [f"--object-store-url={bucket.url}"]
    urls = copy_and_change_cluster(start_cluster, tmp_path, prepare, change, arguments)
    with forkline.Client(urls) as client:
        cluster_id = client.get_cluster_status().cluster_id
        client.promote_cluster()
        if is_sealed_again:
            client.seal("a")
        client.edit_labels("a", {"state": "later"})
        wait_until(has_later_value)
        for run_ids in (), ["a"]:
            summary = restore_from_bucket(client, cluster_id, run_ids)
            assert summary.restore_errors.keys() == {"a"}
            assert summary.run_counts == ({} if run_ids else {"open": 1})
    segment = str(summary.restore_errors["a"]).partition("--run a --segment ")[2]
    restore_from_bucket(target := open_bucket_client(), cluster_id, ["a"], segment)
    assert len(export_raw(target, "a")) == len(RECORDS)
