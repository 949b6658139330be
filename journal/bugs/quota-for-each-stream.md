# A quota applied to each stream, and not to its run

**Found by** an independent tester (a model).

**How it showed.** After each drain, a full run accepted its whole quota again, until one node held four times as much.
Late records got 413 at a twelfth of their quota in the third late stream.

**Cause.** A replica compared one stream's size with the quota. Late streams had fixed, shrinking shares, whatever the
earlier ones had used.

**Fix.** A replica adds the run's other streams of the same kind that it holds, as archives or batches. The shares are
deleted.

**Cost.** A new stream accepts a request before it reports the excess. A run that moves to nodes which hold none of it
can fill their quota too.

**Test.** `tests/service/test_quotas.py`.
