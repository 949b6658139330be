# A run did not record what its imported scores mean

Found by an independent tester (a model).

**Symptom.** `compare` passed a log reduced by `max` against a run reduced by `mean`. Two models ended in one run if their submissions
overlapped, or if the token could only submit. Randomized prompts in separate submissions counted as new tests. Within one command, too,
the best of 8 epochs beat the best of 2, `match(location="any")` beat `"exact"`, tasks on the same documents and logs with different
`get_model` settings were pooled as repeats, and `compare` paired test 7 of one subject with test 7 of another.

**Cause.** The checks ran on the logs of one command, and their list of what defines a score was short. A run kept only a label with the
model, written without a condition, and only by a token that may.

**Fix.** Each imported record holds its definition in its metadata, and `definition_checks.py` checks definitions alike whether they come
from files, a run or an export. `runs submit` refuses what it can see; the gate checks the final records, so races and tokens do not matter.
For test identities the record holds the 64 lowest hashes of its sample keys, which overlapping logs have in common.
A metric whose clusters or missing epochs the run would not know is left out, with a notice.

**Rejected.** Labels: a submit token cannot write them, and an export loses them. A check in the node: metadata is no part of a result,
and the record has no other field for it.

**Cost.** A gate on a run with scores reads its first 1,000 records, and all of them if it has imports, so it needs the records to be
available. A record grows by up to a few kilobytes. The server's own result and comparison do not check definitions.

**Tests.** `tests/cli/sources/test_score_definitions.py`.
