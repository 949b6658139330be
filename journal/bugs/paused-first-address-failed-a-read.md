# A paused node at a name's first address failed reads and seals

**Found by** an independent tester (a model).

**How it showed.** With one URL whose name had several addresses, a read waited at the paused node until its deadline.

**Cause.** A request is repeated at its URL once a probe succeeds. An address was tried last only while it had a silent connection, and each probe closed its own at its timeout. So every probe dialed the paused node.

**Fix.** A pool remembers when it gave up a silent connection to an address, until that address replies. The address that was given up last is tried last.

**Cost.** None is known.

**Test.** `test_result_is_read_past_paused_first_addresses` in `tests/client/test_dialing.py`.
