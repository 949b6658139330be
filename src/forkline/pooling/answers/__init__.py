"""A partition's side of the queries: it computes their sums from a snapshot of its index.

A *snapshot* is the index restricted to an exact set of records. `run_index` owns a partition's
tables and takes the snapshots. `score_snapshot` and `pair_snapshot` route each query to its answer.
"""
