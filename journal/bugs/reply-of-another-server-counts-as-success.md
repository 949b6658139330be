# Another server's 200 acknowledged a commit, a pin or a deletion

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of a client's three URLs led to a server that answers everything with an empty 200, as a reverse proxy without a route can. `submit_many`
returned IDs with nothing stored, exports were empty, and pins and deletions had no effect.

**Cause.** Any status below 300 was a success, and these calls decode no document. Nor did `export_result`, whose bytes a backup stores. `get_survey` accepted any JSON object.

**Fix.** A request states what a node answers: a document, a stream of one media type, or else 204. The default is the strictest, so a new call that omits the
statement fails in its first test. Any other 2xx fails that URL, and the call continues on the next.

A 204 has no content to check, so it needs the header with the cluster's ID. Requiring that always would have broken proxies that remove headers. Requiring it
once the client has seen it fails if a proxy removes it and the direct URLs do not. So a 204 without the header counts only if the same URL answers `/healthz` with a node's document, also without the header.

**Cost.** Behind a proxy that removes the header, one more request for each commit and change. The scripted nodes of three tests answered with 200 where a
node answers with 204, or omitted the media type. They now answer as a node does.

**Test.** `tests/client/test_foreign_replies.py`.
