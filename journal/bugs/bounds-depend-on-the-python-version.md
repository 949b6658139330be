# Sealed bounds differed in their last bits between Python 3.11 and 3.13

**Found by** an independent tester (a model).

**Symptom.** Means with prompts, models and observations had other bounds offline than in the cluster, if the two ran on different sides of Python 3.12.

**Cause.** From 3.12 on, the built-in `sum` of floats is compensated. The method for means added its effects with it. The pinned results had too few kinds of effect to show that.

**Fix.** Pooling, gates and analyses add floats with `math.fsum`, which is correctly rounded. `tests/float_sums.py` gives those modules a `sum` that rejects floats in every test.
A ban in the source was rejected, because most calls add integers. `math.hypot` and `NormalDist` gave the same bits on both interpreters, for 1.5 million and 100,000 random arguments.

**What it costs.** The last bits of some results change once.

**Tests.** `tests/pooling/test_interpreter_bits.py` pins explanations and comparisons of both methods. It and the two earlier pins passed on 3.11 and on conda-forge's 3.13.
