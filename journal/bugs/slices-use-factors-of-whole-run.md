# Scores: records outside a slice narrowed its interval

**Found by** an independent tester (a model).

**Symptom.** A slice within one top-level subtree covered 11 of 40 times, and one of 16 benchmarks with five prompts each 28 of 50. Records with only
`null` and no lineage removed the term of all forks.

**Cause.** The branches, and the records' weights in each factor, came from the whole run.

**Fix.** A query gives each record's share of the sample. A sample that lies mostly in one branch is also fitted with the factors of its own records.

**Cost.** One more pass over the scores for each sample of a run with further factors, in the same round. A sample within one branch takes a second fit.

**Test.** `tests/pooling/design/test_context_factors.py`.
