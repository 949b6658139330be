"""Append-only tables of a run's records, evidence IDs and scores, for one hash partition.

`record_chunk` reads incoming batches. `evidence_index` records which IDs each record holds, and
`score_index` its scores. `kept_tables` keeps sums of those between reduces, so that a result costs
time only for new records. `cell_access` defines the terms *entry* and *cell*.
"""
