# A delayed or repeated request undid a later acknowledged one

Found by an independent tester (a model).

**Symptom.** With one node of three paused for 2 s, `unpin_run` and then `pin_run` both returned, and retention later deleted
the run. Likewise an old label came back, a refused seal sealed one record, a refused deletion deleted a new run, a restore lost
`auto_seal`, and an old `accept-loss --all` gave up the disks of a later incident. A partition of 0.6 s made a node apply one
HTTP request twice.

**Cause.** Every request was taken to be idempotent, which these are only while no other request comes in between. The client
hedged them, and the paused node executed its copy from the socket buffer. `ConfirmedRuns.modify_run` and the node's retries
applied a change again after its commit had succeeded.

**Fix.** `service/request_guard.py`. The store has a log for each kind of change: in the run's value, or for the cluster in the key
`membership`. A request ID, which the client fetches first, names the log's length, and the change commits only as the entry at that
position. A no-op or a refusal takes the position too before it is reported, so no copy can commit afterwards. The last 64 entries
hold keys, by which a copy learns whether its own request took the position. `accept-loss` changes many runs, so each of its commits
compares the log's key, and it takes its position last. For a request without an ID the node chooses key and position. Before each
commit it polls the socket for a hangup.

**Rejected.**
- `If-Match` on `pin_version` or `label_version`. A refused seal changes no version, and a failed comparison cannot tell the
  request's own copy from another writer.
- Random IDs that the client chooses. They must be kept forever, or expire by a clock, and a refused deletion has no run to keep them.
- One log for each run. Frequent label edits would starve a seal, whose checks take long.
- Retrying with a new ID after `request_expired`. A proxy may have repeated the request without the client's knowledge.

**Cost.** Each such call makes one more request and one more read of the store. A no-op or a refusal with an ID, such as a `seal` of
an incomplete run, is a commit, and is a 503 if the store takes none. A seal confirms its fence twice. Concurrent changes of one kind
retry with backoff. A run's value grows by 10 bytes for each logged request, up to 64 of each kind. A client that closes its
sending side before the reply cannot be told from one that has left, so its change is dropped.

**Tests.** `tests/service/test_request_ids.py`, `tests/server/test_change_requests.py`, `tests/client/test_request_ids.py`.
The simulator sends competing and delayed label edits in every seed, and finds the planted bug `repeat_changes`.
