# An older uvloop closed the replica's files

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three nodes served 60 clients for 120 s, while etcd answered after about the hedge delay. With uvloop 0.21.0, and with 0.22.1,
replicas crashed 10 times, with errors such as `Bad file descriptor` in the log's writes. With 0.23.0, none did.
One log also had a damaged batch afterwards. No record was lost.

**Cause.** A hedge cancels a connection attempt. uvloop before 0.23 then closes the descriptor but leaves it in the socket object, which closes it again, after a
disk thread may have reused it. `constraints.txt` pins a later release, but `pyproject.toml` allowed these.

**Fix.** Require uvloop 0.23.

**Cost.** An installation with an older uvloop upgrades it.

**Test.** `tests/metadata/test_member_connections.py`.
