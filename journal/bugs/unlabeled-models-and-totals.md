# Tables of two models were pooled, and subtotals became tests

**Found by** independent testers (models).

**How it showed.** Tables with all 0 and all 1 pooled to 0.5. A sum amid graded rows became a test, and a last test with the score 0.5 was refused
as a mean. The error for a Series with row numbers named no remedy.

**Cause.** Only labels told models apart, and only rows at an edge were compared with the others, at any precision.

**Fix.** Rows are compared
with the sum and mean of those above. A mean counts as a sign only if a match by chance has under 5%, and more languages' labels are known.

**Failed attempt.** Up to ten unnamed tables got a paired sign-flip test. A later tester (a model) showed that it refused five tables of one model,
of 500 tests each, in 13 of 200 trials with a sandbox effect of 0.03, and in 79 with 0.05. It also missed models of 0.3 and 0.9 in 16 shards each.
It was removed.

No such test can work. The method allows a sandbox any effect. Two models with the rates p and q therefore give files with the same distribution as
two sandboxes of one model whose effects differ by p - q, and a test refuses both equally often. A tolerance would only move the refusals to larger
effects, such as that of a broken sandbox. The interval does allow for the difference: those 32 shards give 0.358 to 0.804.

**Second failed attempt: refusals by shape.** Unnamed tables that shared a test had to declare `--repeat-column`, as those with numbered tests do, and a table was refused if each of
20 or more tests had only equal, unnumbered attempts. That closed the tests of two models and of appended copies. It also refused every directory with one plain table for each
sandbox, which 0.3.0 documents as replicates, and the repeats of a deterministic model; 24 tests of the importers failed. It was not kept.

**Open.** Tables of two models need a model column. A rounded mean with an unknown label gives the same file
as a test with that score; reading it as one moves the estimate by its rounding error over n. `tests/known_issues/test_undetected_imports.py` shows both.

**Test.** `tests/importers/tables/test_score_table.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. Both tests show an accepted input, and both arguments from equal files hold. The second attempt would fix the first case by refusing a
documented input.
