# An uneven baseline hid the omitted failures of a candidate

Found by an independent tester (a model).

**Symptom.** Workers had no `trial`, and the candidate omitted half of its failures. It passed on +0.06 to +0.13
against a baseline that lacked one attempt, or had private tests. With all scores it failed.

**Cause.** Only a baseline whose tests all had equally many attempts showed what the candidate should have.

**Fix.** Overlapping workers of unequal sizes are expected to have the total of equally many workers of the other side,
if those have at least 90% of their largest size on average.

**Cost.** Such a comparison is wider. If both sides have very unequal workers, only an option or a roster shows the
lack.

**Test.** `tests/gates/test_worker_designs.py`.
