# Prompts that both runs of a comparison have

## Problem

Each run had its own term for its prompts. If both ran the same six prompts, effects that moved both alike were counted twice and never cancelled.
With a probit effect of 0.3 and a gain of 10 points, a gate passed in 32% of runs, and a two-way paired t test in 91%.

## Rule

Two factors are paired if their groups have the same prompt and base model IDs, apart from those that a whole run has. One term for the differences of their groups replaces both,
and those of the factors nested in them. It is a paired t test, so it is valid whether or not the effects are common. The gate now passes in 90% of those runs.

| Widths for 96 tests and six prompts, in 100 to 300 runs | Own terms | Paired |
|---|--:|--:|
| Common effects of 0.3 | 0.209 | 0.127 |
| The same, with four shards for each prompt | 0.226 | 0.132 |
| No effects | 0.114 | 0.123 |

Without effects the pair costs 8%, because it has half of the degrees of freedom. In 24 designs with common and separate effects, a bound misses in at most 1.8% of 500 runs
(`python -m calibration.one_sided common_prompts --seed 4`).

## Options that were not taken

- **The difference of the runs' own sums by prompt.** It needs no new query, but lacks the noise of the differences. Subtracting too much noise would narrow the interval.
- **Pairing whatever the tests.** If a prompt has different tests in each run, the difference of its groups has the noise of both. So three quarters of the cells' weight must be common.
- **Pairing forks by their names.** Names such as `fork-1` recur in unrelated runs, and say nothing about common effects. Eight such forks would have Student's t for 7 degrees of freedom
  in place of 14, which is 10% wider. Forks that two runs do share can list an ID of the kind `prompt`.

## Cost

For 40,000 workers with seven prompts, one pass over both runs' cells replaces one over each, and takes 0.49 ms for 0.44 ms. An index has 8 more bytes for each record.
