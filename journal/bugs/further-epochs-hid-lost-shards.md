# Further epochs hid lost shards of a known suite

**Found by** an independent tester (a model).

**How it showed.** With `expected_tests`, a candidate of six epochs lost the shards that scored low. Against a baseline of two epochs that lacked one attempt, this worse model passed 26 of 40 gates.
Conversely, sampling workers that lost 2% of their attempts lacked most of them, and a far better model passed 0 of 30.

**Cause.** Whether the workers had equal sizes decided between comparing totals and counting each test's trials. Lost shards leave equal sizes, and small losses of samples do not.

**Fix.** Totals are compared if either side is shown to sample the suite, or if even workers have shared and private tests. The two cases now pass 0 of 40 and 30 of 30.

**What failed.** These are the passes in 2,400 gates each of a worse and a better model, on the tester's 1,200 random designs, which also chose the rule:

| Rule | Worse model | Better model |
|---|--:|--:|
| Before | 60 | 1,130 |
| Without the exception for shared and private tests | 60 | 1,082 |
| Also for whole workers beside common tests | 59 | 1,056 |
| **The fix** | 60 | 1,136 |

Only the third row finds lost shards beside common tests, where a worse model still passes 11 of 40. It leaves many sound comparisons of such runs inconclusive.

**Cost.** Three of those designs, with sampled tests, arbitrary trial names and copies or losses, became inconclusive.

**Tests.** `tests/gates/test_known_suites.py`; `tests/known_issues/test_lost_shards.py` shows what is left.
