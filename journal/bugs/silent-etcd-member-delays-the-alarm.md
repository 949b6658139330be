# One paused etcd member blocked seals for a minute near the quota

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a `NOSPACE` alarm, seals failed and all nodes were unready for 58 s. Without the pause, that took 0.3 s.

**Cause.** The alarm is cleared after every member has been defragmented, and a silent one was given 60 s.

**Fix.** A member that does not answer `/health` within 1.5 s is skipped. If it raises the alarm again when it returns, the next reclamation defragments it.

**Cost.** One request to each member before its defragmentation.

**Test.** `test_silent_member_is_not_defragmented_before_the_alarm_is_cleared` in `tests/metadata/test_etcd_space.py`.
