# An export failed when its node restarted

**Found by** an independent reviewer (a model), who compared the manual's pages: no call should fail while one node changes.

**How it showed.** `export_records` and `export_ndjson` raised `UnavailableError` if their node stopped, although a majority served. So did `runs amend`,
a gate on files and a run, and an export to a pipe.

**Cause.** The client retried a request only until its reply began.

**Fix.** All nodes send the same bytes for the same records. The client requests the export again, and skips what it has yielded if the new reply begins with
exactly those bytes. What it yields is therefore always one whole reply. An offset in the request would save the second download, but could not tell that an open run has changed.

**Cost.** The client hashes each export. After a break, it downloads the beginning again, and waits up to `timeout_seconds` for a node before it raises.
An open run that has received records meanwhile usually still raises.

**Tests.** `tests/client/test_resumed_exports.py`.
