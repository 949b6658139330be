# Gates gave missing scores too little weight

**Found by** an independent tester (a model).

**How it showed.** A run that fails 0.7 passed it while 20 of 520 workers, with tests of their own, were outstanding. Null scores in small forks had
30% of the weight, and the gate allowed for 5%. A model that is 0.05 worse passed by omitting 30 shared tests of its means. A slice
ignored untagged nulls, and in a comparison null tests cancelled omitted ones. Equal scores of 3e29 overflowed the share.

**Cause.** The gate counted heads. The estimate weighs distinct tests and branches, and its interval has their effects.

**Fix.** Missing scores of named tests are filled in at the index (`FilledScores`), and the unchanged method pools them again. No formula has to
follow the method. A missing worker's lineage and tests are unknown, so it needs a bound: the largest worker on tests of its own, placed in the
forks where it widens the interval most (`WorkerLayout`). `--assume-same-overlap` declares the overlap, and `--expected-tests` the suite's size.

**Cost.** Two more poolings of the metric if scores are missing, and an index copy of 8 bytes a score. In a run with forks, a missing share s moves a
bound by about (1 + t) s of the range, so such a run stops early much later. On a shared suite, one missing worker blocks a gate without the option.

**Wrong guesses.** In 200 random designs of each kind, a normal margin for the effects was short in 6 of the default runs of scores, by up to 0.10.
Near the end of the range the methods are skewed, and a Wilson form left none. With the same overlap, the share by heads was short by up to 0.34,
because a worker with private tests outweighs the others. Where the weight is approximate, the margins have factors of 1.2 and 1.6, which
were fitted on those designs. No bound is short in 300 designs of each of eight kinds, a third of them new. That is not a proof: after later changes to the
methods, 3 of 1,200 new designs with missing workers or one-sided tests were short, by 0.001, 0.015 and 0.14. None of 400 with nulls was.

**Later.** [Gates now pool the filled runs](fitted-gate-margins.md), and the fitted factors are gone.

**Test.** `tests/cli/test_gate_fill_property.py`, and the first four tests in `tests/cli/commands/test_gate_bounds.py`.
