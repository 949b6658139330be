# A failed live task passed after a gateway's 404

**Found by** an independent tester (a model), with Inspect AI and a real node.

**How it showed.** A gateway answered 404 while a task started, and then forwarded again. The task failed after 40 of 100 samples, and the run passed 0.8 at 1.0.

**Cause.** The sender dropped a batch after any 4xx. The task's plan and the mark of its absent log were sent only once, so the later samples had neither.

**Fix.** A refused plan or mark is sent again with each later batch, and at the end. The request that starts a task is repeated after a proxy's reply or a 401.

The first fix retried every submission that a proxy refused. A second tester (a model) showed that a filter on one plan then held back its mark for good.

**Cost.** With a wrong URL or token, the records now wait in memory until the evaluation ends. One warning names the reply.

**Tests.** `tests/live/test_record_sender.py`.
