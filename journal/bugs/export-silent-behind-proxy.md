# A long export times out behind an HTTP/1.0 proxy

**Found by** a developer (a model), as a limit of [the export's framing](../export-framing.md).

**Cause.** The node renders the whole export for its `Content-Length` before it sends a byte.

**A fix that was undone.** The node measured for at most 1 s. A longer export had no length, and every close before its end was a reset,
without TLS's `close_notify`. Behind nginx 1.31 over plain HTTP, 648 MB arrived, and curl exited with 18 if the node was killed.

An independent tester (a model) then found that nginx takes that reset for the end of a TLS upstream's body. curl exited with 0 in 18 of 18 cuts,
and the Python client once returned 60,363 of 300,000 records without an error. The test had missed it, because its client set
`suppress_ragged_eofs=False`. A TCP forwarder can hide the reset of a plain connection too, and the node cannot see one. So every
HTTP/1.0 export has a `Content-Length` again: a timeout is an error, and a short file is not.

**Open.** The timeout. `proxy_http_version 1.1;` avoids it.

**Tests.** `tests/server/test_export_stream.py` for the cut, and `tests/known_issues/test_interrupted_exports.py` for the timeout.
