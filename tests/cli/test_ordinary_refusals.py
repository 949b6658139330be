"""Valid uses of the library and the commands are accepted, and refusals name their cause."""

import pytest

import forkline
from forkline.cli import sandbox_submit
from forkline.importers import read_records
from tests.cli.test_gate_readings import client, create_run
from tests.cli.test_record_metadata_in_gates import write_table

__all__ = ["client"]

RECORDS = [{"worker_id": f"w{n}", "scores": {f"t{n}": n % 2}} for n in range(20)]


def create_run_with_late_record(client, run_id):
    create_run(client, run_id, RECORDS[1:])
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, RECORDS[0])


def test_records_of_a_file_can_be_pooled_and_submitted(client, run_id, tmp_path):
    path = write_table(tmp_path / "a.csv", score=[0, 1] * 10)

    create_run(client, run_id, read_records(path))

    assert client.get_result(run_id).interval == forkline.pool(forkline.read_records(path)).interval


@pytest.mark.parametrize("first_record", [RECORDS[0], forkline.Record.from_dict(RECORDS[0])])
def test_bytes_that_are_no_stored_record_are_refused(client, run_id, first_record):
    client.create_run(run_id)
    with pytest.raises(forkline.InvalidRecordError, match=r"^record 1: .*stored record"):
        client.submit_many(run_id, [first_record, b'{"worker_id": "w"}'])


@pytest.mark.parametrize("convert_record", [dict, forkline.Record.from_dict])
def test_rejected_record_has_only_its_index_in_the_input(client, run_id, convert_record):
    client.create_run(run_id, score_range=(0, 1))
    records = [*RECORDS[:5], {"worker_id": "x", "scores": {"t": 2}}, *RECORDS[5:]]
    with pytest.raises(forkline.InvalidRecordError, match=r"^record 5: worker_id 'x': "):
        client.submit_many(run_id, map(convert_record, records))


def test_gate_on_an_empty_run_says_that_it_has_no_records(client, run_on_cluster, run_id):
    client.create_run(run_id, expected_workers=3)
    gate = "check", run_id, "--at-least=0.5", "--stop-early", "--max-wait=0"
    assert f"{run_id} has no records" in run_on_cluster(*gate, exit_code=4).stderr


def test_sampled_candidate_is_told_of_allow_different_tests(client, run_on_cluster, run_id):
    for name, test_count in ("a", 75), ("b", 100):
        records = [
            {
                "worker_id": f"w{n}",
                "scores": {f"t{(i + 25 * n) % 100}": 1 for i in range(test_count)},
            }
            for n in range(4)
        ]
        create_run(client, run_id + name, records, branch_depth=0)
    gate = "compare", run_id + "a", run_id + "b", "--at-least=-0.1"
    assert "--allow-different-tests" in run_on_cluster(*gate, exit_code=3).stdout
    run_on_cluster(*gate, "--allow-different-tests")


def test_sandbox_command_copies_a_run_and_its_late_records(cluster, client, run_on_cluster, run_id):
    create_run_with_late_record(client, run_id)
    run_on_cluster("runs", "export", run_id, "-o", "sealed.jsonl")
    run_on_cluster("runs", "export", run_id, "--late", "-o", "late.jsonl")
    for names, exit_code in (["sealed.jsonl"], 4), (["sealed.jsonl", "late.jsonl"], 0):
        client.create_run(copy_id := f"{run_id}-{exit_code}")
        for name in names:
            sandbox_submit.main([copy_id, name, "--url", cluster.urls[0]])
        client.seal(copy_id)
        run_on_cluster("check", copy_id, "--at-least=0", exit_code=exit_code)
