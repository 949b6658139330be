"""Runs and backups that the tests of backups share."""

import contextlib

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
