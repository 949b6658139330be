# A hold stayed for a day after its node's restart

**Found by** an independent tester (a model).

**How it showed.** A node of a restored cluster restarted after it had copied the objects, and before it had released its hold. The original deleted no object for a day.

**Cause.** Only the process's memory had the keys of its holds.

**Fix.** Before its first release, a process with a complete copy of the metadata lists the holds, and releases those with its own name too.

**Cost.** One listing for each start.

**Test.** `test_restarted_node_releases_only_its_own_unneeded_hold` in `tests/archives/tier/test_object_holds.py`.

**A regression,** which an independent tester (a model) found: obstore lists a folder object `holds/` as `holds`, and that key crashed the replica. A listing now omits it.
