# Unread archive downloads had no limit

**Found by** an independent tester (a model).

**Symptom.** 800 stalled downloads with a read token grew an ingress by 1.3 GiB.

**Cause.** Streams are exempt from the budget for responses, because exports have slots. Downloads had none.

**Fix.** They take the slots of exports. The same requests grow it by 20 MiB.

**What is left.** One run's readers can hold all 16 slots of a process until their timeout. Gates keep their reserved ones.

**Test.** `test_unread_archive_downloads_take_the_slots_of_exports`.
