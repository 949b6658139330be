# Filling in missing scores exceeded the memory budget

**Found by** an independent tester (a model).

**How it showed.** Sealing one record of 30,000 tests, one of them with 10,000 repeats, took 10 s and 2,300 MiB. A comparison of two small runs with nulls took 550 reduce rounds.

**Cause.** `FilledScores` stored every filled repeat. A comparison pooled each filled run twice.

**Fix.** It stores one mean for each test of a record, computed for the repeat limit of the query. The comparison reuses the filled runs, which skip pass@k, and takes 338 rounds.

**Cost.** A filled copy still takes 8 bytes for each test of each record, outside the budget. Each reading and factor still has rounds of its own.

**Test.** `tests/pooling/scores/test_filled_score_cost.py`.
