"""Gates under the options that declare a run's design or select a slice of it."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from forkline.backup import restore_backup, write_backup
from forkline.backup.backup_files import Manifest, encode_manifest
from forkline.errors import InvalidRequestError
from tests.cli.backup_helpers import read_manifest
from tests.importers.table_files import write_table
from tests.pooling.scores.score_builders import build_record, name_scores


@pytest.mark.parametrize("is_candidate_a_run", [False, True])
@pytest.mark.parametrize("option", [("--branch-depth", 0), ("--fixed-kind", "prompt")])
def test_baseline_option_does_not_narrow_the_candidate(
    run_on_cluster, write_records, run_id, option, is_candidate_a_run
):
    has_prompts = option[0] == "--fixed-kind"

    def write_run(name, pass_counts):
        records = [
            {
                "worker_id": f"w{i}",
                "lineage": ["root", f"f{i // 4 if has_prompts else i % 4}"],
                "scores": {f"t{i}-{n}": int(n < pass_counts[i % 4]) for n in range(20)},
                "evidence": {"prompt": [f"p{i % 4 * has_prompts}"]},
            }
            for i in range(40)
        ]
        return write_records(records, name)

    candidate, baseline = write_run("a.jsonl", [10, 14, 17, 19]), write_run("b.jsonl", [13] * 4)
    run_on_cluster("runs", "submit", run_id, baseline, "--create", "--seal", *option)
    if is_candidate_a_run:
        run_on_cluster("runs", "submit", f"{run_id}-a", candidate, "--create", "--seal")
        candidate = f"{run_id}-a"
    gate = ["compare", candidate, run_id, "--at-least", 0]

    run_on_cluster(*gate, exit_code=2 if has_prompts and is_candidate_a_run else 3)
    run_on_cluster(*gate, *option)


def test_plan_allows_for_noise_that_one_attempt_cannot_show(run_command, write_records):
    path = write_records([{"worker_id": "w", "scores": {f"t{n}": n % 2 for n in range(1000)}}])

    def plan_test_count(*options):
        arguments = "plan", path, "--difference", 0.02, "--correlation", 0.8, "--json", *options
        return run_command(*arguments).parse_json()["sizes"][0]["test_count"]

    # Coin tosses need 2 * 0.25 * (1.96 + 0.84)^2 / 0.02^2 = 9,811 tests at any correlation.
    assert plan_test_count() == pytest.approx(9811, rel=0.03)
    assert plan_test_count("--noise-share", 0) == pytest.approx(0.2 * 9811, rel=0.15)


def test_cluster_by_none_removes_the_width_of_a_tag(run_command, tmp_path):
    rows = [f"t{n},subject{n % 20},{int(n % 20 < 12)}" for n in range(1000)]
    (path := tmp_path / "scores.csv").write_text("\n".join(["test_id,subject,score", *rows]))

    default, declared = (
        run_command("pool", path, "--json", *options).parse_json()
        for options in ([], ["--cluster-by", "none"])
    )

    assert default["interval"]["lower"] < 0.4
    assert declared["interval"] == declared["floor_interval"]


def test_every_changed_slice_of_an_untagged_baseline_is_shown(run_command):
    tags = name_scores([{"repo": str(index % 12)} for index in range(600)])
    Path("a.json").write_text(json.dumps(build_record(0, name_scores([0] * 600), tags=tags)))
    Path("b.json").write_text(json.dumps(build_record(0, name_scores([1] * 600))))
    command = ["compare", "a.json", "b.json"]

    rows = [line for line in run_command(*command).stdout.splitlines() if "repo=" in line]
    assert ["inconclusive: the runs disagree" in row for row in rows] == [True] * 12
    for options, verdict in ([], "inconclusive"), (["--allow-different-tests"], "b_higher"):
        document = json.loads(run_command(*command, "--json", *options).stdout)
        assert {item["verdict"] for item in document["slices"]} == {verdict}


def write_replicates(name, pass_count, omits_failures=False):
    """Write ten workers of 400 tests. `pass_count` of ten pass in the slice `language=go`."""
    rows = [
        (
            f"w{worker}",
            f"t{test}",
            ("go", "c")[test % 2],
            int(test % 2 or (test // 2 + worker) % 10 < pass_count),
        )
        for worker in range(10)
        for test in range(400)
    ]
    rows = [row for row in rows if row[-1] or not omits_failures]
    return write_table(name, "worker_id test_id language score", rows)


SLICE_OPTIONS = ("--where=language=go", "--branch-depth=0")


def test_workers_that_omit_most_of_a_slice_gain_nothing(run_command):
    sides = write_replicates("a.csv", 4, omits_failures=True), write_replicates("b.csv", 4)
    run_command("compare", *sides, "--at-least=0", *SLICE_OPTIONS, exit_code=3)


def test_complete_table_has_the_expected_worker_tests_of_its_run(run_command):
    path = write_replicates("a.csv", 7)
    run_command("check", path, "--at-least=0.5", "--expected-worker-tests=400", *SLICE_OPTIONS)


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
