"""Whether results of agent harnesses are of one configuration and benchmark, and are distinct."""

import json
import random
import re
from dataclasses import replace

import msgspec
import pytest

import forkline
from forkline.errors import ConflictError
from forkline.importers import ImportOptions
from forkline.importers.checks.definition_checks import check_compared_scores, check_pooled_scores
from tests.importers import generated_results as results
from tests.importers.table_files import open_files, pool_files
from tests.importers.test_agent_harnesses import import_separately, write_harbor_job, write_json

FIRST, SECOND = (results.generate_job(random.Random(number), number) for number in (1, 2))


def compare_files(*paths, **options):
    parts = [part for path in paths for part in open_files(path, **options).list_defined_scores()]
    check_compared_scores(parts, ImportOptions(**options))


def update_trials(directory, pattern, **fields):
    for path in directory.glob(f"{pattern}/result.json"):
        write_json(path, json.loads(path.read_text()) | fields)


def test_harbor_job_with_two_configurations_needs_a_choice(tmp_path):
    write_harbor_job(tmp_path, {"agent": [[1, 0]] * 10})
    for attempt in 0, 1:
        config = {"agent": {"kwargs": {"max_turns": attempt}}}
        update_trials(tmp_path, f"*__agent{attempt}", config=config)
    with pytest.raises(ConflictError, match=r"differ in agent\.kwargs") as raised:
        pool_files(tmp_path)
    variants = re.findall(r"(\w{8}) has 'task-0__agent\d'", str(raised.value))
    assert [pool_files(tmp_path, where={"variant": x}).estimate for x in variants] == [1, 0]
    assert pool_files(tmp_path, allow_mixed_models=True).estimate == 0.5


@pytest.mark.parametrize("version", ["unknown", None])
def test_harbor_trial_that_failed_before_its_setup_has_the_jobs_version(tmp_path, version):
    write_harbor_job(tmp_path, {"agent": [[1, 0]] * 10})
    for attempt, value in enumerate(("1.0", version)):
        update_trials(
            tmp_path, f"*__agent{attempt}", agent_info={"name": "agent", "version": value}
        )
    assert pool_files(tmp_path).estimate == 0.5


def test_harbor_task_that_changed_during_its_job_is_refused(tmp_path):
    write_harbor_job(tmp_path, {"agent": [[1, 0]] * 10}, task_checksum="a")
    update_trials(tmp_path, "task-3__agent1", task_checksum="b")
    with pytest.raises(ConflictError, match="'task-3' differ in their checksum"):
        pool_files(tmp_path)
    assert pool_files(tmp_path, allow_mixed_scoring=True).estimate == 0.5


@pytest.mark.parametrize(
    ("write", "old_fields", "new_fields"),
    [
        (
            results.write_harbor,
            {"extra_instruction_paths": ["/host-a/hints.md"]},
            {"extra_instruction_paths": ["/host-b/hints.md"], "install_only": False}
            | {"user_agent": None, "override_error_policy": {}, "timeout_multiplier": 1.0}
            | {"environment": {"cpu_enforcement_policy": "auto", "delete": True, "kwargs": {}}},
        ),
        (
            results.write_tau2,
            {"communicate_scoring": None},
            {"communicate_scoring": {"scorer": "substring", "judge": None}, "language": "en"}
            | {"retrieval_config": None, "language_tasks": {"0": {"persona": "drawn"}}},
        ),
    ],
)
def test_defaults_of_a_later_release_are_no_difference(tmp_path, write, old_fields, new_fields):
    write(tmp_path / "a", replace(FIRST, extra_fields=old_fields))
    write(tmp_path / "b", replace(SECOND, extra_fields=new_fields))
    assert pool_files(tmp_path).estimate == pytest.approx((FIRST.mean + SECOND.mean) / 2)


@pytest.mark.parametrize("write", [results.write_harbor, results.write_tau2])
def test_unknown_setting_separates_jobs_but_not_the_sides_of_a_comparison(tmp_path, write):
    write(tmp_path / "a", FIRST)
    write(tmp_path / "b", replace(SECOND, extra_fields={"future": {"is_enabled": False}}))
    with pytest.raises(ConflictError, match=r"config\.future\.is_enabled"):
        pool_files(tmp_path)
    compare_files(tmp_path / "a", tmp_path / "b")


