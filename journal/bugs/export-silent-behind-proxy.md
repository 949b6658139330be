# A long export timed out behind an HTTP/1.0 proxy

**Found by** a developer (a model), as a limit of [the export's framing](../export-framing.md).

**Cause.** The node rendered the whole export for its `Content-Length` before it sent a byte.

**Fix.** It measures for at most 1 s. A longer export has no length, and its socket has `SO_LINGER` 0 until the last byte is written, so
the kernel resets the connection if the process dies. A reset no longer sends TLS's `close_notify`, which would mark the body as whole.

**Result.** Behind nginx 1.31 with HTTP/1.0 and a read timeout of 2.5 s, 648 MB arrive, and curl exits with 18 if the node is killed.
0.3.0 got 504.

**Cost.** A TCP forwarder that turns a reset into a normal close hides the error from the proxy. The file still shows the cut: it ends
within a record or, unless it is raw, lacks its end delimiter.

**Test.** `tests/server/test_unframed_exports.py`.
