# Nothing showed how many nulls counted as 0

**Found by** an independent tester (a model), in Chromium.

**Symptom.** A run of 400 nulls with `missing_score=0` showed "Missing scores: 0", which was the option. A failed harness looked like a failed model, also in the command.

**Cause.** Such nulls are scores to the method, so the result had no count.

**Fix.** Results have `null_score_count`, from the records' summaries and without a query. It counts re-executions too, and a slice has none. The page and the command print it.

**Test.** `test_nulls_that_a_number_replaces_are_counted`.
