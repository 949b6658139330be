# A trend of complete runs with shared and private tests never passed

**Found by** an independent tester (a model).

**How it showed.** Three complete, improving checkpoints had 32 workers, each with 80 shared and 20 private tests. Each
"lacked 19,840 attempts", and `trend --check` exited with 3. With unbounded scores, `rank` and `trend` refused. `compare`
passed on the same files. Workers that sample a pool had the same result.

**Cause.** The analysis gave the size of the suite to the gate of each single run. That gate takes `expected_tests` to mean
also that every test has equally many trials.

**Fix.** The gate of a run gets the size only if the run has fewer tests, or if some run has equally many trials of every
test, which is when a comparison expects that too. Without the second condition, replicates that omit their failures would
lose their `missing`, and with unbounded scores they would fail the whole analysis instead of being excluded.
The caller's `--expected-tests` still reaches every pair, so it has the effect that it has in `compare`.

**Cost.** If no run is balanced, only the comparisons count omitted attempts. A run's `missing` does not list them, and runs
that omit equally many may lack nothing, as in `compare`.

**What is left.** A run that lacks a test still gets the size, and so lacks attempts at its private tests too. That changes
the outcome under `missing_score="random"`. It needs a gate that takes the size without the plan.

**Test.** `test_complete_runs_of_workers_with_different_tests_lack_nothing` and the two tests after it, in
`tests/analysis/test_regressions.py`.
