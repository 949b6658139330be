# A comparison refused complete flat means of unequal size

**Found by** an independent tester (a model), in the fix for [omitted failures](flat-means-omit-failures-in-comparison.md). No release had it.

**Symptom.** On each side, 200 workers reported the mean of 20 to 30 random tests, with a flat list of those and one prompt ID. `compare` exited
with 4 in three of three trials. Before that fix it passed.

**Cause.** Equally many workers and an equally long shortest list counted as an equal design, so any difference in samples counted as omissions.

**Fix.** The side with fewer samples must also name more IDs beyond its samples than the other.

**Cost.** Omissions go unnoticed if the other side has as many more observations in its lists.

**Test.** `test_shorter_lists_with_equally_many_other_ids_are_compared`.
