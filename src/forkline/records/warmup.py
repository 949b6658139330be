"""Loading of this package's compiled kernels, so that no request waits for the compiler."""

from forkline.records.batch import pack_batch, unpack_batches
from forkline.records.dictionary import BlockDecoder, BlockEncoder
from forkline.records.export import render_ndjson
from forkline.records.ingest import parse_body
from forkline.records.json_scan import count_line_feeds
from forkline.records.score_policy import ScorePolicy

_TEMPLATE = b'{"worker_id":"w","estimate":0,"precision":1,"sample_count":1,"evidence":["%s"]}'
# A name and a digest take different paths through parsing and export.
_SAMPLE = _TEMPLATE % b"name" + _TEMPLATE % (b"0" * 64)


def load_kernels() -> None:
    """Compile, or load from the cache, every kernel signature that a node uses."""
    count_line_feeds(_SAMPLE, 0)
    records = parse_body(_SAMPLE)
    ScorePolicy(score_range=(0, 1)).check_records(records)
    render_ndjson(unpack_batches(pack_batch(records)))
    BlockDecoder(capacity=1).decode(BlockEncoder(capacity=1).encode(records[0]))
