# Concurrent explanations and reads with record IDs missed their deadline

**Found by** `test_guarantees_hold_under_faults[three_nodes]`, which failed now and then on a loaded machine.

**How it showed.** Reads of open runs got no reply in time. The first guess was a hang after a fault, but the same load failed without faults.

**Cause.** Only plain results of an open run were merged. Each explanation, and each read with `include=record_ids`, had a selection of its own
and so its own reduce. About 16 reduces of two scored runs with seven partitions shared the reducers, and all of them were late.

**Fix.** The root merges these reads too, and returns the selection that it reduced, from which the ingress lists the IDs. An ingress sends up to three
reads of one run and query at once, so that a read does not also wait for earlier reads there.

**Cost.** An explanation or a list of IDs can include records that were acknowledged while the read waited, as a plain result already could.

**Test.** `test_reads_during_a_reduce_share_the_next_reduce` in `tests/reduce/coordinator/test_concurrent_reads.py`.
