# Means: an observation ID hid copies, and repeated worker IDs erased forks

**Found by** an independent tester (a model), who showed the second fault for per-test scores.

**Symptom.** With two forks, 5% of clones with a log hash of their own took the coverage to 74%. The same ID hid re-runs of
failed tests, whose bias the interval then missed. Workers that were numbered within each fork merged across the forks.

**Cause.** Clones and originals were found by all IDs. A unit was a worker ID, and had the lineage of its lowest estimate.

**Fix.** Both searches also run on the test cases alone. An ID under several lineages is read as one worker, in its largest
branch, and as one worker for each path.

**Cost.** Overlapping shards are as wide with observation IDs as without. A re-execution in a new fork makes that fork count.

**Names.** The choice among clones also followed worker IDs and fork names. Renaming changed the width by over 0.1% in 75 of 753
random small runs, by up to 2.8 times. Forks are now ranked by their estimates, which leaves 2 of the 753, one by 1.8 times: names still
break the remaining ties. Without them, three tests of sound designs failed as too wide. A worker ID such as
`copy-7` no longer helps to find the original.

**Wrong guess.** Matching clones by tests alone: any two replicates that differed then kept true clones in the estimate.

**Open.** A flat list does not say which ID is the observation. Re-runs of failures still lower the estimate itself.

**Test.** `tests/pooling/means/test_forks_and_workers.py`.
