# A delayed commit left a run, or the status, waiting for good

**Found by** the long simulations (models). The simulated operator then repaired each case, which hid it.

**How it showed.**

1. A creation that was delayed across two disk replacements named both old epochs. The empty run needed `accept-loss`, and had `lost_disks`.
2. Two removals overtook the opening of a stream, or listed the active runs before it. The stream had no majority.
3. A node was destroyed while its first commit was on its way. Its removal got 404, and then it became a member.

**Cause.** Each commit relied on an earlier read, and did not compare it.

**Fix.**

- A commit that adds a stream compares its nodes' entries. If one has changed, it takes the new epoch, or is refused for a removed node.
- A removal lists the active runs after it has read which nodes are removed, and fails if another has been since. No stream opens on a removed
  node, so the list has every stream that could lose its majority.
- A first registration compares the `membership` key, which the removal of an unknown name writes.

A run that waited for a node which a recovered store did not know was already fixed: the recovery stores such replicas as removed. It now does
that for the nodes of the layout too.

**Cost.** R more comparisons in a creation's transaction, and no further request unless a node has changed.

**Test.** `tests/service/test_delayed_commits.py`. The simulated operator accepts a loss only after damage to a majority or a forced recovery,
removes no late node, and revives one only where a removal was refused, or was unchecked as in 0.2.0.
