# The sizes of workers hid omitted failures, or refused complete runs

**Found by** an independent tester (a model), with designs in which workers draw their tests.

| Design | Result | In 0.5.0 | Cause |
|---|---|---|---|
| Eight seeds in four shards omit all failures | 0.45 passes 0.8 | too | One test with all seeds made the shards look like workers with common tests |
| 60% of failures omitted, beside an even baseline: four shared seeds, a baseline with half the workers, or flat lists | A worse model passes | too | Sizes were compared only without trials and flat lists, and never with more workers than the baseline |
| Both sides' workers have 20 to 100 tests | The same | too | Sizes were compared only with a nearly even baseline |
| Most shards lose their four worst of six workers | The same | no | Any number of further workers counted as speculative copies |
| Complete sides that each draw their tests | Unbounded scores refused for 4 to 19 attempts | no | A chance difference of the totals counted as a lack |
| Equal workers with their own trials, against twice as many | Inconclusive on -0.44 to 0.74 | no | Totals were compared without the number of workers |
| Two seeds, with 15 to 20 private tests for each worker | Inconclusive on 0.32 to 0.87 | no | Private tests were recognized only in equal workers |

**Fix.** One comparison of sizes serves runs with and without trials. Equal workers have omitted nothing. Uneven ones lack the difference from the other
side's if it exceeds three standard errors, or if counting it costs only width. Common tests must show as tests that several workers of one trial hold.

**What is left.**
- Beside a very uneven baseline, omissions within three standard errors of the mean size go uncounted.
- One further worker on a few shards cannot be told from the loss of one on most. `expected_workers` decides that.
- With `--expected-tests`, equal workers that draw their tests lack the attempts of the most drawn test, even with `--expected-worker-tests`. Shuffled shards with
  lost workers give the same records, and an option must not lower a count. `--repeats planned` or a roster resolves it.

**Cost.** None measured; the gate reads the same summary.

**Tests.** `tests/gates/test_worker_designs.py`, from `test_workers_of_the_baseline_show_omitted_failures` on.

## Three regressions of that fix

Another independent tester (a model) found them.

| Design | Cause | Now |
|---|---|---|
| 13 of 64 sampled trials omit most of their scores, and a worse model passes | Every small worker was taken for a rerun | Only as many as the sides differ in workers, and none that adds to a trial |
| 13 sampled trials are lost, or all are cut to 70%, and a worse model passes | The totals were never compared | They are, unless the run has as many and as large workers |
| The same tests on 40 workers lack 160 attempts against 32 | Private tests were scaled with the workers | Further workers add only the common tests. Beside a baseline of half as many workers, 17% then count as missing where 25% are |

The second row undoes the fix for 64 sampled trials against 128, which are inconclusive again: their counts are those of lost trials, and a wrong pass is worse.
[A later fix](sampled-workers-hid-omissions-or-lacked-attempts.md) tells them apart by their names.
