# `--tag-column` removed a table's clusters

**Found by** an independent tester (a model), with the command line.

**How it showed.** A table with 25 values of `repo` had the interval 0.580 to 0.939. With `--tag-column language` it was 0.774 to 0.824, and passed 0.75.

**Cause.** A named tag column replaced the automatic ones. For logs, the option has always added a field.

**Fix.** The named columns are added to the automatic ones.

**Cost.** Such tables get their clusters back, and so wider intervals and other record IDs. `--cluster-by none` turns clusters off.

**Tests.** `tests/importers/tables/test_tags.py`.
