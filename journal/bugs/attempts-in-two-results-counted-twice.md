# Attempts that two result files shared counted twice

**Found by** an independent tester (a model). METR's two published files share 1,707 attempts.

**Symptom.** A pass^2 of 0.5 passed a bound of 0.51.

**Cause.** A trial was named after the job and a position, and a METR job after all of its run IDs. One more run changed every name.

**Fix.** The harness's ID of an attempt is an identity, whose values are the attempt's trial and its scores. Files or submissions that give
one attempt two trials or two scores are refused. That covers METR, tau2-bench, Terminal-Bench and Harbor. The IDs of all but METR
count only if they are UUIDs, as the tools write them.

**Not chosen.** Naming each trial by its `run_id` would make a record of each attempt, and change the records of files that were right.
It would also average the 152 shared attempts whose binary scores differ between METR's two files.

**Cost.** Overlapping METR files must be joined into one. A record has up to 12 KB more metadata. Across submissions, the check uses a
sample of 256 attempts, so it can miss an overlap of less than about 1%.

**Test.** `tests/cli/sources/test_import_routes.py` and `tests/importers/test_agent_identities.py`.
