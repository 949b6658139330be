# A complete table whose shards numbered their trials differently got nulls

**Found by** an independent tester (a model), with the command line. No release had it.

**How it showed.** One shard had the trials 0 to 3, and the other 4 to 7. The run lacked 800 scores. With `--missing-score 0` its estimate was 0.25 for 0.5, so a worse candidate passed against it.

**Cause.** The [count of dropped attempts](dropped-attempts-were-not-counted.md) expected every test to start at the table's lowest number.

**Fix.** A test starts where those do that share a number with it in the same file and worker, and spans no more numbers than some test does. Tests whose numbers are either equal or disjoint lack none.
Files and workers with fewer than 10 tests are taken together.

Equal numbers of rows alone prove nothing: a harness that replaces errored trials until it has four leaves 0, 1, 3 and 4.

**Cost.** A lost first trial leaves no `null` if every test of its file lost it. Its lists are then short, which a gate counts too. If one file without a worker column counts both from 0 and from 1 and has
unequal repeats, a short list that starts at 1 still gets a `null`.

**Tests.** `tests/importers/tables/test_skipped_repeats.py`.
