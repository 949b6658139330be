# Scores: tool outputs hid a shared observation

**Found by** an independent tester (a model).

**Symptom.** 60 workers shared five environments with effects. With about 20 shared tool outputs each, 28% of intervals covered.

**Cause.** A record kept its eight most even sets, which were packed greedily. The outputs displaced the environments.

**Fix.** `_find_exact_covers` reads up to 32 sets of a record, and searches from each for a division of all records, with the kernel
that means use. Of 100 trials 90% cover, as without the outputs.

**Cost.** Up to three more rounds for a kind in which a record has eight sets. Ten designs without effects grew by at most 2.3%.
[A later fix](scores-minor-prompts.md) widens the search.

**Test.** `tests/pooling/design/test_context_factors.py`.
