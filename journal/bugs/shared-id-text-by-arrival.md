# The text of a shared ID depended on the arrival order

**Found by** an independent tester (a model).

**Symptom.** One record spelled a test by its name, and another by that name's key in hex. Two runs of the same records
listed different texts in `most_shared_evidence`.

**Cause.** The text came from the first holder on disk.

**Fix.** It comes from the holder with the lowest record ID.

**Cost.** An explanation reads all records of its run once, where it could stop early.

**Test.** `test_text_of_a_shared_id_does_not_depend_on_the_order_of_records`.
