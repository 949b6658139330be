# A returning disk undid a later pin

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A run was pinned and unpinned while one node was down. That node recovered the metadata with
`--allow-missing-nodes`, and the run was pinned. An old disk then returned, the pin vanished, and retention deleted the run. The
tester suspected the same of labels, and a test confirmed it.

**Cause.** The merge took the higher of two edit counts, although they came from two histories: the old 2 (unpinned) beat the new 1.

**Fix.** A request raises the count to at least the store's generation times 2^32, so an edit after a recovery outranks every
edit that the recovery lost. It does so even if it changes nothing, since pinning a pinned run is a promise too. Counts in one
generation are from one history. A returning disk also never removes a pin: a client may rely on one that it has only read, or
that 0.3.0 stored.

**Cost.** An unpin that only given-up disks knew must be repeated.

**Test.** `test_edits_after_a_forced_recovery_outrank_those_of_a_returning_disk` in `tests/replication/recovery/test_returning_disks.py`.

## Label edits that 0.3.0 has stored

They have no generation, so a disk that returned after the upgrade still undid them. If 0.3.0 made one of the last two forced recoveries, labels
that were ever edited now stay as the store has them. The store cannot tell whether its edit preceded that recovery, so an edit that only the
given-up disks knew then stays lost, as the operator had accepted. Labels without an edit still take the disk's.

`test_label_edit_of_0_3_0_outranks_those_of_a_returning_disk` shows both. Its first version let 0.4.0 make the recovery and 0.3.0 the later edit, which
cannot happen: 0.3.0 does not open upgraded data.
