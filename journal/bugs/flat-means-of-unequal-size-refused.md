# A comparison refused complete flat means of unequal size

**Found by** an independent tester (a model), in the fix for [omitted failures](flat-means-omit-failures-in-comparison.md). No release had it.

**Symptom.** On each side, 200 workers reported the mean of 20 to 30 random tests, with a flat list of those and one prompt ID. `compare` exited
with 4 in three of three trials. Before that fix it passed.

**Cause.** Equally many workers and an equally long shortest list counted as an equal design, so any difference in samples counted as omissions.

**Fix.** The side with fewer samples must also name more IDs beyond its samples than the other.

**Cost.** Omissions go unnoticed if the other side has as many more observations in its lists.

**Open.** Another tester gave 200 workers 20 to 24 random tests and up to three of five shared observations. By chance one side had both fewer
samples and more further IDs in 17 of 40 comparisons, which were refused; none was without the check. The check stays, because the false passes that it
prevents are worse.

**Three attempts failed.** They filled the difference in as omitted attempts, in place of the refusal.

| Attempt | Result |
|---|---|
| A difference of any size, at the workers with the most further IDs | With up to 20 observations, a model that omitted a fifth of its failures won 37 of 60 comparisons |
| A difference within three standard errors of the other side's workers, spread evenly | Refusals fell from 48 of 100 to none. But an independent tester (a model) used fixed, unequal shards beside small replicates: a model of 0.70 that omitted failures beat one of 0.75 in 40 of 40 comparisons, which all had been refused. The designed spread passed for chance, and the fill went to workers of little weight. It was undone |
| Every ID beyond the samples, as a further test, if those are at most a tenth of the IDs | Safe: none of 360 worse models passed. But it needs a range, which means rarely declare, and the 7 of 120 sound comparisons that had been refused were then inconclusive. It was undone |

**Test.** `test_shorter_lists_with_equally_many_other_ids_are_compared`; `tests/known_issues/test_false_refusals.py` for what is open.
