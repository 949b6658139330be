# The flag that a baseline's export demanded also applied to the candidate

**Found by** an independent tester (a model).

**How it showed.** Only the baseline's run had `branch_depth=0`. The runs were inconclusive on -0.260 to +0.339. Their exports asked for `--branch-depth 0`, and
then passed on +0.056 to +0.134. Likewise, a baseline run's `repeats=planned` made the candidate's files count their reruns of failures: +0.20 for -0.10.

**Cause.** Options that describe one run's workers reached the other side, through a flag and through the options of the import.

**Fix.** In a comparison or an analysis, `apply_side_marks` gives those options to the export's side alone. A stored copy is refused, with the advice to submit
the export to a run that has them. Files are imported without the other side's one-sided options.

**Cost.** Such exports are pooled twice, because their marks are read from the index. Harness files beside a run with `missing_score="random"` are
imported as they would be for a run of their own, so the gate may ask for `--missing-score`.

**Test.** `tests/cli/test_gate_routes.py`, and `test_planned_repeats_of_a_baseline_do_not_import_the_candidate`.
