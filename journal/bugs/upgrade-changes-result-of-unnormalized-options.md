# An upgrade changed a sealed result

**Found by** an independent tester (a model).

**Symptoms.** 0.3.0 had sealed a run whose `metric`, `cluster_by` or key of `score_range` was not in Unicode form NFC. After the
upgrade, `GET /result` gave 0.342 to 0.746 as sealed, where the seal had 0.474 to 0.624. The repeated creation got 409, and backups omitted the run.

**Cause.** New options are normalized. A read compared its normalized options with the stored ones, took the difference for an
override, and pooled again.

**Fix.** A read without an override validates and compares nothing. One function, `get_method_fields`, turns stored options into
those of the method for seals, reads, gates and exports. A repeated creation compares both sides in form NFC. A restore stores the names as
the backup has them and applies no score policy, so it also takes names that a creation now refuses.

**Rejected.** Normalizing stored keys of `score_range`: such a key has refused no score, so an open run could hold scores outside it
and would never seal. The key stays without effect, as it was.

**Cost.** None.

**Test.** `tests/cli/commands/test_gate_options.py`.

**Names that a creation now refuses,** such as one key of `score_range` in two forms, also made the repeated creation of such a run fail: it was
validated before it was compared. The node now validates them only if the run does not exist. The same test covers that.
