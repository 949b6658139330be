# Further epochs hid lost shards of a known suite

**Found by** an independent tester (a model).

**How it showed.** With `expected_tests`, a candidate of six epochs lost the shards that scored low. Against a baseline of two epochs that lacked one attempt, this worse model passed 26 of 40 gates.
Conversely, sampling workers that lost 2% of their attempts lacked most of them, and a far better model passed 0 of 30.

**Cause.** Whether the workers had equal sizes decided between comparing totals and counting each test's trials. Lost shards leave equal sizes, and small losses of samples do not.

**This bug is open.** Three rules were tried. Each compares totals only if either side is shown to sample the suite. These are their passes in 2,400 gates each of a worse and a better model,
on the tester's 1,200 random designs:

| Rule | Worse model | Better model |
|---|--:|--:|
| None | 60 | 1,130 |
| That rule | 60 | 1,082 |
| Also for whole workers beside common tests | 59 | 1,056 |
| Except if even workers have shared and private tests | 60 | 1,136 |

The last passed 0 of 40 and 30 of 30 in the two cases. It was committed as 5130a329, and **undone**: those designs had chosen it, and a second tester's showed regressions in both directions.
Beside a sampled baseline, a worse model with omitted failures passed 15 to 17 of 30 gates, against none before. Complete samples with job IDs as trials, and 2.5 epochs of shards, passed a far better model in none of 30, against all.

**Left to try.** Tell a gap in the trials' numbers from trials without numbers, and count the gap as lost workers whatever the other side has. The survey reports both alike.

**Tests.** `tests/known_issues/test_lost_shards.py`.
