# Refusals named the wrong cause, or three indexes

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A gate on an empty run said "no score for this --metric and --where" | It checked only for an interval | It says that the run has no records |
| "record 1, in the batch that starts at record 0: record index 1" | The client kept the node's index in the request | Only the index in the caller's input remains |
| A sampled candidate was inconclusive against a replicated baseline, without a remedy | Only refusals named the option | The output names `--allow-different-tests` |

**Test.** `tests/cli/test_offline.py`.
