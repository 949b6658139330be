"""The payload of a summary file, and the key that says what it was computed from."""

import functools
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_128_digest

from forkline.pooling.answers.score_matrix import RunMatrices
from forkline.pooling.numerics.arrays import allocate_empty
from forkline.pooling.paired.run_summary import RunSummary
from forkline.pooling.surveys.record_survey import RecordSurvey
from forkline.pooling.surveys.roster_status import RosterStatus
from forkline.records.formats.summary_format import (
    compute_summary_key,
    pack_summary,
    unpack_summary,
)
from forkline.replication.reducers import Selection
from forkline.schema import PoolingOptions

_ALIGNMENT_BYTES, _COMPRESSION_LEVEL = 64, 1


class StoredSummary(msgspec.Struct, frozen=True):
    """Everything that a comparison or a gate reads of one of its runs."""

    summary: RunSummary
    matrices: RunMatrices
    survey: RecordSurvey
    roster_status: RosterStatus | None = None  # if the roster lists tests


def compute_key(selection: Selection, digests: list[str], options: PoolingOptions) -> bytes:
    """Return a hash of all that the summary depends on. `digests` are those of the parts."""
    parts = sorted(zip((part.stream.stream_id for part in selection.parts), digests, strict=True))
    config = selection.config
    roster = selection.has_placeholders and config.roster_digest
    # A struct would omit a field that is its default object, but not one that equals it.
    fields = msgspec.structs.asdict(options)
    identity = hash_code(), parts, roster, bool(config.expected_workers), fields
    return compute_summary_key(msgspec.msgpack.encode(identity, order="sorted"))


@functools.cache
def hash_code() -> bytes:
    """Return a hash of the package's source, so that any change to it invalidates all summaries."""
    paths = sorted(Path(__file__).parents[2].rglob("*.py"))
    return xxh3_128_digest(b"".join(path.read_bytes() for path in paths))


def encode_summary(stored: StoredSummary, stream_id: str, key: bytes) -> bytes:
    """Return the content of a file. Equal arrays, which metrics often have, are stored once."""
    offsets, arrays, size = dict[bytes, int](), list[bytes | memoryview](), 0

    def encode_array(item: Any) -> object:
        nonlocal size
        if isinstance(item, np.generic):
            return item.item()
        data = np.ascontiguousarray(item).reshape(-1).view(np.uint8).data
        if (digest := xxh3_128_digest(data)) not in offsets:
            offsets[digest], padding = size, bytes(-len(data) % _ALIGNMENT_BYTES)
            arrays.extend((data, padding))
            size += len(data) + len(padding)
        return item.dtype.str, item.shape, offsets[digest]

    arrays.append(structure := msgspec.msgpack.encode(stored, enc_hook=encode_array))
    compressor = zstandard.ZstdCompressor(_COMPRESSION_LEVEL).compressobj(size + len(structure))
    frame = [*map(compressor.compress, arrays), compressor.flush()]
    return pack_summary(stream_id, key, b"".join((size.to_bytes(8, "little"), *frame)))


def decode_summary(content: bytes, key: bytes) -> StoredSummary:
    """Return what `encode_summary` was given, or raise `CorruptDataError`."""
    payload = unpack_summary(content, key)
    size, frame = int.from_bytes(payload[:8], "little"), payload[8:]
    data = allocate_empty((zstandard.frame_content_size(frame),), np.uint8)
    zstandard.ZstdDecompressor().stream_reader(frame).readinto(data.data)

    def decode_array(_: Any, item: Any) -> object:
        dtype, shape, offset = item
        return np.ndarray(shape, dtype, data, offset)

    return msgspec.msgpack.decode(data[size:].data, type=StoredSummary, dec_hook=decode_array)
