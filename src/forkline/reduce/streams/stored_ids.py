"""The IDs of stored records, read without an index, so that an index can be checked."""

from collections.abc import Iterable

import numpy as np

from forkline.records.formats.archive import read_record_ids
from forkline.records.formats.batch import split_batches, unpack_batches
from forkline.records.formats.batch_outline import outline_batches
from forkline.records.kernels.record_ids import list_records
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.reduce.streams.local_storage import StreamFiles


def read_stored_ids(files: StreamFiles) -> bytes:
    """Return the sorted distinct record IDs of `files`, concatenated. Blocks."""
    if files.archive_path is not None:
        return read_record_ids(files.archive_path)
    parts = []
    for buffer in files.iterate_batch_buffers():
        batches = list(split_batches(buffer))
        if coded := b"".join(batch for batch, decoded_size in batches if decoded_size):
            parts.append(outline_batches(coded).record_ids)
        if others := b"".join(batch for batch, decoded_size in batches if not decoded_size):
            parts.append(b"".join(record[0] for record in list_records(unpack_batches(others))))
    return unite_ids(parts)


def unite_ids(parts: Iterable[bytes]) -> bytes:
    """Return the sorted distinct IDs of `parts`, each of which is a concatenation of IDs."""
    record_ids = np.frombuffer(b"".join(parts), f"S{RECORD_ID_SIZE}")
    record_ids = np.sort(record_ids, kind="stable")  # which merges sorted parts
    is_first = np.ones(len(record_ids), bool)
    is_first[1:] = record_ids[1:] != record_ids[:-1]
    return record_ids[is_first].tobytes()
