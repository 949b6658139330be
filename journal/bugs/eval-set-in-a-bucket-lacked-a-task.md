# A live eval set with its logs at a URL passed without one of its tasks

**Found by** an independent tester (a model), with MinIO.

**How it showed.** A set with the mean 0.6 was killed before its hard task had reported. Its run sealed to 1.0, and passed `--at-least 0.8`. With local logs, the gate refused.

**Cause.** The reporter downloaded only the log, so the importer found no `eval-set.json` beside it.

**Fix.** It downloads both into one temporary directory. A manifest that does not list the log's task ID is left out, because it belongs to another evaluation in that directory.
`logs.json` is not downloaded: without the other logs, each of its entries would look absent.

**Cost.** One more request to the bucket for each log.

**Test.** `test_logs_at_a_url_need_the_other_tasks_of_their_eval_set`.
