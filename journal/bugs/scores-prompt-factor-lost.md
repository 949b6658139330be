# Scores: other IDs, or `branch_depth=0`, removed a prompt's effect

**Found by** an independent tester (a model).

**Symptom.** 160 workers used five system prompts with effects. The coverage was 34% if records also listed each test's
prompt, 34% if four workers each lacked one common observation, and 12% under `branch_depth=0`.

**Cause.** IDs that were listed by test counted only with more holders than any test, which a shared suite made
impossible. A record kept its four largest groups of all kinds, and irrelevant ones were dropped only afterwards. A run of
one branch had no factors.

**Fix.** `context_factors.py` drops only the groups whose IDs match, in holders and number, the tests that they share.
Each kind has eight factors of its own, ranked by how evenly a group divides the run. Groups are of records, so one branch
or one worker can hold several. The three runs cover 94.7%, 94.7% and 94.0% of 150 trials, as their controls do.

**Cost.** Up to three rounds for each kind, in place of one for all. A run of shards whose records name different prompts or
models is as wide as that many draws, until `fixed_kinds` says otherwise.

**Rejected.** Counting every shared observation among per-test ones: common tool outputs would each add a term at one
degree of freedom. Such a group counts if it is part of a division of nearly all records.

**Test.** `test_other_ids_do_not_remove_the_effect_of_a_prompt` and its neighbours in `test_declared_structure.py`.
