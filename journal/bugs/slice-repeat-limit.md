# Another task's epochs cut a slice's repeats

**Found by** an independent tester (a model).

**Symptom.** With tasks of 4 epochs and of 1 in one run, the slice of the first read 1.0 where its log reported 0.625.

**Cause.** Only each test's first k repeats count, and k was the fewest in the whole run.

**Fix.** A slice takes k from its own tests: under `where`, in an explanation, and on each side of a comparison.

**Cost.** One more round for slices of a run with unequal repeats.

**Rejected.** A k for each record is biased by retries when records have few tests.

**Test.** `test_slice_counts_the_repeats_that_all_of_its_tests_have`.
