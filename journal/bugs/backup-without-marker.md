# A file backup that missed the commit marker was restored unnoticed

**Found by** an independent tester (a model).

**How it showed.** `rsync -a` copied a busy node while etcd was down. After a power loss, `rsync -rc --inplace --delete` restored it, and the run sealed without 139 of 223 records.

**Cause.** rsync missed the renamed [marker](file-times-misjudge-restores.md), `--delete` removed the original, and a missing marker proved nothing.

**Fix.** `markers/KIND.expected` is never renamed. It is created after the marker's fsync, and its removal is fsynced before the marker's, so no power loss leaves it alone. Alone, it proves a restore.

**Cost.** Two inodes. If a restore removes all of `markers/`, the ctimes still decide. Tools that walk a busy node still report the vanished marker. Any state under a constant name is state that a copy in place can restore.

**Test.** `tests/storage/test_name_marker.py`.
