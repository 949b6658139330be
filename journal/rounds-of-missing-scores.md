# The reduce rounds of missing scores

## The problem

A result pools its null scores at each end of the range, in rounds of their own. With 2% of nulls a comparison has about three times
the rounds. That was listed as a bug, which it is only if a request of a supported size misses its deadline of 120 s.

## Measurement

Three nodes with one reducer each and the default budget compared two runs of 40,000 workers. A worker had 200 pass/fail tests, 180
of them shared, a tag with 32 values, one of 7 prompts, a model and a lineage of six levels. These are single trials on a machine of 32
cores with a load average of 45 to 110.

| Request | Without nulls | 2% of nulls |
|---|--:|--:|
| Comparison of the open runs | 16 s | 48 s |
| Seal | 0.5 and 0.7 s | 6.5 and 9.7 s |
| Comparison right after the seals | 29 s | 61 s |
| A further one, with `cluster_by` | 14 s | 42 s |

An earlier trial compared two runs of 200,000 workers with 2% of nulls and 32 slices in 44 s, and in 37 s once the filled comparisons
omitted their unused slices. Larger runs were not measured.

## Decision

No request missed its deadline, so the rounds are a cost, which `docs/performance.md` states. Pooling the fills in common rounds
would hold all filled copies in memory at once. A comparison that does pass its deadline continues, and a repetition on the same
records gets its result.
