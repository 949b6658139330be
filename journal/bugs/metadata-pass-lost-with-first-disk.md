# A scrub's pass of the metadata was lost with the first node's disk

**Found by** an independent tester (a model). 0.5.0 has it.

**Symptom.** The bucket had lost a segment, and was down when a scrub began. The first node then started on an empty directory.
The scrub ended, the status passed, and a restore from the bucket had 1 of 10 runs. A drain of that node had the same effect.

**Cause.** Only the first member's disk has the request until the pass begins. After a change of members or disks, the scrub of the objects began again, but the pass did not.

**Fix.** A node's share of a scrub counts as unfinished while it has such a request, so its peers keep waiting. A scrub that begins again requests the pass again.
A request in etcd from every node would have caused one pass for each node.

**Cost.** One more pass if a member or a disk changes during a scrub.

**Test.** `test_request_for_a_pass_of_the_metadata_outlasts_the_first_node`.
