# Amendments moved checkpoints, and hid runs

**Found by** an independent tester (a model).

**How it showed.** Once its original was deleted, an amendment was the newest checkpoint. Once an intermediate
amendment was deleted, the original was ranked again. The label `amended_from` removed the run of another team without
a trace.

**Cause.** The label was followed only through the listed runs, and replaced runs were not reported.

**Fix.** The selection reads ancestors outside the filter, and the creation time in their tombstones. A tombstone has
no labels, so an amendment of an amendment also stores `amended_original`. An amendment of an unknown run has no
position in a trend. `notes` names every replaced run.
A token may set either label only to a run that it may operate.

**Cost.** One or two reads for each ancestor outside the filter. A chain that 0.5.0 made still ends at a deleted
intermediate amendment.

**Test.** `test_cluster` in `tests/cli/test_analysis_routes.py`.
