# A run of shards lacked a tag that its logs have together

**Found by** an independent tester (a model).

**How it showed.** Each of 50 passages had one question in each of four shards. The logs had the lower bound 0.553. Their live run had 0.631, and passed `--at-least 0.6`.

**Cause.** A field becomes a tag if its values repeat, and each submission judged that alone.

**Fix.** An Inspect AI log that is a part of a run keeps each short field whose values are all distinct. The method ignores such a tag until another part repeats its values.
For the other fields, and for tables, each submission stores a sketch: the 32 values with the lowest hashes, and four tests of each. A gate refuses if the union of the sketches
has a mean of at least 1.6 tests for each value, and a test lacks the tag. One submission of all files ends that, and a live process sends its own logs again if their sketches show such a field.

**Rejected.** Keeping every field would widen ordinary runs, in which some answers or IDs happen to be equal. Refusing alone would refuse each suite whose tasks number their samples in a field.

**What failed on the way.** The kept fields gave `explain` a slice for each test, and raised the number of simultaneous intervals of a comparison.
A tag with over 16 values that each have one test now has no slices.

**Cost.** Up to eight more tags in the records of such logs, so their IDs differ from those of `pool`, and up to 15 kB of metadata. A field that shards repeat in part
is refused and not repaired, also at somewhat fewer than the two tests for each value that make it a tag among files.

**Limit.** If the parts together repeat a kept field too rarely for a tag, the run's interval still covers it as clusters, and may be wider than that of the logs.

**Tests.** `tests/importers/test_field_sketches.py`, and `test_sharded_run_keeps_a_field_that_repeats_across_shards`.
