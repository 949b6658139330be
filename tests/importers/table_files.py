"""Score tables in the working directory, and their records and results."""

import csv
from pathlib import Path

import pytest

import forkline
from forkline.importers import FileSet, ImportOptions


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_table(name, header, rows):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    with open(name, "w", newline="") as file:
        csv.writer(file).writerows([header.split(), *rows])
    return name


def open_files(*paths, **options):
    return FileSet(paths, ImportOptions(**options), lambda _: None)


def list_records(*paths, **options):
    return list(map(forkline.Record.from_stored, open_files(*paths, **options).iterate_records()))


def pool_files(*paths, **options):
    files = open_files(*paths, **options)
    arguments = files.get_pooling_arguments() | {"where": options.get("where", {})}
    return forkline.pool(files.iterate_records(), **arguments)


def count_missing_scores(result):
    return result.missing_scores.count if result.missing_scores else 0
