# A label edit of 0.3.0 undid a later one

**Found by** an independent tester (a model).

**How it showed.** A forced recovery and an edit on 0.3.0 were followed by the upgrade, another edit and another forced recovery. When the given-up disks returned, the earlier label stayed.

**Cause.** `advance_legacy_label_version`, from [an earlier fix](returning-disk-undoes-later-pin.md), also outranked an edit with a generation, which only 0.4.0 makes.

**Fix.** It applies only if neither edit has a generation.

**Cost.** None.

**Test.** `tests/replication/recovery/test_returning_disks.py`.
