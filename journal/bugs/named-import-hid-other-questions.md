# A baseline imported by name was compared with a live run of other questions

**Found by** an independent tester (a model).

**How it showed.** A baseline was submitted with `--test-id name`, as the manual says for a comparison with a live run. A live run of easier questions under the same names passed against it.

**Cause.** That option also omitted the hashes of the questions, so it waived the check for good.

**Fix.** Such an import stores each hash together with a constant. Two imports by name share the constant and still agree, so tasks with randomized prompts need no new option. A live run has only the hash.

**Cost.** A live run with randomized prompts needs `--test-id name` at the gate, as against logs. A record has the hashes of 64 samples, so a few changed questions may go unnoticed.

**Test.** `test_live_run_is_not_compared_with_a_named_import_of_other_questions`.
