# B minus A was not the mirror of A minus B

**Found by** an independent tester (a model).

**Symptom.** With one common test and unbounded scores, the two orders had the widths 1,194 and 1,271. Tiny scores at a
confidence of 5e-324 divided by zero.

**Cause.** Equal differences have no spread, so the margin allows for an unseen step, which came from run A's scores alone.
The division came from the overflow in [score-interval-overflow.md](score-interval-overflow.md), and ended with its fix.

**Fix.** The step is the larger of the two runs'. It costs the width of the narrower order.

**Test.** `tests/pooling/paired/test_score_comparison.py`.
