"""The lineages and worker IDs of stored records, read without expanding their batches."""

import struct
from collections.abc import Iterator

import msgspec
import numpy as np

from forkline.pooling.index.record_chunk import (
    PATH_DEPTH,
    PATH_END,
    PATH_OFFSET,
    RETRY,
    RecordChunk,
)
from forkline.records.formats.roster_format import RosterWorkers, decode_roster_workers
from forkline.records.record_layout import PLACEHOLDER_RETRY
from forkline.reduce.scheduling import iterate_with_pauses
from forkline.reduce.streams.local_storage import StreamFiles

_ARRAY_HEADER, _ARRAY_TAG = struct.Struct(">BI"), 0xDD  # of MessagePack


def decode_paths(chunk: RecordChunk) -> tuple[list[str], list[int]]:
    """Return the concatenated paths of all records, and the end of each, after its worker ID."""
    depths, data = chunk.records[:, PATH_DEPTH], chunk.data.data
    paths = [data[start:end] for start, end in chunk.records[:, [PATH_OFFSET, PATH_END]].tolist()]
    header = _ARRAY_HEADER.pack(_ARRAY_TAG, depths.sum())
    names = msgspec.msgpack.decode(b"".join((header, *paths)), type=list[str])
    return names, np.cumsum(depths).tolist()


def read_roster_workers(files: StreamFiles) -> RosterWorkers:
    """Return the workers of a roster's stream. Blocks."""

    def iterate_paths() -> Iterator[tuple[list[str], bool]]:
        for chunk in iterate_with_pauses(files.iterate_chunks()):
            names, ends = decode_paths(chunk)
            paths = map(names.__getitem__, map(slice, [0, *ends], ends))
            is_placeholder = chunk.records[:, RETRY] == PLACEHOLDER_RETRY
            yield from zip(paths, is_placeholder.tolist(), strict=True)

    return decode_roster_workers(iterate_paths())
