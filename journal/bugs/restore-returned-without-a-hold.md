# A restore returned without a hold on the original's objects

**Found by** a developer (a model), after `test_missing_or_damaged_object_keeps_no_hold` had timed out once in CI. [The order of two segments](pass-ranked-below-earlier-changes.md) can cause
the same timeout, and CI's output does not tell which one did.

**How it showed.** The restore succeeded, and the bucket had no hold. A deletion in the running original then removed the restored run's only archive.

**Cause.** The hold was written only on a best-effort basis. It was absent in four cases:

- The node had committed its marker, which lets a restore read segments, but had yet to write its claim, which let it write holds.
- The bucket refused the write.
- The request took over 10 s to create its runs, so the node found none and released the hold.
- The node was deleting an earlier hold, or that deletion had lost its reply, and it took the hold for present.

**Fix.** A restore writes the hold whatever the state of the claim, and fails if it cannot. It does so before it reads a segment, and again after it has created the runs.
A lock orders that write and the release, which marks the hold as absent before it deletes it.

**Cost.** A restore from another cluster gets 503 while the bucket refuses writes. A new cluster already needed a write for its marker. Each segment takes one more local request.

**Test.** `test_restore_holds_objects_before_the_new_cluster_has_its_claim` and `test_restore_creates_no_run_without_a_hold` in `tests/archives/tier/test_foreign_objects.py`;
`test_slow_restore_returns_with_a_hold` and `test_restore_during_the_release_of_a_hold_writes_it_again` in `tests/archives/tier/test_object_holds.py`.
