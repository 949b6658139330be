"""Reads what the imported records of a run say about their scores."""

import contextlib
import io

import msgspec

from forkline.client import Client
from forkline.errors import UnavailableError
from forkline.importers.score_definition import ImportedRecords, may_be_imported
from forkline.schema import RunInfo

# Labels that `runs submit` gives a run, if its token may.
MODEL_LABEL = "imported_model"
IMPORT_LABEL = "imported_format"
# A run of a sandbox fleet's own records is hundreds of megabytes, and has no description.
PROBED_RECORD_COUNT = 1000


class _RecordFields(msgspec.Struct):
    worker_id: str
    scores: dict[str, msgspec.Raw] = {}
    metadata: dict[str, object] = {}


_DECODER = msgspec.json.Decoder(_RecordFields)


def read_run_imports(client: Client, run: RunInfo, *, is_probe: bool = False) -> ImportedRecords:
    """Return the imported records of `run`.

    It stops after `PROBED_RECORD_COUNT` records if `is_probe`, or if neither they nor the run's
    labels show an import.
    """
    try:
        return _read_records(client, run, is_probe)
    except UnavailableError:
        # An export in progress ends if the records move into their archive.
        return _read_records(client, run, is_probe)


def _read_records(client: Client, run: RunInfo, is_probe: bool) -> ImportedRecords:
    imports, record_count = ImportedRecords(f"run {run.run_id!r}"), 0
    with contextlib.closing(client.export_ndjson(run.run_id, raw=True)) as chunks:
        for chunk in chunks:
            lines = io.BytesIO(chunk).readlines()
            for record in map(_DECODER.decode, filter(may_be_imported, lines)):
                imports.add_record(record.worker_id, record.scores, record.metadata)
            record_count += len(lines)
            has_imports = imports or IMPORT_LABEL in run.labels
            if record_count >= PROBED_RECORD_COUNT and (is_probe or not has_imports):
                break
    return imports
