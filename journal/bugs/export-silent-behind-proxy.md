# A long export times out behind an HTTP/1.0 proxy

**Found by** a developer (a model), as a limit of [the export's framing](../export-framing.md).

**Cause.** The node renders the whole export for its `Content-Length` before it sends a byte.

**A fix that was undone.** The node measured for at most 1 s. A longer export had no length, and every close before its end was a reset,
without TLS's `close_notify`. Behind nginx 1.31 over plain HTTP, 648 MB arrived, and curl exited with 18 if the node was killed.

An independent tester (a model) then found that nginx takes that reset for the end of a TLS upstream's body. curl exited with 0 in 18 of 18 cuts,
and the Python client once returned 60,363 of 300,000 records without an error. The test had missed it, because its client set
`suppress_ragged_eofs=False`. A TCP forwarder can hide the reset of a plain connection too, and the node cannot see one. So every
HTTP/1.0 export has a `Content-Length` again: a timeout is an error, and a short file is not.

**Further attempts.** Each ran behind nginx 1.31 with `proxy_read_timeout 2s`, for an export of 5 s. The first used the node's HTTP server, and the others a scripted upstream.

| Attempt | Outcome |
|---|---|
| Chunks, although the request is HTTP/1.0 | No timeout, and behind one nginx a cut gives curl exit code 18. Behind two, or with `curl --http1.0` behind one, a cut gives exit code 0 with 397,017 of 800,000 bytes. With `Content-Length`, all three give 18 |
| A header line every 0.5 s before `Content-Length` | The timeout stays: nginx does not restart it within a head |
| `103 Early Hints` every 0.5 s | The timeout stays |
| `102 Processing` every 0.5 s | curl gets the export. Python's `http.client` takes the 102 for the final reply, and returns an empty body without an error |

**Open.** The timeout, which is an error and never a short file. `proxy_http_version 1.1;` avoids it. A node cannot see the hops behind its peer, and
on an HTTP/1.0 hop only `Content-Length` tells a cut from the end. That header precedes the body, and no byte before it is both safe and of use.
What remains is to know the length without rendering. It depends on the request's marks and on every record's metadata, and no released archive stores it.

**Tests.** `tests/server/test_export_stream.py` for the cut, and `tests/known_issues/test_interrupted_exports.py` for the timeout.

**Later.** [A count in every record](../export-ids.md) replaced this design, and closed what is open above.
