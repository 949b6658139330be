# No explanation if a worker's records had different prompts

**Found by** an independent tester (a model).

**Symptom.** `explain` raised `AttributeError`, and the cluster answered 503 for good.

**Cause.** Each factor decided which tests are private from its own table, where a worker in two groups counts twice. The
private tests were then an empty sample for the prompts, but not for the branches.

**Fix.** The branches' table decides for all factors. It costs nothing.

**Test.** `test_workers_with_records_under_two_prompts_have_an_explanation`.
