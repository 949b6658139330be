# Scores: renaming workers changed the interval

**Found by** an independent tester (a model).

**Symptom.** Five all-fail workers had the upper bound 0.748 or 0.862. Renaming changed 9 of 3,000 random runs.

**Cause.** The hash of a holder set, and ties between equal branches, followed the record IDs. One threshold was met exactly, so rounding decided.

**Fix.** Both use each record's rank by its content and its position in the tree. None of the 3,000 changes by a millionth of its width.

**Wrong guess.** Adding the tests to the key of ties still left 9.

**Cost.** A run with shared IDs or possible copies hashes its tree.

**Test.** `tests/pooling/test_name_independence.py`.
