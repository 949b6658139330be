# One missing object stopped all deletions of objects in the original

**Found by** an independent tester (a model).

**How it showed.** A cluster was restored from the bucket while its original ran, and one run's object was gone. The copy renewed its hold indefinitely, so the original deleted no object. Holds had introduced this before any release.

**Cause.** A node released its holds only once no restored run was left to copy.

**Fix.** After each pass, the node lists the objects that are left, until it finds one. If all are missing, it releases its holds, and takes them again if one returns.

**Cost.** One listing for each missing object and pass. An object that is damaged keeps the hold until its run, which the copy's status names, is deleted there.

**Test.** `test_missing_object_keeps_no_hold` in `tests/archives/tier/test_foreign_objects.py`.
