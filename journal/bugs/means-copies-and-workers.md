# Means: an observation ID hid copies, and repeated worker IDs erased forks

**Found by** an independent tester (a model), who showed the second fault for per-test scores.

**Symptom.** With two forks, 5% of clones with a log hash of their own took the coverage to 74%. The same ID hid re-runs of
failed tests, whose bias the interval then missed. Workers that were numbered within each fork merged across the forks.

**Cause.** Clones and originals were found by all IDs. A unit was a worker ID, and had the lineage of its lowest estimate.

**Fix.** Both searches also run on the test cases alone. An ID under several lineages is read as one worker, in its largest
branch, and as one worker for each path.

**Cost.** Overlapping shards are as wide with observation IDs as without. A re-execution in a new fork makes that fork count.

**Wrong guess.** Matching clones by tests alone: any two replicates that differed then kept true clones in the estimate.

**Open.** A flat list does not say which ID is the observation. Re-runs of failures still lower the estimate itself.

**Test.** `tests/pooling/means/test_forks_and_workers.py`.
