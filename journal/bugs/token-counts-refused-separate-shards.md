# A column of token counts made gates refuse separately submitted shards

**Found by** an independent tester (a model). It was in no release.

**How it showed.** Four shards with `id,correct,output_tokens` were submitted one by one to a run with default options. Every gate exited with 4.

**Cause.** The counts repeat by chance across the shards, so they were taken for a lost cluster field. [Only a `cluster_by`](token-counts-refused-a-clustered-run.md) waived a measurement.

**Fix.** Numbers under a name that ends in an attempt's tokens, steps, cost or time are never a lost tag, unless the name also has a word for a group, as `context_tokens` does.
At first any word of the name sufficed, and a second tester lost the clusters of `time_series` and `earnings_call`. Those of `release_time` are still lost, since `wall_time` is a duration.

**Rejected.** Waiving every measurement: a passage's length can be the only field that shows its clusters.

**Cost.** The files together may keep such a field as a tag, so their interval can be wider than the run's, as in 0.5.0.

**Test.** `test_resource_usage_is_no_lost_tag`.
