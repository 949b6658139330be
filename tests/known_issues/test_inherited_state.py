"""State that 0.3.0 wrote, and that an upgrade does not correct."""

from contextlib import closing
from unittest import mock

from forkline.errors import CorruptDataError, InvalidRequestError
from forkline.metadata import history
from forkline.metadata.model import Generation
from forkline.storage.sorted_table import SqliteTable
from tests.known_issues.edited_runs import restore_edited_run
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.simulator.test_recovery_faults import (
    delete_files,
    recover_from_third_node,
    run_steps,
    start_machines,
)
from tests.simulator.test_returning_disks import apply_edits, archive_run, return_volume
from tests.simulator.unchecked_steps import get_run


@xfail_with_trigger("SQLite takes a damaged frame for the end of the WAL that 0.3.0 left")
def test_damaged_wal_of_a_killed_witness_is_detected(tmp_path, has_trigger):
    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write({"run": b"open"})
        table._connection.execute("PRAGMA journal_mode = WAL").fetchall()
        table.write({"run": b"sealed"})
        for name in "table", "table-wal":
            content = (tmp_path / name).read_bytes().replace(b"sealed", b"realed", int(has_trigger))
            (tmp_path / f"killed-{name}").write_bytes(content)
    with closing(SqliteTable(tmp_path / "killed-table")) as table:
        try:
            rows = table.scan("", "z", 1)
        except CorruptDataError:
            assert has_trigger
        else:
            assert_correct(rows == {"run": b"sealed"}, rows)


@xfail_with_trigger("0.3.0 stored no generation in label_version")
def test_label_edit_of_0_3_0_outranks_those_of_a_returning_disk(has_trigger):
    def advance_version(version, generation, *, has_changed):
        generation = Generation() if has_trigger else generation
        return history.advance_edit_version(version, generation, has_changed=has_changed)

    async def steps(cluster):
        first, second, third = cluster.machines
        await archive_run(cluster)
        third.kill_node()
        await apply_edits(first, [True, False])
        await recover_from_third_node(cluster)
        volume, _ = (delete_files(machine, "") for machine in (first, second))
        await start_machines(cluster.machines)
        with mock.patch("forkline.service.lifecycle.advance_edit_version", advance_version):
            await apply_edits(third, [True])
        await return_volume(first, volume)
        labels = (await get_run(first)).labels
        assert_correct(labels == {"a": "True"}, labels)

    run_steps(steps)


@xfail_with_trigger("a repeated creation is validated as a new one before it is compared")
def test_creation_with_unnormalized_score_range_keys_can_be_repeated(
    open_client, tmp_path, has_trigger
):
    score_range = {"pre\u0301cision": (0, 0.5), "pr\xe9cision" if has_trigger else "recall": (0, 1)}
    client = restore_edited_run(open_client, tmp_path, "a", score_range=score_range)
    with expect_no_error(InvalidRequestError):
        client.create_run("a", score_range=score_range)
