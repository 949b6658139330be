# Means: an observation ID hid copies, and repeated worker IDs erased forks

**Found by** an independent tester (a model), who showed the second fault for per-test scores.

**Symptom.** With two forks, 5% of clones with a log hash of their own took the coverage to 74%. The same ID hid re-runs of
failed tests, whose bias the interval then missed. Workers that were numbered within each fork merged across the forks.

**Cause.** Clones and originals were found by all IDs. A unit was a worker ID, and had the lineage of its lowest estimate.

**Fix.** Both searches also run on the test cases alone. An ID under several lineages is read as one worker, in its largest
branch, and as one worker for each path.

**Cost.** Overlapping shards are as wide with observation IDs as without. A re-execution in a new fork makes that fork count.

**Names.** The choice among clones also followed worker IDs and fork names. Renaming changed the width by over 0.1% in 75 of 753
random small runs, by up to 2.8 times. Ranking forks by their estimates was not enough: of 1,500 runs with many ties, 17 still changed their
estimate, 12 their interval and 25 a comparison. Ties now go by a hash of the records and of the tree's shape (`tie_breaks.py`), and a
comparison's probes by the tests. None of the 1,500 changes by a millionth of its width. A worker ID such as `copy-7` no longer helps
to find the original.

**Flat lists** do not say which ID is the observation, but hold at most `sample_count` tests. If a list shares that many IDs,
further readings drop its private ones (`flat_lists.py`). With two forks and 10% of copies, coverage in 300 trials went from 57.0% to
96.7%, and for partial copies from 70.3% to 96.0%. With four forks and a copy of every record it went from 29.0% to 93.3%.

**Wrong guess.** Matching clones by tests alone: any two replicates that differed then kept true clones in the estimate.

**Open.** Re-runs of failures still lower the estimate itself.

**Tests.** `test_forks_and_workers.py`, `test_flat_list_copies.py` and `test_renamed_means.py` in `tests/pooling/means/`.
