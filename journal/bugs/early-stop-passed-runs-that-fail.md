# `--stop-early` passed runs that failed once sealed

**Found by** independent testers (models), on a cluster.

**How it showed.** With true options and passes that arrive first, a gate passed on 0.234 to 0.359, and the sealed run failed on -0.175 to -0.091. There were
four triggers: `--allow-different-tests` with `--expected-tests`, a numeric `missing_score` with a metric in later records, `repeats="planned"` with
more trials than the baseline, and start times as `retry`.

**Cause.** Options that describe a sealed run also waived what an open run had yet to send.

**Fix.** On an open run, only `--assume-random-order` waives a count. A test that has only other metrics is pending. Every test expects each trial
that any worker has named. The gate refuses where nothing bounds what is to come: a lower `retry`, or further trials of workers that name their own.
`next_step` suggests an option only if the gate would accept it.

The property test found one more case: `--allow-incomplete` waived the first executions that retries had overtaken.

**Cost.** No early decision for runs whose retries are start times or start at 1, or without a roster for workers with several trials of their own.
`missing_score="random"` never applies to an open run. A trial that no record has named yet, and an undeclared copy, still leave no trace.

**Test.** `tests/gates/test_open_runs.py`. 74 of its cases about prefixes failed on 0.5.0. `test_sound_run_stops_early` passes on both.
