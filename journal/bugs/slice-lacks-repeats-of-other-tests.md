# A slice lacked the repeats of other tests, but only in a run

**Found by** an independent tester (a model).

**Symptom.** A table's go tests had two trials, and the others four. With `--where language=go`, the gate on the table had the
lower bound 0.768, and that on its run 0.344.

**Cause.** The importer drops the other rows. In the run, each test had to have the most repeats of its whole record.

**Fix.** If a slice has at least 20 scored tests, and all have equally many attempts, that is the expected number: scores cannot have
determined it. Null attempts count, so the index now keeps their number for each test.

**Cost.** Two bytes for each test and metric of a record with both nulls and repeats, and one more round for such a slice. Trials that
all of its tests omit go uncounted, as do those that all tests of a record omit.

**Rejected.**

- Making the table as strict as the run: it would refuse the one-trial benchmark of a sound table with two benchmarks.
- Always taking the slice's largest number: if failures are omitted, no test of a slice need have all attempts.

**Open.** For a smaller or uneven slice, the table still takes the slice's largest number, and the run that of the record.
The table has the same rows whether the slice had fewer trials by design or omitted its failures. The importer could keep the other rows' number of attempts,
and so be as strict as the run on these slices alone. That has not been built or measured.

**Test.** `tests/pooling/scores/test_slice_repeats.py`; `tests/known_issues/test_ambiguous_slices_and_tags.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning. The test shows 1 missing score
in the table and 43 in its run. There is neither a failed attempt nor a proof: the fix above is possible, and was not made.
