# A policy's first check consumed standard input

**Found by** an independent tester (a model).

**How it showed.** `forkline gate POLICY -` with two checks exited with 2, because the second found no records. Pipes and `--roster -` failed alike.

**Cause.** Each check imports the files with its own options, and so opens them again.

**Fix.** The command first copies standard input and pipes to temporary files.

**Cost.** Their size in temporary space. Messages name a pipe by its copy.

**Test.** `test_every_check_reads_standard_input_and_pipes`.
