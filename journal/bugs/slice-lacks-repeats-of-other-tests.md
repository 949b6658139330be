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

- Making the table as strict as the run for every slice: it would refuse the one-trial benchmark of a sound table with two benchmarks.
- Always taking the slice's largest number: if failures are omitted, no test of a slice need have all attempts.

**Test.** `tests/pooling/scores/test_slices.py`.

## Small and uneven slices

**Symptom.** For these, the table still took the slice's largest number: 1 missing score where its run had 43. An independent reviewer (a model) noted that no fix
had been tried. It gave false passes. With all failed attempts omitted, a gate at the true score passed this often in 100 tables:

| Tests, attempts and pass rate of the slice | Before | After |
|---|--:|--:|
| 15, 10, 0.3 | 26 | 0 |
| 200, 10, 0.3 | 96 | 0 |
| 200, 16, 0.5 | 82 | 0 |

**Fix.** The importer counts the attempts of each worker's other tests, without parsing their scores. It extends that worker's longest list in the slice with nulls,
and the method fills in the rest. A condition that splits a test's rows, such as `run=a`, selects a run, so the rows that it drops do not count.
Of 316 random tables whose run has no gap, 81 counted fewer missing scores than their run. Now 310 count as many, and 6 have a gap.

**What failed.** Extending every list. The shortest list sets how many repeats count, so the interval got narrower than the run's, and retries would bias the estimate.
If no shortest list would remain, the table therefore gets a gap and no nulls.

**Cost.** A small or uneven slice with fewer attempts by design is now as wide as in its run. Beside tests of four attempts, the lower bound for 15 tests of two
falls from 0.58 to 0.16, and that for 200 with one absent row from 0.73 to 0.33. Even slices of 200 tests, and those with the others' number of attempts, do not change.
Importing a quarter of 200,000 rows takes 2.9 s, not 2.0 s.

**Test.** `tests/importers/test_table_slice_repeats.py`.

**A regression.** An independent tester (a model) found that equal test IDs of two other benchmarks counted as repeats, so a complete slice of 15 tests lacked half of its scores.
The columns of `--where` now separate the other tests (`test_equal_ids_of_two_other_slices_are_no_repeats`). Duplicate rows outside a small slice still widen it.

**Open.** Tests of another file do not count, nor those of another task if IDs are by task: 932 missing scores, against 1,312 for one table with unique IDs. No fix was tried. `tests/known_issues/test_table_slices.py` shows it.
