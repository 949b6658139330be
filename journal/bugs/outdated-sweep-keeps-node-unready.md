# A node that joined under load stayed unready

**How it showed.** Two replaced nodes rejoined a busy cluster with 2,000 runs. 150 s later, both were "still comparing" their disks, with nothing left to copy.

**Cause.** A sweep of the store records the slots that the node had at its beginning. If the handoff ended first, that overwrote the newer record, and
the node checked its slots only once for each layout. This was inferred from the status and reproduced in the simulator; the real disks were not inspected.

**Fix.** The node checks again whenever the layout or the record changes.

**Test.** `test_joining_node_becomes_ready_if_its_first_sweep_ends_after_the_handoff` in `tests/service/background/test_node_replacer.py`.
