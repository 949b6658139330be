# A comparison refused complete flat means of unequal size

**Found by** an independent tester (a model), in the fix for [omitted failures](flat-means-omit-failures-in-comparison.md). No release had it.

**Symptom.** On each side, 200 workers reported the mean of 20 to 30 random tests, with a flat list of those and one prompt ID. `compare` exited
with 4 in three of three trials. Before that fix it passed.

**Cause.** Equally many workers and an equally long shortest list counted as an equal design, so any difference in samples counted as omissions.

**Fix.** The side with fewer samples must also name more IDs beyond its samples than the other.

**Cost.** Omissions go unnoticed if the other side has as many more observations in its lists.

**Test.** `test_shorter_lists_with_equally_many_other_ids_are_compared`.

## Lists that also vary in their observations

**Symptom.** Another tester gave 200 workers 20 to 24 random tests and up to three of five shared observations. By chance one side had both fewer
samples and more further IDs in 17 of 40 comparisons, which were refused.

**Fix.** If both differences are within three standard errors, by the spread of the other side's workers, the larger one counts as omitted attempts. They are
spread evenly over the workers with further IDs, and filled in. A threshold alone would ignore small omissions. Larger differences are still refused.

**Measured.** In the tester's design, refusals fell from 48 of 100 to none, and the better model won all 100. Of 2,370 comparisons of equal models in which one
omitted failures, with 20 to 300 workers, up to 60 observations, and with and without forks, that side won 8 before and 10 after.

**What failed.** Filling in a difference of any size, at the workers with the most further IDs. With up to 20 observations, a model that omitted a fifth of its failures won 37 of 60 comparisons.

**Cost.** Such a comparison reads both runs' records. A difference beyond three standard errors can still be chance.

**Test.** `test_flat_means_with_unequal_tests_and_observations_are_compared` and `test_omissions_beside_unequal_lists_are_filled_in_or_refused`.
