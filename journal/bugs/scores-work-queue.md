# Scores: a work queue gave better workers more weight

**Found by** an independent tester (a model).

**Symptom.** 40 workers took tests from a queue, and failures took longer. Of 200 intervals 46.5% covered; with 200 workers in ten forks, 1.5%.

**Cause.** The test of sizes against means stopped at the workers' parents.

**Fix.** It includes the workers if their test counts differ. The designs cover 97.5% and 99%.

**Cost.** Two more rounds for uneven workers, and up to 4% of median width if their sizes are random. Gates refuse no further runs.

**Test.** `tests/pooling/scores/test_undeclared_groups.py`.
