# Gates took designed overlap for omitted attempts

**Found by** an independent tester (a model).

**How it showed.** Complete runs of 500 slightly uneven workers were refused, or inconclusive: sliding shards gave 0.0001 to 0.9999 in place of
0.714 to 0.757. Conversely, 40 workers that each omitted 80 failures of 400 tests passed 0.68 with a true 0.60, and beat a baseline of 0.68.

**Cause.** A gate guessed each worker's suite from the tests that half of its neighbors held, and exempted equally large workers.

**Fix.** The guess is removed, since none can be right. Workers that omit attempts give the records of a better model whose workers were assigned
only the remaining tests. A rule that widens the first case widens the second. An attempt now counts as missing in two cases:

- The caller passes `--expected-worker-tests`. This also covers the pending records of a worker that has reported.
- In a comparison, all workers of one side hold one suite, and the same workers of the other hold most of it and nothing else.
  Other workers count too, if they hold over half of the suite, and the average test has over 1.5 of them.

The last sentence came later: five seeds that omitted their failures beat a better baseline if it had one, three or eight workers, or
other worker IDs. The average size alone would not do there. Beside a baseline of one worker, it takes two shards with one common test, or a
whole suite and a repetition of 30 tests, for replicates.

**Cost.** Without the option, `check` no longer notices uneven workers that omit failures, as in 0.3.0. The API's verdict has no such option.
Against other workers, workers that [average at most half of the suite](short-worker-hid-omissions.md) hide their omissions. `tests/known_issues/test_untraced_gaps.py`
shows both. A design in which each worker samples most of the baseline's suite needs `--allow-different-tests`.

**Test.** `tests/cli/test_filled_runs.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. For `check`, the test shows the bug and the argument from equal records holds. It did not cover one short worker beside replicates in
a comparison, which is [now fixed](short-worker-hid-omissions.md). The remaining test has the records of a design that samples its tests.
