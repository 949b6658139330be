# A plan with long-tailed weights reached a power of 60%

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Cause.** The plan kept the weights' effect of the past run. A hundred log-normal weights with a shape of 1.5 mostly understate it.

**Partial fix.** The factor by which the largest weight raised the effect counts twice more, up to four times the effect. That design finds the difference in 146 of 200 comparisons, and found it in 119.
With 150 weights of shape 1.2, the power is 88%.

**What failed.** Adding two weights of the largest size gave 145 of 200. Neither rule helps a past run that has no large weight.

**Cost.** Plans with moderate weights name 16% more tests (921 for 793). The rule first applied to strata too, whose weights are known. An independent tester (a model) found that strata of 2, 200 and 200 tests
then got 48,540 tests in place of 13,293, so it now applies only under `weight_by`.

**Open.** For a requested 80%, the power is 71% with 200 weights of shape 1.8, and 50% with 80 of shape 1.7.

**Tests.** `tests/pooling/test_planning.py`, and `tests/known_issues/test_plan_limits.py` for what is open.
