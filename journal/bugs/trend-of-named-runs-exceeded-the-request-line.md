# A trend of many named runs exceeded the request line

**Found by** two independent testers (models).

**Symptom.** `trend` with 320 run IDs got 431 and exited with 70, although a trend takes 1,000 runs.

**Cause.** The client sent all IDs in the query, and a head may have 16 KiB. The largest list takes 200 KB.

**Fix.** Both analyses also take the IDs in the body of a `POST`, which the client uses above 4 KiB. Any other 431 exits with 2.
A larger limit on heads was rejected: connections hold them before any authentication, and proxies have their own.

**Test.** `test_analyses_take_more_run_ids_than_fit_a_request_line`.
