# A repeated submission added a late record once a live shard had joined the run

**Found by** an independent tester (a model). It was a regression of [an earlier fix](live-records-were-taken-for-the-metric-score.md), and was never released.

**How it showed.** A shard with two scorers was submitted, another reported live, and the run was sealed. After the submission was repeated, `check` exited with 4.

**Cause.** The command omits the alias `score` if the run holds the task without it. The live shard made that true, so the repetition had other record IDs.

**Fix.** The command keeps the alias if the run holds all of the logs' tests with it. It then checks the live records under the metric that the alias stands for.

**Cost.** A submission with several metrics reads all records of a run that holds its task without the alias. In such a mixed run, `score` covers only the shards that have it, so gates name the scorer.

**Test.** `test_submission_that_is_repeated_after_a_live_shard_adds_no_record`.

**Still open.** Record IDs still depend on the run's state in two cases, which a further tester found. Another worker's alias on the same tests gives one to a repeated
submission; this fix caused that, but it is rarer than the old bug. And one live log in a directory removes the alias of all its logs. Both are in `tests/known_issues/test_live_marks_and_aliases.py`.
