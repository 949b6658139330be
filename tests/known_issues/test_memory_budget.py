"""A reduce takes more memory than its budget."""

import tracemalloc

import numpy as np

from benchmarks.scenarios.runs_over_budget import generate_records
from forkline.pooling import methods
from forkline.pooling.index.record_chunk import iterate_chunks
from forkline.pooling.pool import encode_records, run_rounds
from forkline.reduce.memory import index_cache
from forkline.reduce.memory.stream_index import StreamIndex
from forkline.schema import PoolingOptions
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.reduce.harness import create_scratch_space


@xfail_with_trigger("hash tables and the method's arrays by record cannot be evicted")
def test_reduce_stays_within_the_memory_budget(tmp_path, has_trigger):
    """The index and its caches may each take `limit_bytes`, an eighth of the smallest limit."""
    limit_bytes = index_cache.MIN_INDEX_LIMIT_BYTES // 8

    def measure_peak_bytes(record_count):
        stored = b"".join(encode_records(generate_records("metrics", record_count)))
        entry = StreamIndex((), 0, 1, limit_bytes, create_scratch_space(tmp_path), True)
        tracemalloc.start()
        try:
            for chunk in iterate_chunks(stored, has_batches=False):
                entry._add_chunk(record_count, chunk)
            rows = entry.index.sort_records(np.arange(record_count))
            _, columns, snapshot = entry.get_record_set(rows)
            run_rounds(methods.compute_result(columns, PoolingOptions(metric="m0")), [snapshot])
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    measure_peak_bytes(100)  # loads the kernels
    peak_bytes = measure_peak_bytes(8000 if has_trigger else 100)
    assert_correct(peak_bytes <= 2 * limit_bytes, (peak_bytes, limit_bytes))
