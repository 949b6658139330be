# An option narrowed what it should not

**Found by** independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| With `score_range`, means of repeated or clustered scores on shared tests covered 59% and 70% | Each reported variance was capped at the binomial one for its `sample_count` | The cap applies only if the precisions are recognized as binomial, where it removes their smoothing, as it does without a range |
| A baseline's `branch_depth=0` removed the candidate's fork effects, and a gate passed | A comparison had one set of options | Each side keeps its own `branch_depth`. So does a local comparison for `fixed_kinds`; a cluster refuses runs that differ in it |
| A cluster read means of 70 with `score_range=[0,1]`, and named a false winner | Only submissions and `forkline.pool` checked the range | The method checks it, so every path does |
| A metric in Unicode form NFD matched no record, and its run sealed without an estimate | Only records were normalized | `convert_document` normalizes the names in options with the records' function |

**Cost.** Precisions that are smoothed by an unknown formula now widen a bounded interval as they do an unbounded one.

**Rejected.** Deleting the cap altogether: smoothing overstates the variance of a rate near 1, which would look like
undeclared sharing. Normalizing stored configurations: a run of 0.3.0 could then hold scores outside its range, and never seal.

**Test.** `tests/pooling/test_declared_options.py` and `tests/cli/commands/test_gate_options.py`.
