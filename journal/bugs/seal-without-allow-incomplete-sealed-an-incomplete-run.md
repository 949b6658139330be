# A seal without `allow_incomplete` sealed an incomplete run

**Found by** an independent tester (a model).

**How it showed.** All 20 workers of a trial had reported their retry 1. One delayed first execution arrived between the seal's check and its fence. The run was sealed with 19 of 20 workers missing.

**Cause.** The seal checks once, and assumes that a further record cannot lower the count. But only the lowest numbered retry of a whole trial counted.

**Fix.** Each trial takes the larger of two counts: that of its lowest retry, and that of the later number with the most workers, if that number repeats all tests of the lowest. In the second, larger first executions add their tests first, so that retries of failures still stand in for no lost worker. The numbers do not add up, because a retry may resume another worker.

**A failed first fix** lacked that condition, and so was monotone over more arrival orders. A second tester (a model) resumed six unreported tests in six sandboxes. They outnumbered the three first executions and hid a lost fourth worker, so the run sealed as complete and passed a gate. A third did the same with one resuming worker beside retries under the first IDs. A later worker now counts only if it has at least half the tests of the largest first execution.

**What is left.** The count of an incomplete run can fall when a first execution of another shard arrives, and so can a complete one with very uneven shards, or with a third number that has many small workers. If the only first execution is an interrupted one, the parts in which its shard runs again count as shards; a gate takes all of them for missing. A larger worker that arrives in that window can still lower the count, and the sealed result then says `is_incomplete`. No count of the records alone can prevent that safely. Workers with the tests {a} and {b} complete a run that expects two. With {a, b, c} added, a monotone count must stay 2, but those are also the records of one worker, two retries of its failures, and a lost worker. Two counts were rejected on paper for that reason: the maximum over subsets, and a matching of workers to tests. A seal that reopens the run after its fence would be safe, but the witnesses and the recovery rely on a fence being final. A roster's count is monotone.

**Cost.** One more query if a trial has several numbered retries.

**Test.** `test_delayed_execution_of_a_shard_never_lowers_a_complete_count` and `test_resumed_tests_do_not_stand_in_for_a_lost_worker` in `tests/pooling/surveys/test_record_survey.py`. `tests/known_issues/test_worker_counts.py` shows what is left.
