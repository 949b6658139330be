# A body that was slow to parse blocked other runs

Found by an independent tester (a model).

**Symptom.** A request of 250 large records with Devanagari text took 60 s to parse. Meanwhile no large submission of another run got
a reply from that ingress.

**Cause.** One lock was held for a whole body, also while it waited for a subprocess.

**Fix.** Each run parses one body at a time, and runs take turns for each slice and each subprocess. Releasing the lock only for a
subprocess would have missed bodies of unusual records that are small enough to be parsed in the event loop. The lock had also bounded
the parsed records in memory, so those now have a budget of 128 MiB, of which one run can hold half. A run's waiting bodies are
limited to 64 MiB, or they would fill the buffers that other runs need.

**Cost.** Large bodies can now get 429 for those two budgets. A slow body still delays the large bodies of its own run.

**Test.** `tests/server/test_run_isolation.py`.
