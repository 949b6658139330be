# Renaming tests changed an interval through rounding errors

**Found by** an independent tester (a model), as rare changes of `fork_layout` and of a bound by 0.00003. A developer then found far larger ones.

**Symptom.** Renaming changed 89 of 1,600 runs in which every fork repeats the same shards. One lower bound went from
−0.53 to 0.29. Runs with graded re-executions and some comparisons moved by about 0.02.

| Cause | Fix |
|---|---|
| A record's scores were added in the order of their tests' hashes. The last bit of its mean then decided whether two means are equal, and which range of `hidden_forks.py` holds one on a boundary | The sums of a record are compensated, so they are correctly rounded in any order |
| Two readings had the same margin but for the last bit, and unequal terms of the branches. A comparison subtracts a part of that term | Among margins within a billionth of the largest, the reading with the smallest such term counts, which gives the widest difference |
| A gate added omitted tests to the worker's record with the lowest ID | It takes the largest record, and then the lowest mean |

Renaming now changes no field of 7,200 results in four families of runs. The second cause showed in one of about 900 comparisons after the first fix,
where it moved a bound by 0.00004. The tester's own input was not kept, so that is a likely match and no certain one.

**Limit.** The compensation is exact while the sum of the rounding errors fits 53 bits. Scores that span over about ten orders of magnitude in one record can still change its last bit.

**Cost.** Ten more additions for each score when a record is indexed, which was not timed. The digest of `forkline/4`, which is unreleased, changed: two figures of one run, in their last bit.

**Test.** The last five tests of `tests/pooling/test_name_independence.py`.

**Review.** An independent reviewer (a model) renamed the tests of 1,000 random runs with retries, graded scores and clones, and of as many
comparisons. None changed, where 4 and 1 did before. A cluster gave the bits of `forkline.pool` for all 200 that it sealed.
