# `/readyz` passed on a node that could not serve

**Found by** an independent tester (a model).

**How it showed.** Behind a firewall that rejects connections, a node was ready, took 10 s to answer 503, and stored the
record. A node on a new disk was ready although it could not vote.

**Cause.** A refusing peer always counted as reached, so that requests would outlast its restart. Readiness asked
whether the metadata was copied, and not whether the disk was admitted.

**Fix.** A peer that has refused for 2 s is unreachable. A later epoch resets that at once. Readiness and the status
require the vote.

An independent tester (a model) then drained and stopped four of seven nodes, and all three members failed `/readyz`.
Only undrained nodes count now.

**Cost.** A request fails after 2 s, and not 10 s, while a majority is down. A node that starts alone is ready only
until its peers have refused for 2 s.

**Test.** `tests/reconciliation/test_readiness.py`.
