"""Loading of this package's compiled kernels, so that no request waits for the compiler."""

import numpy as np

from forkline.records import column_records
from forkline.records.export import render_ndjson
from forkline.records.formats.batch import pack_batch, pack_coded_batch, unpack_batches
from forkline.records.formats.batch_outline import outline_batches
from forkline.records.formats.block_decoder import BlockDecoder
from forkline.records.formats.block_format import BLOCK_VERSION, HEADER
from forkline.records.formats.decimal_columns import expand_columns
from forkline.records.formats.span_dictionary import SpanDecoder, SpanEncoder
from forkline.records.ingest import parse_body
from forkline.records.kernels.json_scan import count_line_feeds, find_record_end
from forkline.records.kernels.record_ids import find_incorrect_id, list_records
from forkline.records.score_policy import ScorePolicy

_SAMPLE = b'{"worker_id":"w","scores":{"a":1}}' * 2


def load_kernels() -> None:
    """Compile, or load from the cache, every kernel signature that a node uses."""
    count_line_feeds(_SAMPLE, 0)
    find_record_end(_SAMPLE, 0)
    records = parse_body(_SAMPLE)
    ScorePolicy(score_range=(0, 1)).check_records(records)
    render_ndjson(unpack_batches(pack_batch(records)))
    buffer = records[0]
    BlockDecoder(BLOCK_VERSION).decode(bytes(HEADER.size))
    find_incorrect_id(buffer, list_records(buffer))
    batch = pack_batch(records)
    SpanDecoder().decode(SpanEncoder().encode(batch, np.array([[0, 8]])))
    outline_batches(pack_coded_batch(records))
    expand_columns(b"", 0)
    column_records.load_kernels()
