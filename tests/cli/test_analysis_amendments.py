"""An amendment must not hide late records that reach the runs it replaces."""

import pytest

import forkline
from forkline.cli.commands.amend_command import Amendment
from tests.cli.gate_inputs import create_run


def build_shard(worker_id, pass_count):
    scores = {f"t{index}": int(index % 100 < pass_count) for index in range(400)}
    return {"worker_id": worker_id, "scores": scores}


def submit_late_record(client, run_id, worker_id):
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, [build_shard(worker_id, 79)])


@pytest.fixture
def original_id(client, run_id):
    """A run with one late record. `run_id` is the prefix of this run and of a worse one."""
    for name, pass_count in ("a", 80), ("b", 40):
        create_run(client, f"{run_id}-{name}", [build_shard(x, pass_count) for x in "xyz"])
    submit_late_record(client, f"{run_id}-a", "late")
    return f"{run_id}-a"


@pytest.fixture
def amend_run(run_on_cluster, run_id):
    def amend(source, target, *flags):
        run_on_cluster("runs", "amend", f"{run_id}-{source}", f"{run_id}-{target}", *flags)

    return amend


def test_amendment_is_excluded_after_a_further_late_record(
    client, run_on_cluster, run_id, original_id, amend_run
):
    def get_ranking(*flags):
        return run_on_cluster("rank", f"--prefix={run_id}", "--json", *flags).parse_json()

    amend_run("a", "a2", "--add-late", "--exclude-worker=z")
    assert get_ranking()["tied_for_best"] == [f"{run_id}-a2"]

    submit_late_record(client, original_id, "later")
    [excluded] = get_ranking()["excluded"]
    assert excluded["name"] == f"{run_id}-a2"
    assert f"omits 1 of the late records of run {original_id!r}" in excluded["problem"]
    assert not client.find_regressions(prefix=run_id).is_conclusive
    ranking = get_ranking("--allow-incomplete")
    assert ranking["tied_for_best"] == [f"{run_id}-a2"]
    assert "omits 1 of the late records" in ranking["notes"][-1]

    amend_run("a", "a3", "--add-late", "--exclude-worker=z")
    assert get_ranking()["tied_for_best"] == [f"{run_id}-a3"]


@pytest.mark.parametrize(("late_name", "deleted_name"), [("a", None), ("a", "a2"), ("a2", None)])
def test_chain_of_amendments_counts_the_late_records_of_each_run(
    client, run_id, original_id, amend_run, late_name, deleted_name
):
    amend_run("a", "a2", "--exclude-worker=late", "--add-late")
    amend_run("a2", "a3", "--exclude-worker=y")
    amend_run("a3", "a4", "--exclude-worker=z")
    if deleted_name:
        client.delete_run(f"{run_id}-{deleted_name}")
    ranking = client.rank_runs(prefix=run_id)
    assert ranking.tied_for_best == [f"{run_id}-a4"]
    assert "late records" not in " ".join(ranking.notes)

    submit_late_record(client, f"{run_id}-{late_name}", "later")
    assert [item.name for item in client.rank_runs(prefix=run_id).excluded] == [f"{run_id}-a4"]


@pytest.mark.parametrize("flags", [[], ["--exclude-worker=z"]])
def test_amendment_without_a_stored_count_is_ranked_until_it_certainly_omits_a_record(
    client, run_id, original_id, amend_run, flags
):
    amend_run("a", "a2", "--add-late", *flags)
    client.edit_labels(f"{run_id}-a2", {"amended_from_late_records": None})
    assert client.rank_runs(prefix=run_id).tied_for_best == [f"{run_id}-a2"]

    submit_late_record(client, original_id, "later")
    ranking = client.rank_runs(prefix=run_id)
    if flags:
        assert "may omit up to 2 of the late records" in ranking.notes[-1]
    else:
        assert "omits 1 of the late records" in ranking.excluded[0].problem


def test_resumed_amendment_counts_the_late_records_that_it_adds(
    client, run_id, original_id, amend_run, monkeypatch
):
    def fail_seal(*arguments, **options):
        raise forkline.ConflictError("interrupted")

    with monkeypatch.context() as patch:
        patch.setattr(forkline.Client, "seal", fail_seal)
        with pytest.raises(forkline.ConflictError, match="interrupted"):
            Amendment(client, original_id, True, frozenset()).apply(f"{run_id}-a2", {}, False)
    submit_late_record(client, original_id, "later")
    amend_run("a", "a2", "--add-late")
    assert client.rank_runs(prefix=run_id).tied_for_best == [f"{run_id}-a2"]


def test_amendment_without_space_for_its_labels_creates_no_run(client, run_id, run_on_cluster):
    labels = {f"k{index}": "v" for index in range(62)}
    create_run(client, run_id, [build_shard(name, 70) for name in "ab"], labels=labels)
    arguments = "runs", "amend", run_id, f"{run_id}-copy", "--exclude-worker", "a"

    assert "would have 65 labels" in " ".join(
        run_on_cluster(*arguments, exit_code=2).stderr.split()
    )
    with pytest.raises(forkline.RunNotFoundError):
        client.get_run(f"{run_id}-copy")
    client.edit_labels(run_id, {"k0": None})
    run_on_cluster(*arguments)
    assert client.get_run(f"{run_id}-copy").state == "sealed"
