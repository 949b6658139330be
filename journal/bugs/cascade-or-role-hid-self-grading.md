# A cascade, or a role that does not grade, hid that each model graded itself

**Found by** an independent tester (a model).

**How it showed.** With `cascade(exact(), model_graded_qa())`, a lenient model at 0.3 passed against a strict one at 0.6. So did a custom scorer if the lenient model was also the simulated user.
Every `.eval` log also printed a warning about spans for each sample whose events were read.

**Cause.** Scorers with built-in names had only two samples read, and nested scorers were not inspected. Any role of the evaluated model counted as naming the grader.
The kept events had the end of a span without its begin.

**Fix.** 34 samples are read for every scorer, and the options are searched for default graders. The role of each call decides whether the scoring records its model. Unmatched ends are dropped.

**Cost.** A log with a built-in scorer takes as long as one with a [custom scorer](fallback-grader-was-not-found.md). Two logs whose scorer calls a role such as `critic` need the same model in it.

**Tests.** The last five of `tests/importers/test_inspect_graders.py`.
