# Means: a flat list with over 20 repeats counted each as a test

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** One mean had 32 attempts at each of 30 tests, and a flat list of their IDs. A gate at the true value passed 102 of 300 runs. By kind, none passed.

**Cause.** IDs that were under a twentieth of the samples were taken for settings.

**Fix.** Ten or more IDs with up to 128 samples each are tests, and so are 20 or more that divide the samples. The width rises from 0.064 to 0.373, as by kind.

**Cost.** A flat list that names so many shards or subjects, and no tests, is as wide as if those were the tests. That is why there are limits: five settings, or 57 subjects with 14,042 samples, keep their width.

**Open.** Under ten tests with over 20 repeats, and 10 to 19 tests with over 128, look like shards.

**Tests.** `tests/pooling/means/test_repeated_tests.py`, and `tests/known_issues/test_undeclared_means.py` for what is open.
