# A failed live task passed after a gateway's 404

**Found by** an independent tester (a model), with Inspect AI and a real node.

**How it showed.** A gateway answered 404 while a task started, and then forwarded again. The task failed after 40 of 100 samples, and the run passed 0.8 at 1.0.

**Cause.** The sender dropped a batch after any 4xx. The task's plan and the mark of its absent log were sent only once, so the later samples had neither.

**Fix.** A reply that no node wrote is retried like an outage, except 413. A plan or mark that a node refuses is sent again with each later batch, and at the end.

**Cost.** With a wrong URL, the records now wait in memory until the evaluation ends. One warning names the reply.

**Tests.** `tests/live/test_record_sender.py`.
