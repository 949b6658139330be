# A log and its copy with another scorer were averaged

**Found by** an independent tester (a model).

**How it showed.** A directory had a log at 1.0 and its copy from `inspect score --action overwrite` at 0.4. With `--metric score`, the gate passed at 0.70. Release 0.5.0 refused it.

**Cause.** The identities of scores had replaced the comparison of two files' selected scores, and they compare only scorers of one name.

**Fix.** That comparison is back, beside the identities.

**Cost.** None.

**Test.** `test_copy_with_another_scorer_is_not_averaged`.
