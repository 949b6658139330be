# A run sealed itself after the first of four workers

**Found by** an independent tester (a model).

**How it showed.** Each of 4 workers scored 10 of a trial's 40 tests, and listed all 40 as its evidence. With a roster and `auto_seal`, the run sealed as complete after the first worker. With `expected_workers`, only one of the four counted, and the seal got 409.

**Cause.** Both counts took every test of a record's evidence as reported.

**Fix.** A record with scores reports only the tests that have a score or a null. For the count of workers, the evidence index cannot tell those apart, so the root keeps the hashes of the reported tests of each such record, and counts the workers that add one. A worker that reports fewer tests than one that lists only its own is taken for a retry.

**Cost.** 8 bytes for each reported test of such a record. A record with a trial and lists of unequal length takes one more pass when it is indexed. The tests that a record only lists still count as its missing scores.

**Test.** `test_test_that_only_the_evidence_of_a_scored_record_names_stays_missing` in `tests/pooling/index/test_roster_cells.py`; `test_worker_that_lists_the_whole_suite_counts_by_the_tests_that_it_reports` in `tests/pooling/surveys/test_record_survey.py`.
