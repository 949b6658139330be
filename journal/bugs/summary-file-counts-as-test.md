# A summary file counted as a test

**Found by** an independent tester (a model), with the command line.

**How it showed.** A `summary.json` with the accuracy as a percentage, beside the table of 100 tests, moved the estimate from 0.40 to 0.79.

**Cause.** The search for summary rows saw one file at a time.

**Fix.** If a file has at most 8 tests, the search also runs on the rows of all files: once with the small files last, and once by directory. Trying each small file against all others would match by chance in a
directory with a file for each test. Such a directory was still refused now and then, if a test without a digit in its ID had partial credit. So where every path has its tests' IDs, only a known label or a score above
all others makes a summary.

**Cost.** Up to two more passes over the scores, if there is a small file. A summary that is submitted to a run on its own is still a test, unless it has a known label.

**Tests.** `tests/importers/tables/test_summary_tables.py`.
