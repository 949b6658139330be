# Separate submissions lost a cluster field of numbers

**Found by** a developer (a model), as the cost of [two](single-test-tables-lost-a-cluster-field.md) [earlier](token-counts-refused-a-clustered-run.md) fixes.

**How it showed.** Each sandbox submitted one row with `repo` from 0 to 19, or shards with a numbered `passage` went to a run with another `cluster_by`. The directory had these clusters, and the run's gate decided without them.

**Cause.** Every field of numbers counted as a measurement.

**Fix.** Only fractional numbers do, and integers whose name has a word such as `steps` or `tokens` and does not end as an ID's does. Other integers are checked as text is.
A field in which the attempts at a test differ is no tag among files, and no longer refuses a run. A table of one test sketches 64 fields, because eight numbers would displace a text field.

**Rejected.** A list of the names of IDs: an unknown name would then pass a gate, where it now gets a refusal with a remedy.

**Cost.** A run of one-test tables is refused if an integer measurement with an unknown name repeats, as shards of several tests already were. `--cluster-by none` waives that.
A field with a measurement's name still makes the directory's interval wider than the run's.

**Tests.** `tests/importers/test_field_sketches.py`. The case that required a pass for a numbered `repo` now requires the refusal, and a pass for `numSteps`.
