# A gate decided where the run with its late records was refused or inconclusive

**Found by** an independent tester (a model).

**How it showed.** Late records gave tests conflicting tags, and the gate decided. Ten late workers scored 0 on new tests, and a comparison passed on +0.080 to +0.173,
where the amended run's was inconclusive on -0.147 to +0.173.

**Cause.** The evidence had only a second document for the late records. No refusal read it, it was bounded with the survey of the sealed records, and a special case
turned on `allow_different_tests` for it.

**Fix.** `GateEvidence.amended` is the whole evidence of the amended runs. Every refusal and the whole interval apply to it, and the special case is gone.

**Cost.** One more survey for a run with late records. A surplus late worker with tests of its own now widens a comparison, or makes it ask for a range, as it does in the amended run.
So does a new ID in the flat list of a late mean, which may be a test.
`--allow-different-tests` or `--allow-incomplete` gives the earlier decision.

**Test.** `test_gate_covers_that_of_the_runs_with_their_late_records`, on random designs.
