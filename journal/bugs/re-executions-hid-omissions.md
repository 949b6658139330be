# Re-executed workers hid all omitted attempts

**Found by** an independent tester (a model).

**Symptom.** Eight seeds with a true score of 0.58 omitted their crashed attempts, and three ran again under their IDs. With default options they beat a
baseline of 0.64 and four workers by 0.082 to 0.231, and nothing was missing. With two re-executions the gate was inconclusive.

**Cause.** A gate reads the records only if the run may have fewer attempts than its workers times the suite. It summed over records, so a re-execution counted twice.

**Fix.** The sum excludes omissions only if it is the same for every worker. Otherwise the gate reads the records.

**Rejected.** Summing each worker's largest record: every complete run that sends its suite in several records would be read.

**Cost.** Such a run is read if some of its workers were re-executed. Above a node's limit for filling, its `verdict` is then inconclusive, and names `forkline compare`.

**Tests.** `test_re_executions_hide_no_omitted_attempt` and `test_re_executed_tests_do_not_cancel_as_many_omitted_ones` in `tests/cli/commands/test_gate_missing_records.py`.
