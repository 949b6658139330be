# A pin returned after an unpin that followed the promotion

**Found by** an independent tester (a model).

**How it showed.** A lost history had an unpin, a second pin and a label edit. After the promotion, the operator unpinned the run, and
retention pinned it again.

**Cause.** The pinned run kept `pin_version` 1, so its unpin gave 2, below the segment's 3.

**Fix.** The pruner raises a pinned run to the version of a later saved pin.

**Cost.** One commit for each such run. An unpin before the promotion is still reverted once, which is a known issue.

**Test.** `tests/archives/tier/test_saved_pins.py`.
