# A restore from the bucket skipped a segment after one 404

**Found by** an independent tester (a model).

**How it showed.** One node of the new cluster had a mistyped prefix. The restore exited with 0 without a sealed run, a pin and a deletion, and a repetition could not correct them.

**Cause.** The command took any 404 to mean that the original had replaced the segment.

**Fix.** A node lists and reads segments only if its bucket has the marker, and answers 503 otherwise. The command skips a segment only if the next listing lacks it, and fails before any older one otherwise.

**Cost.** One read of the marker for each segment.

**Test.** `test_listed_segment_that_a_node_cannot_find_stops_the_restore` and `test_node_without_its_marker_lists_no_segment` in `tests/backup/test_bucket_restorer.py`.
