# Scores: the prompt of one worker or one shard had no term

**Found by** an independent tester (a model).

**Symptom.** With prompts on 59 workers and 1, 15% of 150 intervals covered. With a weak prompt for each shard, 72% to 93% did.

**Cause.** A set within one branch has no label, so the 59 seemed to hold an ID that one worker merely omits. A shard's further prompts counted
only after Cochran's Q if they could be inputs, and never if the shard had one worker.

**Fix.** If a few records lack a common prompt, further queries ask whether they have another. Prompts that a shard has beyond one for each test always
count. Tests with `null` count among a record's tests. The designs cover 93% to 99%.

**Cost.** Up to three more rounds in the first case. Two shards whose tests have unequal numbers of prompts have the same records as two with a system
prompt each, and so that width: 2.6 in place of 0.31. `fixed_kinds`, or omitting the tests' own prompts, removes it.

**The search among tool outputs** now reads up to 512 sets in one round, in place of 32 in three. Five environments among 80 outputs for each worker
went from 28% to about 83%, and environments that 3 of 60 workers lack from 28% to about 84%. That stays open, as does a setting that a quarter of the workers lack (27%).
Counting every division that the search finds covered 96% and 97% of the first two and still 27% of the last, and made runs without any setting up to 5.7
times as wide. A complete search is the exact cover problem.

**Tests.** `tests/pooling/design/test_context_factors.py` and `test_displaced_settings.py`, and `tests/known_issues/test_score_model_limits.py`.
