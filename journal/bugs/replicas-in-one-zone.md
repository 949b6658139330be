# A run kept two replicas in one zone

**How it showed.** With four nodes in three zones, a run that was created while the only node of a zone restarted stayed on the other three.
The loss of one zone then took its majority.

**Cause.** The placer ranked groups by health before zones, and an archive moved only to a node that had joined after it.

**Fix.** For a new run, a further zone outweighs one silent node. A full node is still avoided, since nothing replaces it. A move needs all nodes of its
group, so it still takes the healthiest. An archive with two copies in one zone moves to an unused zone, which also repairs existing runs.

**Rejected.** Evacuating open streams that lack a zone: with unequal zones, no group may have more, and the evacuation would repeat forever.

**Cost.** While that node is down, such runs have two live copies where they had three.

**Tests.** `tests/service/scaling/test_placement.py` and `test_archive_placement.py`.
