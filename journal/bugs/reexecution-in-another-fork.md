# A re-execution in another fork was a further worker

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** With per-test scores, better workers finished more private tests, and the best quarter ran again under another fork. The lower bound missed in 47% of runs,
against 1% if they ran again under their own fork.

**Cause.** Only siblings were merged into one worker, so the estimate with equal weights counted the other shards twice.

**Fix.** A worker whose rarely shared tests ran in m forks counts as 1 / m of a worker in each. Merging them would have moved scores to an arbitrary fork.
That left 4.0% of 300 runs.

The rest had a second cause. A shard's effect was split between two forks, so the forks agreed too well. If every shard ran in two forks, the bounds missed in 3.8% and 4.2% of 400 runs.
The shards are now a further factor, unless most of them ran in most branches. In 2,500 runs each, the first design misses in 2.2%, and the second in 1.9% and 2.2%.

A design chosen afterwards had a deep tree with one worker in each leaf, and missed in 11% of 600 runs: a fork with half a worker still had a whole fork's weight. Such runs now have a second
hypothesis, in which all workers of a branch are siblings. That design misses in 1.8% of 1,000 runs, and its width goes from 0.36 to 0.40.

**Cost.** The design's median width goes from 0.23 to 0.29, which it has with re-executions under the same fork. That of the second design goes from 0.127 to 0.145. Such runs have one more factor to sum.

**Tests.** `test_reexecution_in_another_fork_is_no_further_worker` and `test_executions_in_two_forks_share_the_effect_of_their_shard` in `tests/pooling/design/test_worker_shares.py`.

**A regression,** found by the test suite. Replicates that omit failures each have a set of their own, and their roster's placeholders share one in every fork.
That set was one dominant shard, and a lower bound fell from 0.54 to 0.32. A set that more than half of the branches run, and over three, is now no shard
(`test_slice_is_pooled_with_the_attempts_outside_it_filled_in`).
