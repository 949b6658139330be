# A comparison refused complete flat means of unequal size

**Found by** an independent tester (a model), in the fix for [omitted failures](flat-means-omit-failures-in-comparison.md). No release had it.

**Symptom.** On each side, 200 workers reported the mean of 20 to 30 random tests, with a flat list of those and one prompt ID. `compare` exited
with 4 in three of three trials. Before that fix it passed.

**Cause.** Equally many workers and an equally long shortest list counted as an equal design, so any difference in samples counted as omissions.

**Fix.** The side with fewer samples must also name more IDs beyond its samples than the other.

**Cost.** Omissions go unnoticed if the other side has as many more observations in its lists.

**Open.** Another tester gave 200 workers 20 to 24 random tests and up to three of five shared observations. By chance one side had both fewer
samples and more further IDs in 17 of 40 comparisons, which were refused; none was without the check. The check stays, because the false passes that it
prevents are worse. A threshold for the difference would miss small omissions, and was not tried.

**Test.** `test_shorter_lists_with_equally_many_other_ids_are_compared`; `tests/known_issues/test_false_gaps.py` for what is open.
