# A column of token counts made gates refuse a run with declared clusters

**Found by** an independent tester (a model).

**How it showed.** Shards with `output_tokens` from 1 to 80 were submitted separately to a run with `cluster_by=repo`. The only waiver, `--cluster-by none`, dropped the declared clusters too.

**Cause.** Every field that repeated across submissions was taken for clusters, whatever the caller had declared.

**Fix.** If `cluster_by` is declared, a lost field of numbers is not refused. One of text still is.

**Cost.** If such numbers are IDs of further clusters, the run's interval omits them, as in 0.5.0, whereas that of the files covers them. `--tag-column` keeps the field.

**Test.** `test_numbers_are_measurements_beside_declared_clusters`.
