# `--allow-mixed-models` waived a task's `judge_model`

**Found by** an independent tester (a model).

**How it showed.** Equal responses under a lenient and a strict judge passed `compare --at-least 0.1`. The option on one `runs submit` also waived the check for later comparisons.

**Cause.** The option cleared `settings`, where the check of the scoring looks for judges.

**Fix.** The definition keeps those settings as `judge_settings`. An empty mapping says that the task has no judge, and an absent one that it is unknown.

**Cost.** An optional field in the metadata of such imports, which is no part of a record's ID. Runs that were submitted with the option before keep their waiver, because their records lack the settings.

**Test.** `test_allow_mixed_models_does_not_waive_the_judge`.
