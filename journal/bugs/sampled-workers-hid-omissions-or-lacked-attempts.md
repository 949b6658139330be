# Sampled workers hid omitted failures, or lacked attempts that they never had

**Found by** independent testers (models), and then by a property over random designs.

**How it showed.** A worse model that omitted half of its failures passed with 48 sampled workers against 32. So it did where most tests
were private, and in a slice of shared seeds. Complete runs were inconclusive: 64 sampled trials against 128, shared seeds with one further
worker, and equal samples under `--expected-tests`. Earlier fixes had [moved between the two errors](sizes-of-workers-misjudged-omitted-attempts.md).

**Cause.** One formula served two designs. If more workers divide the same attempts, totals compare. If each worker brings its own sample,
sizes compare. The gate never asked which design it had.

**Fix.** `gates/sampled_tests.py` tells them apart by the variance of a test's number of workers: it is binomial for samples, and about the lost
share of that for shards. Three lower bounds on the lack then apply:

| Evidence | Bound |
|---|---|
| Both sides sample | The difference of the mean sizes |
| Every worker of the other side has certain tests | The share that those lack, also for the other tests |
| Otherwise | The difference of the totals, as before |

Fewer sampled trials have the same counts as the survivors of lost ones. Their names differ: lost trials leave gaps in a numbering. So the survey
now has `first_trial_number`, and consecutive numbers or a met `expected_workers` show that none is lost.

I found no single rule that is simpler than these. Sizes alone make 40 workers lack attempts against 32 that divide the same tests. Totals alone are the bug.

**Measured** on 700 designs of `tests/gates/random_designs.py`, with tests of varied difficulty. Two rounds of corrections used these seeds.

| Candidate at 0.48, baseline at 0.50 | 0.5.0 | Before | After |
|---|--:|--:|--:|
| Passes with 12% to 25% of its attempts omitted, all failures | 235 | 80 | 6 |
| The same, and the baseline lacks 3% at random | 254 | 91 | 14 |
| Complete, but over 5% counts as missing | 33 | 130 | 9 |
| The same, with 0.5% lost on each side | 33 | 150 | 29 |
| The same, with two speculative copies on each side | 32 | 135 | 79 |

On 2,000 designs chosen afterwards, the wrong passes fell from 243 to 20, and the complete comparisons whose lower bound lost over 0.05 from 416 to 68.
Of those 20, 15 have very uneven workers, and five of those are new. The other five have more shards than the baseline, each with two workers in one trial; no fix was tried.

**Cost.** The survey reads the names once if a run declares several trials with different tests. Two of the 700 complete comparisons are newly wide,
both with eight uneven workers in the baseline. A comparison that used to be inconclusive whatever its scores no longer hides the limits below:
one of the six passes is new.

**What is left.** In each case, a sound run has the same records as an unsound one.

- Omissions within the chance difference of very uneven workers. Always allowing for that difference would take about 20% of the attempts of 32 workers with 20 to 100 tests.
- The loss of the last numbered trials, or of sampled workers without `trial`, if the run has no `expected_workers`.
- Fewer sampled trials with arbitrary names still lack attempts, and so do uneven samples that share seeds in `check`.

**Tests.** `tests/gates/test_random_designs.py`, and `tests/gates/test_worker_designs.py` from `test_slice_of_shared_seeds_shows_omitted_failures` on.

## Three wrong passes after that fix

Another independent tester (a model) found them. The figures above precede these corrections.

| Design | Wrong passes of 40 | Cause | Now |
|---|--:|---|---|
| Four epochs that omit failures, against three that lack one attempt | 38, also before the fix | Only an exactly balanced baseline showed that tests have equally many attempts | So does one in which most tests have equally many; 0 pass |
| Crashed workers that share seeds, whose survivors are numbered from 0 | 28 | Consecutive worker IDs counted as evidence, but an upload may assign them | Only the names of trials count; 0 pass |
| Shuffled shards of two tests that crash on failures, under `--expected-tests` | 29 | Losses that follow difficulty raise the variance to that of samples. With the worst 60% lost, shards of 10 and 20 tests passed too | The run needs `expected_workers` or numbered trials; 0 pass |

The last two undo a part of the fix. Without `expected_workers`, fewer sampled workers that share seeds lack attempts again, and so do samples without `trial`
under `--expected-tests`. The property therefore bounds the lack of the first design by its difference in workers, where it had required none.
The five rows of the table of measurements are now 6, 10, 62, 82 and 79.

## A baseline with common tests or losses

A third independent tester (a model) passed a worse model with more epochs in 24 to 29 of 30 gates under `--expected-tests`, where 0.5.0 passed none.
A known suite now makes uneven trials lack attempts by test again. The lack of replicas is no longer limited by the run's own largest worker, which omits
failures too. And fewer uneven trials count as planned only if both sides look sampled. All seven of that tester's designs now pass in 0 of 30.

Without `--expected-tests`, a baseline that has lost a fifth of its attempts still hides as many omitted failures, in 25 of 30 gates. With equally many trials it always did.
With fewer, the gate used to be inconclusive, because it took the baseline's fewer trials for lost ones.
A [later fix](further-epochs-hid-lost-shards.md) restored that.
