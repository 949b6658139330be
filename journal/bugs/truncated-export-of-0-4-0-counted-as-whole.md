# A truncated export of 0.4.0 counted as whole

**Found by** a review of the journal by an independent tester (a model).

**Symptom.** A gate decided on the first lines of an export that 0.4.0 had written, and would itself have refused.

**Cause.** Release 0.5.0 replaced the delimiters of an export by a size in each record, and deleted their reader.

**Fix.** `importers/delimited_exports.py` counts the delimiters if a file starts with one. An export that lacks its end gets the mark of an
incomplete export, so every command and any run that receives it treats it as partial.

**Cost.** A CSV export of 0.4.0 is held in memory once more while it is read. `forkline-submit` and the API do not check the delimiters.

**Test.** `tests/importers/test_delimited_exports.py`.
