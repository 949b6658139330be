# Two short runs were ordered by the tests that they had

**Found by** an independent tester (a model).

**How it showed.** Two runs ended after 500 of 1,000 tests. The one that was best on the whole suite got the ranks 2 to
3.

**Cause.** The default suite size went to the gates of single runs, and not to those of pairs.

**Fix.** Pairs get it too. It is now the most tests that two runs name together, because the largest run may lack tests
as well. A gate takes no suite size for means, so `ComparedRuns` bounds their absent tests itself. The sum of the
further tests of all runs would be a safe bound, but was rejected: 30 runs that each lack a random 1% would count as
lacking about 23%. Gates return no test IDs, so the exact union is unknown.

**Cost.** One or two more comparisons for each run. One checkpoint with a much larger suite makes a fall among the
others only possible, so `--check` exits with 3 and not 1; `--allow-different-tests` restores that. If no two runs
cover the suite, its size is too low without `--expected-tests`.

**Test.** `tests/cli/test_analysis_routes.py`, and `test_means_that_lack_the_same_tests_are_not_ordered_by_the_rest` in
`tests/analysis/test_ranks.py`.