@pytest.mark.parametrize("retrieval_config", [None, "bm25"])
def test_tau2_policy_differs_only_with_the_settings_that_generate_it(tmp_path, retrieval_config):
    for name, job, setting in ("a", FIRST, None), ("b", SECOND, retrieval_config):
        path = results.write_tau2(tmp_path / name, job)
        document = json.loads(path.read_text())
        document["info"]["environment_info"]["policy"] = name
        write_json(path, document | {"info": document["info"] | {"retrieval_config": setting}})
    if not retrieval_config:
        with pytest.raises(ConflictError, match="policy"):
            compare_files(tmp_path / "a", tmp_path / "b")
    compare_files(tmp_path / "a", tmp_path / "b", allow_mixed_scoring=not retrieval_config)


def test_tasks_of_two_telecom_domains_do_not_count_twice(tmp_path):
    paths = [
        results.write_tau2(tmp_path / domain, job, domain)
        for domain, job in [("telecom", FIRST), ("telecom-workflow", SECOND)]
    ]
    with pytest.raises(ConflictError, match="one task has two test IDs"):
        pool_files(*paths)
    with pytest.raises(ConflictError, match="one task has two test IDs"):
        forkline.evaluate_gate(import_separately(*paths), at_least=0)
    assert pool_files(*paths, test_id="name").design.test_count == 60


@pytest.mark.parametrize(
    "write", [results.write_tau2, results.write_terminal_bench, results.write_metr]
)
def test_results_are_not_averaged_with_their_rescored_copy(tmp_path, write):
    write(tmp_path / "a", FIRST)
    write(tmp_path / "copy", FIRST)
    assert pool_files(tmp_path) == pool_files(tmp_path / "a")
    write(tmp_path / "copy", replace(FIRST, rewards=FIRST.rewards | {7: 1 - FIRST.rewards[7]}))
    with pytest.raises(ConflictError, match="graded twice"):
        pool_files(tmp_path)


def test_task_versions_in_one_metr_file_are_one_suite(tmp_path):
    other = replace(SECOND, model="model-b", changed_tests=frozenset(range(10)))
    runs = results.list_metr_runs(FIRST), results.list_metr_runs(other)
    earlier = results.write_json_lines(tmp_path / "earlier.jsonl", runs[0])
    later = results.write_json_lines(tmp_path / "later.jsonl", runs[0] + runs[1])
    candidate = import_separately(later, where={"alias": "model-b"})
    for path in earlier, later:
        baseline = import_separately(path, where={"alias": "model-a"})
        assert forkline.evaluate_gate(candidate, baseline, at_least=-1).decision == "pass"


@pytest.mark.parametrize(
    "write", [results.write_harbor, results.write_tau2, results.write_terminal_bench]
)
def test_import_of_release_0_5_0_matches_in_the_names_that_it_recorded(tmp_path, write):
    write(tmp_path, FIRST)
    (new,) = open_files(tmp_path).list_defined_scores()
    recorded = {
        group: {
            name: digest
            for name, digest in getattr(new.definition, group).items()
            if not name.startswith(("config.", "environment."))
        }
        for group in ("settings", "scoring")
    }

    def check_beside_old_import(fields):
        definition = msgspec.structs.replace(new.definition, settings_version=2, **fields)
        old = replace(new, definition=definition, identities=None)
        check_pooled_scores([old, new], ImportOptions())

    recorded["settings"] = recorded["settings"] or {"environment.commit": "0"}
    check_beside_old_import(recorded)
    with pytest.raises(ConflictError, match="max_steps"):
        check_beside_old_import(recorded | {"settings": recorded["settings"] | {"max_steps": "0"}})


def test_identities_of_a_large_job_fit_into_its_records(tmp_path):
    job = results.generate_job(random.Random(0), 1, 2500)
    results.write_tau2(tmp_path / "a", job)
    results.write_tau2(tmp_path / "b", replace(job, changed_tests=frozenset([1234])))
    sides = [import_separately(tmp_path / name) for name in "ab"]
    assert len(sides[0]) == 1
    with pytest.raises(ConflictError, match="two versions of a benchmark"):
        forkline.evaluate_gate(*sides, at_least=-1)
