# One short worker hid the omitted attempts of all others

**Found** as a [recorded limit](guessed-omitted-attempts.md); an independent reviewer (a model) saw that the argument there did not cover it.

**Symptom.** Four seeds omitted a fifth of their attempts, and beat a baseline of one worker if a fifth seed had at most half of the suite. Without
that seed the verdict was inconclusive.

**Cause.** Either all workers were replicates of the suite, or none was.

**Fix.** Each worker with over half of the tests is a replicate, and the overlap counts only those. A shorter one is a shard, and omits nothing.
So is a longer one that [short workers complete](resumed-seed-counted-as-omissions.md).

**Cost.** Workers that sample unequal parts of the baseline's suite, on average over half, now need `--allow-different-tests` even if some hold less.

**Open.** The short worker's own omissions, and all omissions if the workers average at most half of the suite. `--expected-worker-tests` counts them.

**Test.** `test_short_worker_hides_no_omitted_attempt_of_the_others` in `tests/cli/test_filled_runs.py`; `tests/known_issues/test_untraced_gaps.py`
for what is open.
