# pass@k ignored undeclared clusters

**Found by** an independent tester (a model).

**Symptom.** With a tag of 20 repositories and no `cluster_by`, the run's interval covered 96%, and those of pass@2 and pass^2 covered 35% and 31%.

**Cause.** The pass rates were fitted only with the declared clusters.

**Fix.** They are also fitted with each candidate tag, and `cover_clusters` combines the fits as for the estimate. That costs one more fit of the rates for each such tag.

**Test.** `test_pass_at_k_covers_undeclared_clusters` in `tests/pooling/scores/test_outcome_tags.py`.
