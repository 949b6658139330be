# Tables of one test, and shards from `read_records`, lost a cluster field

**Found by** an independent tester (a model).

**How it showed.** Each sandbox submitted one row with a column `repo`, or each shard went through `read_records`. The directory was inconclusive, and the run passed.

**Cause.** A field with one value had no sketch, and `read_records` wrote none at all.

**Fix.** A table of one test sketches its text fields, and `read_records` treats its file as a part of a run. A lost field needs 20 values, because fewer change no interval, and a constant column must not be refused.

**Rejected.** Keeping the fields of a single test: two attempts at it may differ in them.

**Cost.** Such runs are refused and not repaired. A number in a table of one test is not sketched, so numbered clusters still need `--tag-column`. The records of an Inspect AI log from `read_records` also keep fields of distinct values, as those of `runs submit` without `--seal` do.

**Test.** `test_field_of_single_test_tables_is_found` and `test_field_of_shards_from_read_records_is_found`.
