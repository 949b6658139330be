# Means: other IDs, a flat list or `branch_depth=0` removed a prompt's effect

**Found by** two independent testers (models). The case of few forks turned up during the fix.

**Symptom.** 160 workers used five system prompts with effects.

| Records | Coverage before | After |
|---|--:|--:|
| They also list each test's prompt, on disjoint tests | 16% | 94.0% |
| The same, with 90% shared tests | 75% | 96.0% |
| `branch_depth=0` | 12.7% | 94.0% |
| Tests and prompt in one flat list (100 trials; the others have 150) | 15% | 93% |

**Cause.** Two workers counted as a cluster by the fraction of IDs that they share, of which the prompt was a hundredth. A run
of one branch had no term at all. With two or three crossed forks, the part that both terms count was subtracted at the
forks' much larger critical value, which cancelled the prompts' term. Private observations also diluted a flat list's shared tests.

**Fix.** `setting_factors.py` asks for the largest sets of holders and their members, and arranges disjoint sets into factors.
Each factor is measured as the branches are. The common part is subtracted at the smaller critical value. A flat list is also
read without its excess of private IDs.

**Cost.** Up to five more rounds. Of the 123 named scenarios below full size, only `prompts_without_effect` changes by over 2%:
1.17 times the oracle's width, against 1.05. The search is bounded, so a flat list can still hide a prompt among very many
shared tests.

**Rejected.** Dropping only private and common IDs from the overlap: tests that are sampled from a pool would still dilute it.

**Test.** `tests/pooling/means/test_setting_factors.py`. One of its 42 designs failed the upper bound on the width, and is exempt from
it: a flat list with 90% shared tests and 20 setup IDs that single workers lack. It was too narrow, and is now 4.5 times too wide.
