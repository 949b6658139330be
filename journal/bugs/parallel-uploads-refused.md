# An idle node refused parallel uploads

Found by an independent tester (a model), before the release of 0.4.0.

**Symptom.** 429 for 3 of 8 parallel score files of 6.9 MB to eight runs, and for 2 of 8 files of 10 MB to one run.

**Cause.** The fixed limits of [an earlier fix](slow-body-blocks-other-runs.md) ignored the memory budget. Interleaved bodies
filled the budget of parsed records together, and so refused each other.

**Fix.** The budgets of parsed records and of decompressed bodies equal the buffer budget, and one run may queue 5/8 of it.
Past the budget of parsed records, one body keeps the slice lock until it finishes. Letting only the oldest body continue was
rejected, because a slow one would block all runs again.

**Cost.** Parsed records can exceed their budget by one body's 64 MiB. A body that needs a subprocess past that budget still gets
429. One run's backlog leaves the large bodies of other runs 1/8 of the buffer budget, which is at least 16 MiB.

**Test.** `tests/server/test_body_parser.py`.
