# A run of one submission was refused for a lost tag

**Found by** an independent tester (a model).

**How it showed.** Two logs of 100 and 120 samples with a field `index` were submitted in one command. Gates told the user to submit all files in one command.

**Cause.** Each file had its own sketch. Gates report a field from 1.6 tests for each value, whereas a submission keeps it from 2.

**Fix.** A sketch names its submission by a hash, and a field is lost only if a value has more tests than any one submission gave it. One merged sketch would have enlarged every record of a directory of small files.

**Cost.** About 17 bytes for each sketch.

**Test.** `test_one_submission_loses_no_tag`.
