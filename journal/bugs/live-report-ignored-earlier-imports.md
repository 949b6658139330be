# A live report doubled the tests of a run, or added a second model

**Found by** an independent tester (a model). Gates refused both runs, but their sealed results were wrong.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| A task reports to a run that has its imported log | 200 tests of 100 | The reporter named its tests, and the run had content IDs | If a run has a model but no named tests, the reporter sends logs with content IDs. `runs submit --test-id name` labels the run |
| Two models start at once | 0.3 and 0.9 sealed to 0.6 | Each read the label and then set it | The request ID is issued before the read, so the second edit is superseded. `runs submit` does the same |

Sending nothing to an imported run was rejected, because a gate would then pass without that task.

**Cost.** Such a run gets no plan and no streamed samples. The first import makes two more requests.

**Tests.** `test_live_report_to_an_imported_run_counts_each_test_once` and `test_two_models_that_start_at_once_do_not_share_a_run`.
