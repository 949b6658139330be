# A damaged object of a restored run kept the hold on its original

**Found by** a developer (a model), by reading.

**How it showed.** The restored cluster could not copy the object, and the original deleted no object for as long as the copy had that run.

**Cause.** A hold ended only for objects that the bucket did not list.

**Fix.** An object that fails two reads needs no hold, provided that the bucket still has the cluster's marker.

**Cost.** While objects remain to be copied, each node downloads one of them, and the damaged ones before it, after each pass.

**Test.** `test_missing_or_damaged_object_keeps_no_hold` in `tests/archives/tier/test_foreign_objects.py`.
