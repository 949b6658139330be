# An ingress that restarted in an etcd outage answered nothing

**Found by** an independent tester (a model).

**How it showed.** With etcd down, one of two ingress processes was killed, and 12 of 20 submissions had no reply in 25
s.

**Cause.** Every process read the cluster's ID and generation from etcd at its start, while the supervisor kept its
listener open.

**Fix.** A process leaves those two entries in a memory file of the supervisor, and its successor continues with them,
as if it had not died. The file is emptied when all children restart. The replica still needs etcd.

**Cost.** None.

**Test.** `tests/cluster/test_metadata_loss.py`.
