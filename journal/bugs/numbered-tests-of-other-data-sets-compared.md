# Runs and data frames paired the numbered tests of two data sets

**Found by** an independent tester (a model).

**Symptom.** Two tables numbered their tests from 0, and differed in the column `dataset`. `compare` refused the files, but passed
two runs of them, a run beside a file, and two data frames. `007` and `7` in two submissions counted as two tests.

**Cause.** There were two sets of checks. One read the files of a command, and the other the records' metadata, which had only the
keys of samples.

**Fix.** An importer states identities: pairs of a key and a value, each of a kind (`importers/model/identities.py`). Their hashes are
stored in the existing field `sample_digests`, with the kind as a prefix of the key. `importers/checks/consistency.py` is the only
check, and gets all digests of a file or the stored ones of a record. The checks that only read files are deleted.

A sample of the lowest hashes misses one changed test among hundreds. So each kind also has a digest of all its pairs, whose key is the
hash of all keys. It is exact for files with the same tests, which is the usual comparison. Ten tests have almost none of the lowest
hashes of 20,000, so the sample also has the four lowest numbers.

**What failed.** At first, only a table's first worker had the full sample. The records then depended on the order of the rows, and
excluding that worker lost the identities. Now all workers share a budget.

**Cost.** A table's record has up to 0.7 KB more metadata for spellings, and 2.7 KB for each of the two kinds of columns. With thousands
of workers, it has two digests for each. Hashing doubles the import of a table whose rows all have distinct numbered IDs and a
`subject`: a million took 31 s of CPU time and 1,104 MiB, for 15 s and 705 MiB, on a busy machine. Record IDs are unchanged. Records of 0.5.0 have no such digests, and match any. Files that only
overlap are checked on the sample, unless both are in one command.

**Test.** `tests/importers/checks/test_consistency.py` and `tests/cli/sources/test_import_routes.py`.
