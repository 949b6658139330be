# Two versions of an agent benchmark were compared

**Found by** an independent tester (a model), also on files that Harbor and tau2-bench wrote.

**Symptom.** One model gained 0.25 over itself and passed, because the grading of 20 tasks had changed between the two jobs.

**Cause.** The importers ignored Harbor's `task_checksum`, the content of tau2-bench's tasks, its `communicate_scoring`, and METR's
`task_version`.

**Fix.** Each is an identity of its test, which the records hold as a hash, or a part of the scoring. So are tau2-bench's policy and
simulated user, Harbor's verifier, and the name of Terminal-Bench's data set. A result without `communicate_scoring` used substring
matching, and equals one that says so. A policy may differ if `retrieval_config` or another setting that generates it does.

**What failed.** Equal values of `task_version` cannot be required. In METR's two published files, 170 of 170 and 208 of 228 tasks have
several, counting an absent one, and 203 pairs of a model and a task do. So the versions in one file are equivalent, and two files conflict if they
share no version of a task. Two models of one published file are compared as before, and the two files are refused.

**Cost.** A record has about 50 bytes more metadata for each task, and at most 32 KB. Comparing versions needs `--allow-mixed-scoring`.
The 26 published tau2-bench files keep their intervals, and their 325 pairs are accepted or refused as before. Runs of 0.5.0 lack these
hashes, and match any version.

**Test.** `tests/cli/sources/test_import_routes.py` and `tests/importers/test_agent_identities.py`.
