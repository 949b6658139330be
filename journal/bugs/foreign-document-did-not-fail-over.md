# One URL of another server failed calls that the other URLs could serve

**Found by** an independent tester (a model).

**How it showed.** One of a client's URLs led to a server that answers with an empty 200. Submissions and reads that chose it raised `ForklineError`, while commits, pins and exports passed it.

**Cause.** A document was decoded only after the request's attempts had ended.

**Fix.** A reply without a cluster's ID is decoded within its attempt. If that fails, the request goes to the other URLs.

**Cost.** Behind a proxy that removes that header, the client decodes each document twice.

**Test.** `test_requests_for_documents_pass_another_server` in `tests/client/test_foreign_replies.py`.
