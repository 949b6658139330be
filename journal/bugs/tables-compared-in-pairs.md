# A table for each sandbox took quadratic time

Found by an independent tester (a model).

**Symptom.** `pool` took 323 s for 1,000 tables with 200 of 220 tests each. It now takes 8 s.

**Cause.** The check for files that number their own tests compared every pair of holders of every test.

**Fix.** Agreement is transitive, so each table is compared with the first holder of each row, and only if its IDs are counters. It costs nothing.

**Test.** `test_tables_are_not_compared_in_all_pairs` in `tests/importers/checks/test_sample_counts.py`.
