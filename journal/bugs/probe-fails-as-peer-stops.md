# `/readyz` of healthy nodes failed at the moment that a peer stopped

**Found by** an independent tester (a model), on real processes. It was a regression of [the new readiness check](ready-without-redundancy.md), and no release had it.

**How it showed.** One replica was killed while clients sealed runs. The other two nodes failed 15 of 611 probes, in 10 of 12 kills, with "connection lost" or "timed out".
The chart takes a pod out of its Service after one failed probe.

**Cause.** A probe first collects the peers' reports, and then asks those that answered for their copies. A failure of the second request failed the probe.

**Fix.** The probe repeats the whole comparison once, with new reports, in which that peer is silent. It reuses nothing, so it passes only if a new probe would.

**Cost.** Such a probe takes longer: the 1 s timeout of the request, if the connection does not close, and then a second comparison.
It still fails if a second peer fails during the repetition, or if the two comparisons exceed the probe's 2 s.

**Test.** `test_peer_that_fails_after_its_report_counts_as_silent` in `tests/reconciliation/test_deficits.py`.
