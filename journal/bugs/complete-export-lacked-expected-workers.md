# A complete export decided otherwise than its run

**Found by** a developer (a model), as the remainder of an [earlier fix](waived-workers-unknown-to-export.md).

**How it showed.** A run expected 20 workers, two for each shard, and had two speculative copies. It passed with `--expected-tests`. Its export, its copy and its archive took the copies for the plan, and counted the other shards' third attempts as missing.

**Cause.** A gate derives the planned attempts from `expected_workers`, which only an incomplete export stated.

**Fix.** The export of a sealed run has the mark `forkline_workers`, and an archive gives it to its first record. A gate applies it if the input has exactly that run's workers.

**Cost.** About 36 bytes for each exported record, and one column, if the run expects workers. Exports of earlier releases lack the mark.

**Test.** `test_complete_export_has_the_expected_workers_of_its_run`.
