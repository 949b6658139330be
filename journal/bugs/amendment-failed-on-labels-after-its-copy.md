# An amendment of a run with 62 labels failed after its copy

**Found by** an independent tester (a model), in a change that no release had.

**How it showed.** `runs amend` copied all records, failed at the limit of 64 labels, and left the new run open.

**Cause.** The labels with the counts of late records are set after the copy, and only the earlier ones were checked against the limit.

**Fix.** All labels are counted before the run is created, and the error names `runs label --remove`. Omitting the counts where they do not fit was rejected,
because a ranking would then miss later late records.

**Cost.** The original can have 61 labels, where 0.5.0 allowed 62.

**Test.** `test_amendment_without_space_for_its_labels_creates_no_run` in `tests/cli/test_analysis_amendments.py`.
