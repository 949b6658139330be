# A zeroed block in the kernel cache stopped every start

**Found by** an independent tester (a model).

**How it showed.** With 4 KiB of zeros in a cache file, a node exited with code 70, or executed damaged machine code.

**Cause.** Only files that failed to unpickle were compiled again.

**Fix.** Each kernel is stored with its key and a SHA-256.

**Cost.** It relies on Numba's private cache classes.

**Test.** `test_kernel_with_zeroed_machine_code_is_cached_again` in `tests/node/test_kernel_cache.py`.
