# A Harbor job was averaged with its regrade

**Found by** an independent tester (a model), with files in Harbor's layout.

**How it showed.** A broken verifier gave 1.0, and the regrade 0.3. The directory of both passed `--at-least 0.5`.

**Cause.** The importer did not read `config.source_trial`, in which Harbor 0.32 gives a regrade the ID of its source trial.

**Fix.** Each trial maps its own ID and its source's to its own. Two values for one ID are a refusal. The 64 lowest hashes travel in `sample_digests`, under the prefix `attempt/`, so a run is checked too.
Marking every regrade as another scoring would have refused its usual purpose: the comparison with a new job under the corrected verifier.

**Cost.** Up to 2.5 KB of metadata for each Harbor record. Record IDs are unchanged. Records of 0.5.0 have no such hashes, and a regrade of a regrade is not linked to the first job without the second.

**Tests.** `test_harbor_attempt_is_not_pooled_with_its_regrade` and the next test in `tests/importers/test_agent_harnesses.py`.
