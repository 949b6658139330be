"""The identities of tests are checked alike in files and in the records that are made of them."""

import pandas as pd
import pytest

import forkline
from forkline.errors import ConflictError
from forkline.importers import FileSet, ImportOptions
from forkline.importers.checks.consistency import check_consistency
from forkline.importers.checks.score_definition import DefinedScores, ImportedRecords
from forkline.importers.model.import_description import ScoreDefinition
from tests.importers.table_files import change_directory, write_table

__all__ = ["change_directory"]


def check_separate_imports(*paths, excluded_worker_id=None):
    imports = ImportedRecords("run")
    for path in paths:
        with FileSet([path]) as files:
            for stored in files.iterate_records():
                if forkline.Record.from_stored(stored).worker_id != excluded_worker_id:
                    imports.add_stored_record(stored)
    check_consistency(imports.list_scores("score"), ImportOptions(), is_pooled=True)


def test_data_frames_of_numbered_tests_are_compared_only_within_one_data_set():
    easy, baseline, hard = (
        pd.DataFrame({"id": range(20), "dataset": data_set, "score": score})
        for data_set, score in [("easy", 1), ("easy", 0), ("hard", 0)]
    )
    assert forkline.evaluate_gate(easy, baseline, at_least=0).decision == "pass"
    with pytest.raises(ConflictError, match="differs in its dataset"):
        forkline.evaluate_gate(easy, hard, at_least=0)


@pytest.mark.parametrize("changed_index", range(0, 500, 100))
def test_one_changed_test_among_equal_test_ids_is_found_outside_the_sample(changed_index):
    rows = [(index, "algebra", 1) for index in range(500)]
    write_table("a.csv", "id subject score", rows)
    rows[changed_index] = changed_index, "law", 0
    with pytest.raises(ConflictError, match="differs in its subject"):
        check_separate_imports("a.csv", write_table("b.csv", "id subject score", rows))


def test_shards_and_subsets_of_one_data_set_are_consistent():
    rows = [(index, f"subject-{index % 7}", index % 2) for index in range(500)]
    parts = rows, rows[:200], rows[200:], rows[::3]
    check_separate_imports(
        *(write_table(f"{index}.csv", "id subject score", x) for index, x in enumerate(parts))
    )


def test_two_spellings_in_separate_imports_are_refused():
    write_table("a.csv", "id score", [(f"{index:03}", 1) for index in range(1, 100)])
    write_table("b.csv", "id score", [(index, 1) for index in range(1, 100)])
    with pytest.raises(ConflictError, match="two spellings"):
        check_separate_imports("a.csv", "b.csv")


def test_identities_survive_the_exclusion_of_the_first_worker():
    for name in "easy", "hard":
        rows = [(index, name, f"w{index // 10}", 1) for index in range(20)]
        write_table(f"{name}.csv", "id dataset worker score", rows)
    with pytest.raises(ConflictError, match="differs in its dataset"):
        check_separate_imports("easy.csv", "hard.csv", excluded_worker_id="w0")


def test_digests_of_an_unknown_kind_are_ignored():
    digests = [("later-kind/0123", "a"), ("later-kind/0123", "b")]
    part = DefinedScores("run", ScoreDefinition(kind="table"), [], digests, "score")
    check_consistency([part], ImportOptions(), is_pooled=True)


@pytest.mark.parametrize("first_number", [0, 1])
@pytest.mark.parametrize("column", ["dataset", "question"])
def test_small_data_set_is_told_from_a_large_one_with_its_numbers(column, first_number):
    for name, count in ("small", 10), ("large", 20_000):
        cells = (name if column == "dataset" else f"{name} {index}" for index in range(count))
        rows = [(number, cell, 1) for number, cell in enumerate(cells, first_number)]
        write_table(f"{name}.csv", f"id {column} score", rows)
    with pytest.raises(ConflictError, match=column):
        check_separate_imports("small.csv", "large.csv")
