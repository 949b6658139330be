# One run's commit bodies starved other runs

**Found by** an independent tester (a model).

**Symptom.** While one run sent large commit bodies on 60 connections, another run's batch of 6 MB got 429 for 30 s.

**Cause.** Those bodies held the buffer budget while they waited for the decoder, and only submissions had a share for each run.

**Fix.** They wait in their run's queue of submissions, and count toward its share.

**Test.** `test_bodies_of_one_runs_commits_are_limited_to_its_share`.
