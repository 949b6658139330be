# `cluster up` never exited after SIGTERM

**Found by** a model, in one of over a hundred scripts that stop a cluster, on a loaded machine.

**Symptom.** The node had exited, and nine minutes later the command still waited for the lock in `Popen.wait`. No other thread held it.

**Cause.** The signal's handler raises `SystemExit` in the main thread, which polls each node 20 times a second. `Popen.poll` acquires its lock before its
`try` block, so an exception between the two leaks it. Every later poll then reports a running process, and `wait` blocks.

**Fix.** `LocalProcess.is_running` peeks with `waitid`, which needs no lock, and calls `poll` only to reap a process that has exited. The race needs a signal within that single call.

**Rejected.** Polling in another thread: the executor's own locks can leak in the same way.

**Test.** `tests/node/test_local_cluster.py` raises the exception at that point.
