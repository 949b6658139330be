# Retries of failures passed a gate above the run's own interval

**Found by** an independent tester (a model), on files and on sealed runs.

**How it showed.** A model passed 10% of its first attempts, and two thirds of the second attempts that its failures got. The report showed 0.10
(0.07 to 0.13), and passed `--at-least 0.25`.

**Cause.** The estimate counts the first k scores of unequal lists. The imputed runs filled the short lists and counted all scores, and the gate
decided on those alone. It covered the run's own interval only if the run had clusters.

**Fix.** The gate's interval always contains that of the pooled run. That alone is too little if first attempts also have nulls: the pooled run
then skips to the retry, and both intervals are too high. So each imputed estimate takes all repeats or only the first k, whichever is further.

**Cost.** Two more sums for each end, only for unequal lists. A gate with nulls is wider where imputation used to narrow a bound. With 2% nulls
on 600 or 1,200 tests, its median width did not change.

**Test.** `test_gate_covers_the_first_attempts_whatever_their_retries_score` in `tests/gates/test_missing_data_widens.py`. 12 of its 16 seeds
failed on 0.5.0.
