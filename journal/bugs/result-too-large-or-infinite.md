# A result that was too large or infinite broke its run, and the list of all runs

**Found by** an independent tester (a model), on real processes.

**How it showed.** With labels and metric names of the maximum length, the fence was committed and the result was not: seal, result and export
got 500. With the scores -1, 1 and 1e-200, the interval overflowed and was sealed as null bounds, after which every run list got 500.

**Causes.** An active run was written under two keys in one transaction, which passed etcd's 1.5 MiB. Nothing checked a result's numbers, the
encoder writes null for infinity, and the list decoded every result strictly.

**Fix.** Above 256 KiB, the key under `active/` is empty, and a reader fetches the run itself. The largest labels, edited labels, options and
result then fit, so no limit changes, and the replicas finish the seals that 0.3.0 left. A reducer refuses a result with a number that is not
finite, and names the field. A run that is already sealed with null bounds keeps its bytes. Its description has no interval, and its explanation
has the result of the current method alone. The client raises `ConflictError` for its result and advises an export, so commands exit with 4.

**Rejected.** An empty key for every active run: each start would need a read for each of 10,000 open runs.

**Tests.** `tests/metadata/test_size_limits.py`, `tests/reduce/test_reducers.py` and `tests/service/test_run_service.py`.
