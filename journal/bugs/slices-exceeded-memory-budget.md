# An explanation held all of its slices at once, and a reply had no bound

**Found by** an independent tester (a model). Another computed that 670,000 clustered workers would pass the frame limit of 1 GiB.

**Symptom.** An explanation of 20,000 workers with `cluster_by` and 15 tags took 1.7 GiB, whatever the budget. A frame above the
limit closed the connection, with every call on it.

**Cause.** All 34 samples were fitted in the same rounds. Each kept a copy of its cells, 24 bytes for each cluster of each branch,
and several arrays by branch.

**Fix.** The answers of a round have 128 bytes a record, and 4 to 256 MiB. A larger one is requested in pages of branches, and each
page is reduced to one number a branch. Partitions cache a bounded number of cells, and slices are fitted and summarized in batches.
The sender refuses an oversized frame for its call alone, and the root then uses more partitions.

**Result.** That explanation takes 220 MiB. **Wrong guess:** that the pages sufficed. With 200,000 branches and a budget of 1 GiB,
the root still grew by 2,533 MiB; with batches and pages half as large, by 1,171 MiB, free pages included.

**Cost.** Explanations of 15,000 and 40,000 workers with five slices take 19% and 15% more CPU time.

**Tests.** `tests/reduce/memory/test_reducer_budgets.py`, `tests/reduce/partitions/test_tree.py` and `tests/pooling/scores/test_slices.py`.
