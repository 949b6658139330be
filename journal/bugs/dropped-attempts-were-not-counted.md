# Dropped repeats and lost trials were not counted as missing

**Found by** independent testers (models), on files.

**How it showed.** A candidate that omitted failed attempts passed at a true difference of -0.05, in five layouts: a record for each test with a short
list, trials under `--expected-worker-tests`, trials of means, means with fewer samples, and a table whose `trial` column had gaps.

**Cause.** Each layout had its own count, or none. A list was compared only with those of its record. The option returned before the count of trials.
Means had no count for each test, and a table's numbers only ordered its rows.

**Fix.** Both methods report the same counts: tests by their number of trials, and repeats for each trial. `gates/expected_attempts.py` takes the
largest expectation of all sources, and `--expected-worker-tests` only adds to it. A list is compared with the longest of the run. A skipped number of
a table [becomes a null](table-trial-offsets-become-nulls.md). The numbers after a test's last row do not, because equal lists would make retries count. A comparison excuses a trial only if
the other side lacks it on the same test, as it already did for lists. `--allow-different-tests` waives no attempt.

Two designs give unequal counts with nothing missing, and the first versions counted both. Workers with shared and private tests may each declare
their own trial, and a table's `trial` may number such workers. The gate recognizes them by the gap between tests with few trials and tests with all.

The other side raises the count only if most tests lack the run's largest number. Otherwise every comparison of 3 trials with 8 would be inconclusive.
A run that drops equally many attempts of every test therefore still needs a roster. Means show only their total samples, so their repeats are
excused by share, not by test.

**Cost.** One more round of queries for a result. A run with unequal repeats or trials by design now needs `--repeats planned`, also in `check`. Median
widths of gates:

| Design | Before | After |
|---|--:|--:|
| 4 complete trials of 240 tests, mean of 20 layouts | 0.088 | 0.088 |
| 4 trials against 1 | 0.140 | 0.140 |
| 40 workers with 90% shared tests and their own trials: `check`, and a comparison of means | 0.080, 0.268 | 0.080, 0.268 |
| 1% of the trials lost, `check` | 0.067 | 0.085 |
| 1% lost on each side of a comparison | 0.096 | 0.160 |

**Test.** `tests/gates/test_expected_attempts.py`, over 20 layouts and random true options. 79 of its cases failed on 0.5.0.
