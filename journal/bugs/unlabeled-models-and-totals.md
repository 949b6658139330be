# Tables of two models were pooled, and subtotals became tests

**Found by** independent testers (models).

**How it showed.** Tables with all 0 and all 1 pooled to 0.5. A sum amid graded rows became a test, and a last test with the score 0.5 was refused
as a mean. The error for a Series with row numbers named no remedy.

**Cause.** Only labels told models apart, and only rows at an edge were compared with the others, at any precision.

**Fix.** Up to ten unnamed tables get a paired sign-flip test, which refuses exchangeable replicates in under 0.07% of cases. Rows are compared
with the sum and mean of those above. A mean counts as a sign only if a match by chance has under 5%, and more languages' labels are known.

**Cost.** A few sandboxes with strong effects need `--repeat-column :file`.

**Open.** Two models that differ within chance give files that two replicates could give. A rounded mean with an unknown label gives the same file
as a test with that score; reading it as one moves the estimate by its rounding error over n. `tests/known_issues/test_undetected_imports.py` shows both.

**Test.** `tests/importers/test_unlabeled_rows_and_tables.py`.
