# A restore left another home group's objects without a hold

**Found by** an independent tester (a model), in [the fix before](restore-returned-without-a-hold.md).

**How it showed.** One of two home groups could not reach the bucket for under a minute. The restore exited with 0, the original deleted the runs, and 5 of 10 restored runs lost their records.

**Cause.** Only the node that took the restore had to write a hold. It released that hold once its own group's runs were copied.

**Fix.** For each group without that node, one of the nodes that have stored the runs must confirm a hold. Otherwise the request gets 503.

**Cost.** One more request to each other group for each part of a segment, and up to 5 s if one of its nodes cannot reach the bucket. A cluster of one group is unchanged.

**Test.** `test_restore_requires_a_hold_of_each_home_group`.
