# An archive that did not fit its new node went to no other

**Found by** an independent tester (a model). The case of a joining node was found by reading.

**How it showed.** With a reserve of 8 MiB, a 99 MiB archive was assigned to a node with 90 MiB free, while another had 2 GiB. The drain never
ended, and after a removal two copies remained. If that node had just joined, the status failed for good.

**Cause.** A new replica was replaced only while it was below its reserve. The failed copy was deleted, so that lasted only a moment.
It was also replaced only if the stream still named a leaving node.

**Fix.** `GetLoad` names the stream, and a node counts as full for one whose archive it has failed to store. It remembers that for ten
minutes, or until it has more space, even after the stream has left it: otherwise a joined node would take it back at once.
Every move that waits for a copy replaces a full node.

**Cost.** Such a joined node tries again every ten minutes. A move to a joined node asks its replicas once more for their archives.

**Test.** `test_archive_avoids_a_node_on_which_it_has_not_fitted` in `tests/replication/test_full_disks.py`.
