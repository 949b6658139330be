# A preempted attempt made shared tests count again

**Found by** an independent tester (a model).

**Symptom.** 5% of 500 workers reported a mean after their 10 private tests, and then ran again with the 90 shared ones.
The half-width fell from 0.186 to 0.047, and the coverage to 41%.

**Cause.** A worker's evidence was that of its record with the smallest fraction of private IDs. An ID that the worker's
own other record held was not private, so the short attempt won, and the worker looked independent of the suite.

**Fix.** The record that shares the most IDs with *other* workers stands for its worker, so a subset never beats its
superset. The half-width is 0.191, and 96% of 100 trials cover.

**Cost.** One more round of two overlap queries, if a worker has records with different evidence.

**Rejected.** The record with the most samples: a worker that reports 150 private tests and the suite in two records
would hide the suite again.

**Test.** `test_record_of_private_tests_does_not_hide_its_workers_shared_tests`.
