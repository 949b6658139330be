"""Runs and backups that the tests of backups share."""

import contextlib
import shutil

import forkline
from tests.cluster.helpers import (
    generate_records,
)

RECORDS, LATE_RECORDS = generate_records(30), generate_records(3, seed=1)


class InterruptionError(Exception):
    """Stands for the end of the command's process."""


def create_run(client, run_id, records=RECORDS, *, is_sealed=True, late_records=(), **options):
    client.create_run(run_id, **options)
    client.submit_many(run_id, records)
    if is_sealed:
        client.seal(run_id)
    with contextlib.suppress(forkline.RunSealedError):
        client.submit_many(run_id, late_records)


def copy_and_change_cluster(start_cluster, directory, prepare, change, arguments=()):
    """Return the URLs of a cluster that has returned to its state between the two callbacks."""
    for step in prepare, change:
        cluster = start_cluster(1, data_directory=directory / "cluster", node_arguments=arguments)
        with forkline.Client(cluster.urls) as client:
            step(client)
        cluster.stop()
        if step is prepare:
            shutil.copytree(directory / "cluster", directory / "copy")
    return start_cluster(1, data_directory=directory / "copy", node_arguments=arguments).urls
