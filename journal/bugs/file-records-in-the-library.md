# The library lacked `read_records`, and refused to submit its records

**Found by** an independent tester (a model).

**Cause.** The manual lists `read_records` beside `pool`, but only `forkline.importers` had it. It yields stored records, which
`pool` accepted and the client did not.

**Fix.** The package exports it. The client verifies a stored record, and sends it as JSON.

**Test.** `test_records_of_a_file_can_be_pooled_and_submitted`.
