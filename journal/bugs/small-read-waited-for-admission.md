# A small read waited for the memory of large ones

**Found by** an independent tester (a model). No release had it.

**Symptom.** At a budget of 1 GiB, a result of 2,000 unindexed records took 2.4 to 2.9 s beside three large reads, and 0.3 s alone.

**Cause.** All builds of over 1/32 of the indexes' share waited in one queue.

**Fix.** Runs of under 5,000 records have their own queue, while a build adds at most a quarter of the share. The read takes 0.3 s.

**Cost.** The indexes in use can exceed their share by that quarter.

**Test.** `test_small_run_does_not_wait_for_the_admission_of_a_large_one` in `tests/reduce/memory/test_memory_admission.py`.
