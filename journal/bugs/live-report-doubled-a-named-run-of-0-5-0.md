# A live report doubled the tests of a run that 0.5.0 had imported by name

**Found by** an independent tester (a model).

**How it showed.** The reporter sent content IDs to an open run from `runs submit --test-id name`. The result counted each test twice, and gates refused it.

**Cause.** The reporter took the absence of the label `imported_test_id` to mean content IDs. `runs submit` of 0.5.0 never set it.

**Fix.** Without the label, the reporter follows the run's first Inspect AI record, and sets the label if it reports by name. Assuming names would have doubled the runs that 0.5.0 imported with its default.

**Cost.** One read of up to 1,000 records for each process.

**Test.** `test_live_report_follows_the_records_of_a_run_without_the_test_id_label`.
