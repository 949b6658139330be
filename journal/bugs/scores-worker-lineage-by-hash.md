# Scores: a record's hash chose its worker's lineage

**Found by** an independent tester (a model).

**Symptom.** With one re-execution under another lineage, renaming the workers gave widths of 1.275 or 2.810. Worker IDs
that were unique only within a fork erased the forks, and covered 52%.

**Cause.** A worker ID had the lineage of its record with the lowest ID.

**Fix.** A worker is its lineage and its ID, so every record stays in the fork that it declares. Three other ties went by
hashes of names: the order of equal branches in a reading, that of equal groups of shared IDs, and the re-execution that
counts in pass@k. They now go by scores.

**Wrong guess.** That alone made the width independent of names, but 0.963: a re-execution from the snapshot became a
third branch without a fork's effect. Forks beside such workers now also add a term of their own.

**Cost.** A re-execution in another fork weighs as much as another worker there. Sums still run in record ID order, so
renaming can change the last bits.

**Test.** `test_renaming_workers_and_forks_changes_no_figure` and the two tests before it.
