# Nothing showed how many nulls counted as 0

**Found by** an independent tester (a model), in Chromium.

**Symptom.** A run of 400 nulls with `missing_score=0` showed "Missing scores: 0", which was the option. A failed harness looked like a failed model, also in the command.

**Cause.** Such nulls are scores to the method, so the result had no count.

**Fix.** Results have `null_score_count`, which the page and the command print. A first count from the records' summaries included other metrics' records and superseded retries, as a second tester found. It now takes one query if a run has such nulls.

**Test.** `test_nulls_that_a_number_replaces_are_counted`.
