# An amendment hid the late records that followed it

**Found by** an independent tester (a model).

**How it showed.** After `runs amend a a2 --add-late`, further late records, all failures, reached `a`. `compare a b` was
inconclusive, but `rank --label` replaced `a` by `a2` and named it best, with no word of late records.

**Cause.** The selection dropped the original, and nothing compared its late records with those that the amendment had read.

**Fix.** `runs amend` stores the number of late records of its source in a label, and that of the first original in another,
since the runs between them may be deleted. It sets them just before the seal: as labels of the creation, they would stop
an interrupted amendment from resuming after one more late record. A ranking or trend counts the late records of each replaced
run, and treats an amendment that has seen fewer as incomplete. Without the label, the count is the growth of the copy, which is
exact if it excludes no worker.

**Cost.** Two labels, and one count for each replaced run with late records. An analysis reads no record, so a further late record of an
excluded worker also makes the amendment incomplete until it is amended again. A gate or analysis that names the amendment
by its ID still takes it as the sealed run that it is.

**What is left.** An amendment by 0.5.0 that excludes workers gets only a note. A refusal would hit every such amendment
whose source has late records, including the current ones.

**Test.** `tests/cli/test_analysis_amendments.py`.
