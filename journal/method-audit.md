# An audit of retries, copies and omitted records

## Problem

The rules for retries and copies were measured on the designs that they were built for. This audit used others, which
eval harnesses produce. The bound, set before, was a coverage of 92%. `calibration/audited_designs.py` has the designs.

## Retries

"First" is never decided: a test with any failure scores 0. That is exact only if every repeated test was repeated for a
failure. The detector had two answers, and both were wrong where the records allow either. Bias, coverage and median width
in 200 runs of 500 tests:

| Design | Before | After |
|---|---|---|
| Every failure is retried, up to four attempts | 0.002, 97.5%, 0.088 | The same |
| A third of the failures once, 2,000 tests | 0.020, 53%, 0.043 | 0.020, 97.5%, 0.095 |
| Retries, and a tenth of the tests re-executed | −0.012, 93%, 0.087 | 0.012, 100%, 0.34 |
| Retries beside a core with five attempts | −0.028, 23.5%, 0.085 | 0.089, 100%, 0.59 |
| Three forks on the same tests, each with retries | 0.111, 0%, 0.12 | 0.111, 100%, 0.71 |
| Eight such forks | 0.109, 4.5%, 0.18 | 0.109, 100%, 0.83 |
| A second record that carries the passes over (100 runs, one worker ID, mean width) | 0.068, 11%, 0.088 | 0.068, 99%, 0.25 |
| Sound: stable tests pass once, flaky ones run three times | −0.085, 1.5%, 0.079 | 0.001, 100%, 0.30 |
| Sound: hard tests run four times | 0.002, 95%, 0.083 | The same, and 8.5% warn |
| Sound: a resumed shard, a shared core, random counts | 95.5% to 98% | The same |

The false detection mattered at a gate: it lowered a baseline by 0.085, so an equal candidate won.

Under any rule that retries only failures, the first attempts' mean lies between the lowest mean and the mean of all
attempts. So the detector now returns both values unless the scores exclude one, and the second is one more reading. The
widths are the price. About half of each is waste, since a reading widens both margins and the doubt has one side.
The result warns, but does not count the attempts that it discarded.

Wrong guesses:

- That few unfailing tests are the only signature. Beside a core, 18% of the runs had enough of them, and coverage was 82%.
  That no failure stands alone is evidence by itself.
- That the screen on the number of passes only saves time. Without it, a flaky core beside private tests that all pass
  looks like 39 retries. The lowest mean alone now also needs few passes for each repeated test.

Left as they are: graded scores, and k for lists of repeats. One record with a single attempt sets k to 1 for a run with
eight repeats, which is unbiased and 1.4 times as wide.

## Records that means leave out

The omission looked only at the number of records. Beside 2,000 workers that pass 20 tests each, four reruns that fail
everything changed no bit, and neither did one failing record of 20,000 samples. Now the omitted records must also have at most
0.2% of the samples, and shift their mean by at most 0.15 standard errors; random records shift it by at most about 0.045. The lower
bound is 0.99978 and 0.99985 in those runs, for 0.99991. The effect is small because the discounts give a record without a private ID
almost no weight, even if it contradicts the others. Deleting the omission would have doubled the reduce of Zipf runs.

## Clones in a sibling fork

Both impossibility arguments hold: they need only that a result is a function of the record set. They rule out a strict
method, and say nothing of coverage, which had been measured with seven or eight forks. Coverage in 200 runs with a branch effect of
0.5, where half of the records have a clone in a random other fork:

| Workers of each fork | Tests | Without clones | Before | After |
|---|---|--:|--:|--:|
| 4, 4 | Private | 97 | 85.5 | 98 |
| 4, 4 | 30 shared, 40 private | 97.5 | 86.5 | 98.5 |
| 12, 3, 1 | Private | 98.5 | 92.5 | 96 |
| 12, 3, 1 | Shared | 96.5 | 83 | 97.5 |
| Five of 4 | Shared | 97 | 91 | 98 |

Counting a clone in every branch that holds it was already the rule from three branches on, and dilutes each branch's mean. The
records without a clone have a certain branch, so they are now a reading. For any number of branches, that widened eight
deterministic forks with half of the shards run twice from 1.5 to 2.2 times the true width, and coverage needed none of it.
A limit of four branches left the last row at 91%, so it is six. Single runs can still be a tenth as wide. Of 400 random designs,
clones inside other branches narrow 12% and not 20%, at worst to 0.19 and not 0.10.

If every fork has a clone of every record, and the forks had 12, 3 and 1 workers, coverage stays at 70% to 80%. That record
set is also a sound run in which equal forks repeat the same deterministic shards, so nothing in it shows the original forks.

## Forks that repeat the same deterministic shards

Rule 1 forces the width: the run is one fork and whole clones of it, and that fork alone has its own workers or forks as replicates. No
score tells a reproduction from a copy. Median width over the true one, for eight forks on 480 tests in 60 runs:

| Shards of a fork | 1 | 2 | 4 | 10 | 40 | 10 in two forks | The same with `branch_depth=1` | The same with 0.2% flaky scores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Width | 1.02 | 5.1 | 1.53 | 1.12 | 1.10 | 4.7 | 1.02 | 1.04 |

So only forks with two or three parts pay much, and a declared setting recovers it.
