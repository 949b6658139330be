# Scores: an observation ID hid a clone

**Found by** an independent tester (a model).

**Symptom.** Exact copies outside their fork, each with the hash of its own log, took the coverage to 59% with eight forks
and 88% with two.

**Cause.** Clones had to agree in IDs of every kind.

**Fix.** They must agree in their tests and scores only. Both runs cover 95.5% of 200 trials. Each record has one more set hash.

**Test.** `test_copies_with_an_observation_of_their_own_do_not_narrow_the_interval`.
