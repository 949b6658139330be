# A gate covered late records or missing workers, but not both

**Found by** an independent tester (a model).

**How it showed.** A run with 900 of 1,000 workers and 100 late records of failures had a lower bound of 0.791. With both filled in, it has 0.716 to 0.783.

**Cause.** The gate took the union of the filled runs and the amended run.

**Fix.** Both stages also run on the amended records. A new worker among them lowers the missing count, if it is on the
roster or the run has none. A test that only a new worker's late record names is not missing from the other side of a comparison, unless tests are missing already: one surplus
worker would otherwise make a gate refuse two complete runs without a range.

That exemption first covered every late record. Another independent tester (a model) then passed a candidate that omitted half of the
tests, because the baseline's workers had reported those late. It now ends if a worker of the sealed run adds a test.

**Cost.** A run with late records and missing workers is filled twice.

**Test.** `tests/cli/sources/test_source_reader.py`.
