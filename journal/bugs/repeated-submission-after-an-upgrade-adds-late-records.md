# Repeating a `runs submit --create --seal` of 0.5.0 adds late records (open)

**Found by** an independent tester (a model).

**How it shows.** If the samples have a field such as `question_id`, the repetition stores late records, and `check` exits with 4.

**Cause.** Every submission [now keeps such a field as a tag](repeated-submission-added-late-records.md), which 0.5.0 dropped. Tags are part of a record's ID.

**Not tried.** A fix would have to encode the files as each earlier release did, and compare the IDs with the run's. The changelog has an upgrade step.

**Test.** The expected failure `test_repeated_submission_of_an_earlier_release_adds_no_record`.
