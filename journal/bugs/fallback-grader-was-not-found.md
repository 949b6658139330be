# A scorer that asked the evaluated model only after a mismatch was not found

**Found by** an independent tester (a model).

**How it showed.** A custom scorer tried an exact match, and otherwise asked `get_model(role="grader")`, with no such role. A lenient model at 0.3 beat a strict one at 0.6.

**Cause.** Only the events of the first and last sample were read, and on one side both matched exactly.

**Fix.** For a custom scorer, 32 further samples are read, drawn with a fixed seed. Only their events from the first scorer on stay in memory.

**Rejected.** Refusing when only one side shows its own model as the grader: a scorer may have that model built in, and then grades both sides alike.

**Cost.** Reading a log of 100 short samples with a custom scorer takes 0.34 s of CPU time and not 0.21 s; long transcripts were not measured. A grader that a share p of the samples calls is still missed with the probability (1 - p)^34.

**Test.** `test_grader_of_some_samples_is_found`.
