"""Reads what the first imported records of a run say about their scores."""

import contextlib
import io

import msgspec

from forkline.client import Client
from forkline.errors import UnavailableError
from forkline.importers.checks.score_definition import ImportedRecords
from forkline.records.gate_metadata import may_be_imported
from forkline.schema import RunInfo

PROBED_RECORD_COUNT = 1000


class _RecordFields(msgspec.Struct):
    worker_id: str
    trial: str | None = None
    retry: int = 0
    scores: dict[str, msgspec.Raw] = {}
    metadata: dict[str, object] = {}


_DECODER = msgspec.json.Decoder(_RecordFields)


def probe_run_imports(client: Client, run: RunInfo, reads_all: bool = False) -> ImportedRecords:
    """Return the imported records of `run`: of its first `PROBED_RECORD_COUNT`, or `reads_all`."""
    try:
        return _read_records(client, run, reads_all)
    except UnavailableError:
        # An export in progress ends if the records move into their archive.
        return _read_records(client, run, reads_all)


def _read_records(client: Client, run: RunInfo, reads_all: bool) -> ImportedRecords:
    imports, record_count = ImportedRecords(f"run {run.run_id!r}"), 0
    with contextlib.closing(client.export_ndjson(run.run_id, raw=True)) as chunks:
        for chunk in chunks:
            lines = io.BytesIO(chunk).readlines()
            for record in map(_DECODER.decode, filter(may_be_imported, lines)):
                imports.add_record(
                    record.worker_id, record.scores, record.metadata, record.trial, record.retry
                )
            record_count += len(lines)
            if record_count >= PROBED_RECORD_COUNT and not reads_all:
                break
    return imports
