# `--assume-random-order` decided without the clusters of the sealed run

**Found by** an independent tester (a model), on a cluster.

**How it showed.** With 24 repositories and a true random order, 22 of 60 runs at the bound passed early and 19 failed. Sealed, 2 passed and 2 failed.

**Cause.** The first workers show fewer than 20 effective values of the tag, so it counted as fixed.

**Fix.** The gate and `sequential_interval` cover a fixed tag as clusters until the reported workers rule out 20 values, by three standard errors of
the chance that two tests share a value. None of the 60 runs then passed early, and one failed. Covering every tag that the missing tests could extend would
have stopped early decisions for any suite with a tag such as a language.

**Cost.** A tag with few values delays the first decision: by the formula, until about 10 workers for 3 values, and about 340 for 12. `--cluster-by none` avoids that.

**Test.** `test_random_order_covers_the_clusters_of_the_sealed_run` in `tests/gates/test_open_runs.py`.
