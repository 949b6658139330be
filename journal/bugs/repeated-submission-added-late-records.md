# Repeating `runs submit --create --seal` added late records

**Found by** an independent tester (a model). It was a regression of [the fix for fields that repeat across shards](shards-lost-a-cluster-field.md), and was never released.

**How it showed.** The samples of an Inspect AI log had a field with distinct values, such as `question_id`. The second execution of the command exited with 4, and gates
then refused the sealed run for its late records.

**Cause.** A log kept such a field as a tag unless the command both created and sealed the run. The repetition found the run, and so kept the field. Tags are part of a record's ID.

**Fix.** Every submission keeps the field, so the state of the run no longer decides. Every submission also stores the sketches of its fields.
Without those, the amendment of such a run with a late shard had lost its clusters, and passed with the lower bound 0.556 where the files have 0.531.

**Rejected.** Omitting the field whenever the command has both flags. The last shard of a run may have them, and would then lose its clusters.

**Cost.** Such a run has another `record_set_digest` than `pool` of its logs, as runs of separate commands already had. On logs of 5, 16 and 60 samples, no other field of the result differed.

**Test.** `test_repeated_submission_of_a_field_with_distinct_values_adds_no_record`.
