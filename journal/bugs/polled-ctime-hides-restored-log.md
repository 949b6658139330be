# The poll of ctimes accepted old log files

**Found by** an independent tester (a model).

**How it showed.** With etcd paused, old log files were copied over two running nodes, which then lost power. The seal
had 6 of 10 records.

**Cause.** The poll stored the new ctime with the previous checkpoint. The one with the current positions waited behind
a commit to etcd.

**Fix.** One write stores the ctime and the current positions.

**Cost.** None.

**Test.** `test_attribute_change_is_stored_with_the_current_positions` in `tests/cluster/test_restored_files.py`.
