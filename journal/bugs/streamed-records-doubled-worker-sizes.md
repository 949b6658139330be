# Streamed records doubled the sizes of workers

**Found by** an independent tester (a model).

**How it showed.** Shards that sent a record for each test, and then one with all, omitted half of their tests and passed `--expected-worker-tests`.
A live Inspect AI run with tasks of 60 and 30 samples made complete logs lack half of their attempts. Complete shards of 60, 40 and 20 tests lacked attempts beside three seeds.

**Cause.** A worker's size was the sum over its distinct sets of tests, so a score in two records counted twice, like a second worker in the trial.
In the last case, the gate allowed for omissions by workers that share a test of a trial, although each test had one worker.

**Fix.** The size omits a set that adds no test to the worker's larger sets in that trial. Sets that overlap in part still add up, because the query counts classes of tests.
If each of the other side's tests has every trial of the run, from one worker each, sizes show no lack.
That rule first asked only for equally many trials. Another independent tester (a model) showed that a run then passed with only each test's best attempts, in 68 of 900 designs.
Three remain, as in 0.5.0: their workers share one trial, and have the records of uneven shards. The correction makes 10 of 144 sound designs inconclusive again, in which uneven shards each have their own trial.
A third tester found that this also undid the fix for tables, whose trials are named by worker and seed. The survey now counts the names without the worker. (Its first version read an unset entry of the table of names, which a fourth tester found.) A baseline whose workers replicate one trial
now shows that the candidate's are no shards, which stops those three passes. Best attempts in one trial still pass beside a baseline with several.

**Cost.** One more round of the survey, only if a worker has sets of different sizes in one trial.

**Tests.** `test_size_of_a_worker_omits_records_that_add_no_test`, and those on shards, streamed records and best attempts in `tests/gates/test_worker_designs.py`.
