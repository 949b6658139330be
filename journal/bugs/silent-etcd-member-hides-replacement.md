# One silent etcd member hid a replaced store

**Found by** an independent tester (a model).

**How it showed.** etcd started empty on two of three members, and the third host dropped packets. Nodes stayed ready,
and joined no recovery.

**Cause.** A client forgot the known revision only after every member had refused the connection or reported another
history.

**Fix.** A majority with another history suffices.

**Rejected.** Resetting when no other member answers in time: one URL of a foreign etcd would then win during a pause.

**Cost.** None.

**Test.** `test_emptied_store_is_read_although_one_member_is_silent` in `tests/metadata/test_etcd_members.py`.
