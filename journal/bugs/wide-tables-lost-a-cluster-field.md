# Eight other columns displaced the sketch of a cluster field

**Found by** an independent tester (a model).

**How it showed.** Ten shards had a column `passage` and eight with a value for each row. The files were inconclusive at 0.451 to 0.756, and their run passed at 0.563 to 0.661.

**Cause.** A submission stored eight sketches, and broke ties by name.

**Fix.** The limit is a size: 30 kB for a table, and 15 kB for a log. Names that suggest a group come first, and those of measurements last.

**Cost.** Up to 15 kB more metadata in the records of a wide table's first worker. Beside over 30 other such columns, or 15 fields of a log, a cluster field with an unknown name can still be lost.

**Test.** `test_field_of_a_wide_table_is_found`.
