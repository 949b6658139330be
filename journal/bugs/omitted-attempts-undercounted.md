# Three inputs hid omitted attempts from a gate

**Found by** an independent tester (a model).

**How it showed.** A model of 0.6 that omitted most failures passed 0.7: with `--expected-worker-tests` and
`--assume-same-overlap`, with other IDs in a flat `evidence` list, and against a baseline whose workers sent two records
each. With `--where`, a sound run had a lower bound of 0.

**Cause.** The fill put every worker's omitted tests on the same few private tests. Flat IDs counted as tests beside
scores. The baseline's suite was recognized by records, not by workers. Only the slice was filled, so the method saw
retries outside it.

**Fix.** Only tests that most workers hold are shared in the fill. Flat IDs are tests only for a worker without others.
The suite is inferred from counts and verified for each worker. The whole run is filled.

Another independent tester (a model) then found two more. Workers with private tests were given the majority's suite, so a worker that
lacks more of it than it has omitted now keeps tests of its own. One prompt ID hid the suite of a baseline of means, so up to four IDs
for each test now lead to the check of its records.

**Cost.** Means with a flat list still count every ID as a test.

**Test.** Tests in `tests/cli/test_filled_runs.py`.
