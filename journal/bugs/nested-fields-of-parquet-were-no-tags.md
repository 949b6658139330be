# Parquet files and data frames lost nested cluster fields

**Found by** an independent tester (a model).

**How it showed.** With `metadata.repo`, Parquet passed 0.65 on 0.705 to 0.792. The same rows in JSON gave 0.492 to 0.925.

**Cause.** Only the JSON reader split a column of objects.

**Fix.** The Arrow reader splits it with the same function, and keeps the whole column too. **Cost:** further tags, so such intervals can be wider.

**Test.** `test_nested_fields_are_tags_as_in_json`.

## Regressions of other import fixes, which the same tester found

| Fix | Regression | Repair |
|---|---|---|
| [Numbered clusters](numbered-clusters-lost-across-submissions.md) | Two attempts with `repo=unknown` switched off the check of lost clusters, so a gate passed | Over half of the tests must differ, and not 1% |
| The same | Integers under `wall_s` or `created_at` refused a run | More words name a measurement |
| [Lists of flags](list-of-flags-read-as-repeats.md) | A list in an unselected column refused the table | That column is left out, also if its flags are equal. Otherwise only the files without a failure kept the metric, which then showed 1.0 |
| [The marker of an outage](completed-live-run-matched-other-questions.md) | It selected names in a run with content IDs | A readable run's records decide |

**Open.** In one command, a column with an unknown name is still no tag if two attempts at one test differ in it. Keeping its smallest value was considered and not built: a run could then be sliced by a status, which gates now refuse.
