# Trials, retries and rosters for means

## Problem

Means ignored every declaration. Five epochs under one worker ID were three times too wide, a declared retry raised the estimate, and a roster that listed
tests hid its missing workers from the gate.

## Trials and retries

The method runs on a subset of the records, whose queries are expanded to the whole run (`record_subsets.py`). So a superseded record changes nothing, and no step
had to learn about retries. Each declared cell becomes a worker of its own, which turns off the allowances for carried and merged attempts without a special case.

A retry of only the failed tests is another cell, and should not count. Finding that exactly takes one pass over the index for each trial, and every worker without `trial` is a trial.
Two grouped overlap queries decide it wherever the earlier records are disjoint. Other retries keep the bounds for undeclared ones.

## Missing scores

| Option | Result |
|---|---|
| Refuse a gate whenever a planned test is missing | Safe, but a roster with tests would decide less than one without. Not built |
| Bound the weight from counts, in the gate | Was built first, and is deleted. It could not apply `missing_score=0` |
| Add the missing tests to the reported record | Wrong weight: a worker that reports its shared tests and omits its private ones keeps the discount of the shared ones. Not built |
| The placeholder replaces its parts, and the method runs again | Chosen. On 20 disjoint shards, the lowest result equals that of the run with its omitted failures |

Wrong guesses:

- **A placeholder has all that its parts had.** It has no prompt, and one for a whole suite has no forks. The imputed margins are therefore at least those of the present
  scores, times the root of their share. The share itself gave an upper margin 7% below that of the complete run.
- **A mean reports all of its planned repeats.** A tester (a model) passed a true 0.49 at 0.58 with sample counts of 64 for 80. Sample counts and trials now show missing repeats.

An incomplete run with a roster takes three fits. A complete one takes one.
